"""Runs a Rust test that is ignored because it shows a known issue."""

import subprocess
import sys


def judge(test, what, target="--lib"):
    command = ["cargo", "test", "--workspace", "--locked", target, "--", "--ignored", test]
    ran = subprocess.run(command, capture_output=True, text=True)
    print(ran.stdout[-2000:])
    if f"{test} ... FAILED" in ran.stdout:
        print(f"BROKEN: {what}:", *ran.stdout.partition("panicked at")[2].splitlines()[1:2])
        sys.exit(1)
    if f"{test} ... ok" not in ran.stdout:
        sys.exit(f"the test did not run: {ran.stderr[-2000:]}")
    print("HELD: the test passed")
