"""A guard drops the exit of a handler of signals that is set within a job, drops its frame and removes itself."""

from _kit import STENCIL, main

SCRIPT = """
import signal, sys, stencil

def leave(number, frame):
    frame = None
    signal.signal(number, signal.SIG_DFL)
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
sys.addaudithook(signal_once)
with stencil.Job() as job:
    signal.signal(signal.SIGTERM, leave)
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
