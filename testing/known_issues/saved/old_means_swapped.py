"""An export of c052d20 has no declared state, and two means that differ only in their levels.

The script that resumes it opens them in the other order.
"""

import sys

import xarray
from _old import resumed

with resumed("means", "10") as done:
    mean = None if done.returncode else xarray.open_zarr("0", chunks=None).u.values.flat[0]
is_broken = mean not in (None, 50.5)
print("BROKEN:" if is_broken else "HELD:", f"exit code {done.returncode}, and the mean is {mean} where 50.5 is right")
sys.exit(is_broken)
