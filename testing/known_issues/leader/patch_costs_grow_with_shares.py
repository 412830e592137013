"""Moving two partitions costs far more CPU when each of four workers holds 100 times as many."""

import json
import subprocess
import sys


def microseconds(partitions):
    words = f"bench patch --move 2 --total-workers 4 --partitions {partitions} --json".split()
    return json.loads(subprocess.check_output([sys.executable, "-m", "stencil", *words]))["patch_us"]


small, large = microseconds(2_400), microseconds(240_000)
is_broken = large > 10 * small
print("BROKEN:" if is_broken else "HELD:", f"the same patch took {small} and {large} us")
sys.exit(is_broken)
