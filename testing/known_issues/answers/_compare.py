"""Compares a cluster's answer with that of a plain, serial program."""

import sys

from kit import Process, up, write

TRIES = 5


def silently_wrong(model: str, wanted: object) -> str | None:
    """A sample may catch a run by chance, so only a script that is always refused holds."""
    up("--controllers", 1)
    for _ in range(TRIES):
        found = Process(sys.executable, write("model.py", model)).finish()
        if found.code != 0:
            print(found.errors)
        elif found.answer != [str(wanted)]:
            return f"it gave {found.answer}, and a serial program gives {wanted}"
        else:
            break
    return None
