"""Ctrl-C is lost if it comes as a weak dictionary drops the copy of an array that has changed."""

from _kit import STENCIL, main

SCRIPT = """
import signal, sys, weakref
import numpy as np
import stencil

def interrupt(frame, event, _):
    if frame.f_code.co_filename == weakref.__file__ and frame.f_code.co_name == "remove":
        sys.setprofile(None)
        print("ANSWER sent", flush=True)
        signal.raise_signal(signal.SIGINT)

forcing = np.zeros(100_000)

def add(u):
    u += forcing[0]

with stencil.Job() as job:
    u = job.grid((4,), tiles=(2,)).field("u")
    for step in range(6):
        forcing += 1
        sys.setprofile(interrupt if step == 3 else None)
        job.launch(add, stencil.write(u))
"""


def find(case):
    result = case.command(STENCIL, "run", case.write("model.py", SCRIPT), "--reference")
    assert result.answer == ["sent"], result
    return [] if result.code == 130 else [f"it ran on after Ctrl-C, and exited with {result.code}"]


main(find)
