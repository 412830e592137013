"""A guard drops the exit of a handler of signals that has assigned to its frame's parameter."""

from _kit import STENCIL, main

SCRIPT = """
import signal, sys, stencil

def leave(number, frame):
    frame = None
    sys.exit(7)

def signal_once(event, details):
    if event == "object.__getattr__" and due and details[0] is helper:
        print("ANSWER", due.pop(), flush=True)
        signal.raise_signal(signal.SIGTERM)

def helper():
    pass

def kernel():
    helper()

due = []
signal.signal(signal.SIGTERM, leave)
sys.addaudithook(signal_once)
with stencil.Job() as job:
    job.graph(1)
    job.launch(kernel)
    due.append("sent")
    job.launch(kernel)
"""


def find(case):
    result = case.command(STENCIL, "run", case.write("model.py", SCRIPT), "--reference")
    assert result.answer == ["sent"], result
    return [] if result.code == 7 else [f"it ran on after the signal, and exited with {result.code}"]


main(find)
