"""A store's workspace: the folder in which workers leave records for the driver to publish."""

from __future__ import annotations

import secrets
from pathlib import Path
from urllib.parse import quote

from stencil._io.disk import listing, replace_file

STAMP = "stamp"
"""The key of the file with a record's time and iteration, and the keys of its shards."""
PREFIX = ".job-"
CHANGING = "arrays"
"""A file in the workspace. While arrays are made or deleted, it lists all that may exist."""


def workspaces(root: Path) -> list[Path]:
    """Those that any job has made in a store."""
    return [root / "time" / name for name in listing(root / "time") if name.startswith(PREFIX)]


def deposit(workspace: Path, tenure: int, record: int, key: str, content: bytes) -> None:
    """Leaves a file of a record in the workspace, for the driver to move to `key`."""
    draft = workspace / f"draft-{secrets.token_hex(8)}"
    replace_file(workspace / deposit_name(tenure, record, key), content, draft)


def note_name(tenure: int, writer: int) -> str:
    """The file in the workspace that says which records a writer has deposited."""
    return f"note-{_mark(tenure)}{writer}"


def deposit_name(tenure: int, record: int, key: str) -> str:
    return f"record-{record}-{_mark(tenure)}{quote(key, safe='')}"


def _mark(tenure: int) -> str:
    """The first has none, like the files from before there were tenures. No quoted key has an @."""
    return f"@{tenure}-" if tenure else ""
