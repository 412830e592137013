"""A function of the script's own under `register_jitable` must work in a compiled kernel."""

import _kit as kit

SCRIPT = """
import numba, stencil
from numba.extending import register_jitable

@register_jitable
def doubled(x): return 2 * x
kernel = numba.njit(lambda: doubled(2.0))

print("plain", kernel())
with stencil.Job() as job:
    job.graph(1)
    print(float(job.launch(kernel, reduce="max")))
"""

kit.need("numba")
with kit.folder():
    kit.write("model.py", SCRIPT)
    got = kit.stencil("run", "model.py", "--reference")
if "plain 4.0" not in got.stdout:
    kit.cannot(got.stderr)
is_untyped = "Untyped global name" in got.stderr
kit.verdict(is_untyped * ["Numba did not know the function"], "it ran, or was refused")
