"""A state holds what pickle does not restore exactly, and its driver is killed and run again."""

from _kit import NoCase, main

MODEL = """
import os, sys, time
import numpy as np, stencil

with stencil.Job() as job:
    job.grid((1,), (1,)).field("u")
    state = stencil.State(rates={"rain": 1}, table=np.ones(2))
    for step in job.steps(5, state):
        if step == 0:
            state.missing = float("nan")
            state.seen, state.rest = [state.missing], iter(state.rates.values())
            state.table.setflags(write=False)
        if sys.argv[1] == "die":
            time.sleep(1.1)
            job.wait()
            if step == 3:
                os._exit(9)
    state.rates["rain"] = 7
    print("ANSWER", state.missing in state.seen, next(state.rest), state.table.flags.writeable)
"""


def find(case):
    script = case.write("model.py", MODEL)
    case.up("--controllers", "1")
    first, found = (case.run(script, "--name", "model", "--", it) for it in ("die", "live"))
    if first.code != 9:
        raise NoCase(f"the first driver did not die: {first}")
    wanted = case.plain(script, "live")
    is_wrong = found.code == 0 and found.answer != wanted
    return [f"it gave {found.answer}, and plain Python gives {wanted}"] if is_wrong else []


main(find)
