"""An export that c052d20 wrote of an unnamed script's second job goes to the first job."""

import sys

from _old import resumed

with resumed("sweep") as done:
    is_broken = done.returncode == 0 and done.stdout.split() != ["5", "500"]
print("BROKEN:" if is_broken else "HELD:", f"exit code {done.returncode}, answers {done.stdout.split()}")
sys.exit(is_broken)
