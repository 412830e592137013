"""Fails a task that may have read what a rerun has written too early.

A script may write the first contents of an input before it opens its job, where nothing can wait.
"""

import os
import sys
from collections.abc import Sequence
from functools import cache
from typing import Any

from stencil._capture.file_marks import Replaced, has_contents, is_present
from stencil.errors import BadInput

_watched: set[str] = set()
_read: set[str] = set()


def watch(replaced: Sequence[Replaced]) -> None:
    """Notes which of these files are read from now on."""
    if replaced or _watched:
        _listen()
        _read.clear()
        _watched.clear()
        _watched.update(path for path, *_ in replaced)


def check(replaced: Sequence[Replaced]) -> None:
    """Raises if one that has been read has its first contents again. While the driver that
    replaced them lives, only a kernel can have put them back."""
    for path, first, driver in replaced:
        if path not in _read or not has_contents(path, first):
            continue
        if driver is None:
            raise BadInput(
                f"the script has written the first contents of `{path}` again, and has skipped the "
                "step that changed them; give each version of that file a name of its own"
            )
        if not is_present(driver):
            raise BadInput(
                f"`{path}` has its first contents again, although this task needs later ones. "
                "Write inputs only after opening the job, or start the script with `stencil run "
                "--name`; to go on, use `stencil retry` and run the script again"
            )


@cache
def _listen() -> None:
    sys.addaudithook(_note)


def _note(event: str, details: tuple[Any, ...]) -> None:
    if event == "open" and _watched and not isinstance(details[0], int):
        path = os.path.abspath(os.fsdecode(details[0]))
        if path in _watched and not details[2] & os.O_ACCMODE:
            _read.add(path)
