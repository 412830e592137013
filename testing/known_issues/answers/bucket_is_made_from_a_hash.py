"""Under plain `python`, a kernel looks names up in buckets that the driver made from their hashes.

With --control the driver has PYTHONHASHSEED=0.
"""

import os

from _compare import silently_wrong
from kit import CONTROL, main

MODEL = """
import stencil

buckets = {f"sea {n}": hash(f"sea {n}") % 101 for n in range(20)}

def count(u):
    u += sum(hash(name) % 101 == bucket for name, bucket in buckets.items())

with stencil.Job() as job:
    u = job.grid((1,), (1,)).field("u")
    job.launch(count, stencil.write(u))
    print("ANSWER", u.fetch()[0])
"""

os.environ.pop("PYTHONHASHSEED", None)
if CONTROL:
    os.environ["PYTHONHASHSEED"] = "0"
main(lambda: silently_wrong(MODEL, 20.0))
