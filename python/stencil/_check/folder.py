"""A copy of the working directory, which keeps what a run writes from other runs and the user."""

import shutil
from collections import deque
from contextlib import suppress
from pathlib import Path

_BYTES_MAX = 256 << 20
_ENTRIES_MAX = 5000


def copy(real: Path, root: Path) -> tuple[Path, list[str]]:
    """Copies the folder `real` to the same path under `root`, as far as that is cheap.

    Everything else gets a link, so that any relative path still leads somewhere: what lies beside
    `real` and its parents, hidden folders, mounts, and the deepest of what is over the limits.
    Returns the copy, and the paths within it that are links.
    """
    mirrored = root / real.relative_to("/")
    mirrored.mkdir(parents=True)
    for parent, mirror in zip(real.parents, mirrored.parents, strict=False):
        for entry in _entries(parent):
            with suppress(FileExistsError):
                (mirror / entry.name).symlink_to(entry)
    pending, links, room, count = deque(_entries(real)), [], _BYTES_MAX, 0
    while pending:
        entry, count = pending.popleft(), count + 1
        target = mirrored / entry.relative_to(real)
        is_foreign = entry.is_symlink() or entry.is_mount() or entry == root.parent
        is_copied = count <= _ENTRIES_MAX and not is_foreign
        if is_copied and entry.is_dir() and not entry.name.startswith("."):
            target.mkdir()
            pending += _entries(entry)
            continue
        with suppress(OSError):
            if is_copied and entry.is_file() and entry.stat().st_size <= room:
                room -= Path(shutil.copy2(entry, target)).stat().st_size
                continue
        target.unlink(missing_ok=True)
        target.symlink_to(entry)
        links.append(str(entry.relative_to(real)))
    return mirrored, links


def forget_changes(temporary: Path) -> None:
    """Undoes what a run has done outside its copy, as noted by `crates/paths/src/shadow.rs`."""
    for made in sorted((it.readlink() for it in _entries(temporary / "made")), reverse=True):
        _remove(made, temporary / "moved")
    for store in {it.readlink() for it in _entries(temporary / "stores")} - {temporary}:
        shutil.rmtree(store, ignore_errors=True)
    with suppress(OSError):
        (temporary / "adjusted").rmdir()
    for kind in "made", "moved", "covered", "stores", "copies", "listings", "adjusted":
        shutil.rmtree(temporary / kind, ignore_errors=True)
        (temporary / kind).mkdir()


def _remove(made: Path, moved: Path) -> None:
    """A folder stays if anyone else has put something into it."""
    with suppress(OSError):
        if made.is_symlink() or not made.is_dir():
            return made.unlink()
        for entry in _entries(made):
            if (moved / f"{entry.lstat().st_dev}-{entry.lstat().st_ino}").is_symlink():
                _remove(entry, moved)
        made.rmdir()


def _entries(folder: Path) -> list[Path]:
    with suppress(OSError):
        return sorted(folder.iterdir())
    return []
