"""Tells the restart points that this account's own drivers made from all others.

A file's owner does not show that, since a copy belongs to whoever made the copy.
"""

import functools
import hmac
import os
import secrets
import tempfile
from contextlib import suppress
from pathlib import Path

from stencil._shipping import files

_BYTES = 32
"""Of a key, and of a signature."""


def signed(data: bytes) -> bytes:
    """The signature comes last, where pickle does not read. With no key there is none."""
    return data + hmac.digest(key, data, "sha256") if (key := _key()) else data


def is_own(data: bytes) -> bool:
    """Whether `signed` returned it, under this account's key."""
    key, signature = _key(), data[-_BYTES:]
    return bool(key) and hmac.compare_digest(hmac.digest(key, data[:-_BYTES], "sha256"), signature)


@functools.cache
@files.unobserved()
def _key() -> bytes:
    """It is empty if the account has no place for one that is its secret."""
    home = os.environ.get("XDG_STATE_HOME") or os.path.expanduser("~/.local/state")
    path = Path(home, "stencil/export-key")
    if not path.is_absolute():
        return b""
    with suppress(OSError):
        if not path.exists():
            _make_key(path)
    with suppress(OSError), open(path, "rb") as file:
        found, key = os.fstat(file.fileno()), file.read()
        if found.st_uid == os.geteuid() and not found.st_mode & 0o077 and len(key) == _BYTES:
            return key
    return b""


def _make_key(path: Path) -> None:
    """Of several drivers that do this at once, all but one fail."""
    path.parent.mkdir(0o700, parents=True, exist_ok=True)
    with tempfile.NamedTemporaryFile(buffering=0, dir=path.parent) as draft:
        draft.write(secrets.token_bytes(_BYTES))
        os.fsync(draft.fileno())
        os.link(draft.name, path)
