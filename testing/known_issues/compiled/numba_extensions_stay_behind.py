"""What the script has taught Numba about a library's function must work in a compiled kernel."""

import _kit as kit

SCRIPT = """
import numba, statistics, stencil
from numba.extending import overload

overload(statistics.fmean)(lambda data: lambda data: sum(data) / len(data))
kernel = numba.njit(lambda: statistics.fmean((3.0, 5.0)))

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
is_untyped = "Unknown attribute" in got.stderr
kit.verdict(is_untyped * ["Numba did not know the function"], "it ran, or was refused")
