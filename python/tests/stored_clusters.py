"""The cluster folders that earlier commits wrote."""

import fcntl
import shutil
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from support import HERE


@contextmanager
def unpacked(name: str, home: Path) -> Iterator[Path]:
    """Unpacks one into `home`. Its copies have the same addresses, so their users take turns."""
    lock = Path(f"/tmp/stencil-stored-{name.replace('/', '-')}.lock")
    with open(lock, "r" if lock.exists() else "a") as turn:
        fcntl.flock(turn, fcntl.LOCK_EX)
        shutil.unpack_archive(HERE / f"clusters/{name}.tar.xz", home)
        yield home
