"""A job whose only machine has a slow network starts again to take in a new worker.

A seed plays differently after a change to the system, so a pass shows nothing.
"""

import subprocess
import sys

line = ["target/debug/stencil-sim", "111007566", "--count=1"]
said = subprocess.run(line, capture_output=True, text=True).stdout
stalls = [it for it in said.splitlines() if "stalled for" in it]
print(f"BROKEN: {stalls[0]}" if stalls else "HELD: the seed kept the bound")
sys.exit(bool(stalls))
