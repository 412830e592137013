"""In this seed of the simulator, one machine of several has a lasting delay of 249 ms.

A seed plays differently after a change to the system, so one that holds shows nothing.
"""

import re
import subprocess
import sys

trace = subprocess.run(["target/debug/stencil-sim", "77996476"], capture_output=True, text=True)
pattern = r"(?s)with round trips of.*Resumed[^\n]*too slow to hand over"
is_broken = re.search(pattern, trace.stdout) is not None
print("BROKEN: a slow network cost a rollback" if is_broken else "HELD: it cost none")
sys.exit(is_broken)
