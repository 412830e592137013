"""Reads and puts back the files that restart points hold."""

import os
import shutil
import stat
import sys
from contextlib import suppress
from pathlib import Path
from secrets import token_hex

from stencil import _native

Contents = bytes | str | bool
"""Those of a file, the target of a link, True for a folder, or False if there is nothing."""

SAVED_BYTES_MAX = 128 << 10


def size(path: str) -> int:
    """That of a file or a link, or else zero."""
    with suppress(OSError):
        return 0 if stat.S_ISDIR((found := os.lstat(path)).st_mode) else found.st_size
    return 0


def read(path: str) -> Contents:
    """What is at `path`."""
    if os.path.islink(path):
        return os.readlink(path)
    return read_bytes(path) if os.path.isfile(path) else os.path.isdir(path)


def read_bytes(path: str, count: int = -1) -> bytes:
    """Those of a file, or its first `count`. The script keeps its locks on it."""

    def read_from(descriptor: int) -> bytes:
        with open(descriptor, "rb", closefd=False) as file:
            return file.read(count)

    return bytes(_native.Files.with_descriptor(path, read_from))


def put(path: Path, contents: Contents) -> None:
    """Replaces the name in one step, and never writes through a link to another file."""
    if contents is True:
        return path.mkdir(parents=True, exist_ok=True)
    if path.is_dir() and not path.is_symlink():
        # It may hold files of which the restart point knows nothing.
        path.rename(_kept_name(path)) if any(path.iterdir()) else path.rmdir()
    if contents is False:
        return path.unlink(missing_ok=True)
    path.parent.mkdir(parents=True, exist_ok=True)
    draft = path.with_name(f".stencil-draft-{token_hex(4)}")
    if isinstance(contents, str):
        draft.symlink_to(contents)
    else:
        mode = stat.S_IMODE(path.stat().st_mode) if path.exists() else 0o666
        with open(os.open(draft, os.O_WRONLY | os.O_CREAT | os.O_EXCL, mode), "wb") as file:
            file.write(contents)
    draft.replace(path)


def keep_copy(path: str) -> None:
    """Call it before a file that may be somebody else's is put back."""
    shutil.copy2(path, kept := _kept_name(Path(path)), follow_symlinks=False)
    print(f"`{path}` is put back as it was saved; `{kept}` is a copy", file=sys.stderr)


def _kept_name(path: Path) -> Path:
    return path.with_name(f".stencil-replaced-{token_hex(4)}")


def open_paths() -> set[str]:
    """Those of the files that this process has open."""
    _native.Files.close_unneeded_descriptors()
    paths = set()
    for link in Path("/proc/self/fd").iterdir():
        # Another thread may close it at any moment.
        with suppress(FileNotFoundError):
            paths.add(os.path.realpath(link))
    return paths


def meanings(name: str, saved_folder: str) -> list[str]:
    """Where this driver may have a file that an earlier one had in its `saved_folder`, or by a full
    `name`. The script has named it either by its full path, or from the working directory."""
    full = os.path.join(saved_folder, name)
    return [*dict.fromkeys([full, os.path.abspath(os.path.relpath(full, saved_folder))])]
