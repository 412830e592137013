"""A driver with a `State` is run again on an unlike processor. The options are `zeros` and `exp`.

It is accepted, and the answer is neither machine's. With --control, the processors are alike.
"""

import sys

from _kit import NoCase, main
from numpy._core._multiarray_umath import __cpu_dispatch__, __cpu_features__

MODEL = """
import os, sys, numpy as np, stencil
Z = np.where(np.arange(2000) %% 7 %% 3, 0.0, -0.0)
X = np.linspace(0, 9, 1 << 16)
def rise(u): u += %s
job = stencil.Job()
u = job.grid((4,), (2,)).field("u")
for step in job.steps(int(sys.argv[1]), stencil.State()):
    job.launch(rise, stencil.write(u))
if sys.argv[1] == "8":
    print("ANSWER", u.fetch()[0], flush=True)
job.wait()
os._exit(0)
"""
TERMS = {
    "zeros": "sum(i * int(np.signbit(Z[i : 2 * i].max())) for i in range(1, 700))",
    "exp": "int((np.exp(X).view(np.int64) & 255).sum())",
}


def find(case):
    used = [name for name in __cpu_dispatch__ if __cpu_features__[name]]
    other = {"NPY_DISABLE_CPU_FEATURES": " ".join(used)}
    script = case.write("model.py", MODEL % TERMS[sys.argv[1]])
    wanted = [case.plain(script, 8), case.plain(script, 8, env=other)]
    if wanted[0] == wanted[1]:
        raise NoCase("no unlike processor can be imitated here")
    case.up("--machines", "1")
    if (first := case.run(script, "--name", "job", "--", 4)).code != 0:
        raise NoCase(first)
    again = case.run(script, "--name", "job", "--", 8, env={} if "--control" in sys.argv else other)
    if again.answer in wanted or "diverged" in again.err:
        return []
    return [f"the rerun {'failed' if again.code else 'gave neither of'} {wanted}: {again}"]


main(find)
