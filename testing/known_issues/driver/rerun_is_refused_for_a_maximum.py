"""A kernel takes a maximum, and its driver is run again on a processor that picks other zeros.

It is refused although no zero is negative. With --control, the processors are alike.
"""

import sys

from _kit import NoCase, loop, main
from numpy._core._multiarray_umath import __cpu_dispatch__, __cpu_features__

KERNEL = """
def rise(u):
    u += u.max() / 64 + 1
"""


def find(case):
    if not (used := [name for name in __cpu_dispatch__ if __cpu_features__[name]]):
        raise NoCase("NumPy uses no optional instructions here")
    env = {} if "--control" in sys.argv else {"NPY_DISABLE_CPU_FEATURES": " ".join(used)}
    case.up("--controllers", "1")
    script = case.write("model.py", loop(KERNEL, None, "job.launch(rise, write(u))"))
    wanted = case.plain(script)
    case.killed_at(10, script, "peak")
    result = case.run(script, "--name", "peak", env=env)
    if result.answer == wanted:
        return []
    return [f"the rerun {'was refused' if result.code else 'was wrong'}: {result}"]


main(find)
