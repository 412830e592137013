"""A store's workspace: the folder in which workers leave records for the driver to publish."""

from __future__ import annotations

import os
import secrets
from collections.abc import Collection
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple
from urllib.parse import quote

from stencil import _native
from stencil._io.disk import listing, read_file, replace_file

STAMP = "stamp"
"""The key of the file with a record's time and iteration, and the keys of its shards."""
PREFIX = ".job-"
DRAFT = "draft-"
"""How the name of a file begins while a worker writes it."""
CHANGING = "arrays"
"""A file in the workspace. While arrays are made or deleted, it lists all that may exist."""


class Checksums(NamedTuple):
    """What tells a staged record from any other version of it."""

    record: int
    by_writer: dict[int, bytes]

    def are_noted(self, workspace: Path, tenure: int) -> bool:
        """Whether every writer has deposited this very record in a tenure."""
        return all(
            (read_file(workspace / note_name(tenure, writer)) or b"").startswith(
                it, 8 * self.record
            )
            for writer, it in self.by_writer.items()
        )


def workspaces(root: Path) -> list[Path]:
    """Those that any job has made in a store."""
    return [root / "time" / name for name in listing(root / "time") if name.startswith(PREFIX)]


def share(workspace: Path, accounts: Collection[int]) -> None:
    """Makes a workspace in which other accounts can leave files, which then follow our umask.

    On a file system with no access lists, they need a group in common with us.
    """
    around = {*workspace.parents[:2], *(it for it in workspace.parents if not it.exists())}
    workspace.mkdir(parents=True, exist_ok=True)
    with suppress(OSError):
        _native.pass_on_permissions(workspace)
        for account in accounts:
            _native.admit_account(workspace, account, os.R_OK | os.W_OK | os.X_OK)
            for folder in around:
                _native.admit_account(folder, account, os.X_OK)


def deposit(workspace: Path, tenure: int, record: int, key: str, content: bytes) -> None:
    """Leaves a file of a record in the workspace, for the driver to move to `key`."""
    draft = workspace / f"{DRAFT}{secrets.token_hex(8)}"
    try:
        replace_file(workspace / deposit_name(tenure, record, key), content, draft)
    except OSError:
        draft.unlink(missing_ok=True)
        raise


def note_name(tenure: int, writer: int) -> str:
    """The file in the workspace that says which records a writer has deposited."""
    return f"note-{_mark(tenure)}{writer}"


def deposit_name(tenure: int, record: int, key: str) -> str:
    return f"record-{record}-{_mark(tenure)}{quote(key, safe='')}"


def _mark(tenure: int) -> str:
    """The first has none, like the files from before there were tenures. No quoted key has an @."""
    return f"@{tenure}-" if tenure else ""
