"""In this seed of the simulator, the only machine left has a lasting delay of 232 ms.

A seed plays differently after a change to the system, so one that holds shows nothing.
"""

import itertools
import re
import subprocess
import sys

trace = subprocess.run(["target/debug/stencil-sim", "51981434"], capture_output=True, text=True)
pattern = r"(?m)^ *([\d.]+) .*(?:FAULT delay h\d+ by|EVENT .*: Committed)"
moments = re.findall(pattern, trace.stdout)
wait = max(later - earlier for earlier, later in itertools.pairwise(map(float, moments)))
print(f"{'BROKEN' if wait > 60 else 'HELD'}: the job committed nothing for {wait:.0f} s")
sys.exit(wait > 60)
