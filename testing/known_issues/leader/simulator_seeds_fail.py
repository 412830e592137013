"""Seeds of the simulator that failed at commit c052d20. None gave a wrong answer or lost saved work.

A seed plays differently after a change to the system, so one that passes shows nothing.
"""

import subprocess
import sys

CAUSES = {
    "the only machine has a slow network": [51981434],
    "the only workers stutter": [74992710, 72916187],
}  # fmt: skip


def fails(seed):
    ran = subprocess.run(["target/debug/stencil-sim", str(seed), "--count=1"], capture_output=True)
    return b" 1 failed" in ran.stdout


failed = {cause: [*filter(fails, seeds)] for cause, seeds in CAUSES.items()}
failed = {cause: seeds for cause, seeds in failed.items() if seeds}
print(f"BROKEN: these seeds fail: {failed}" if failed else "HELD: every seed passed")
sys.exit(bool(failed))
