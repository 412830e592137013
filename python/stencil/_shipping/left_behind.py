"""The files that skipped steps wrote, and that this driver does not have where it may look.

A script that goes on in another folder finds nothing under its relative paths. Only a use shows how
it names a file, so each is copied from the earlier folder at its first use.
"""

import os
import shutil
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from stencil._shipping.file_events import Access
from stencil.errors import Refused


class Lacking(Refused):
    """The script reads a file that lacks the output of skipped steps."""


class Source(NamedTuple):
    """Where skipped steps wrote a file."""

    path: str
    length: int | None = None
    """How long they left it, if it is a log."""


_sources: dict[str, Source] = {}
_partly_known: dict[str, str] = {}
"""The folders that lack more files than a restart point names, each with the earlier folder."""


def clear() -> None:
    """Forgets those of earlier jobs."""
    _sources.clear()
    _partly_known.clear()


def add(path: str, source: Source) -> None:
    """Notes that `path` lacks what is at `source`. A log that has been begun is filled at once."""
    if not (os.path.exists(path) and _bring(path, source)):
        _sources[path] = source


def add_folder(folder: str, earlier: str) -> None:
    """Notes that `folder` lacks files of the `earlier` one, whose names are not all known."""
    _partly_known[folder] = earlier


def has_any() -> bool:
    """Whether anything is still to be brought."""
    return bool(_sources or _partly_known)


def saved() -> tuple[dict[str, tuple[str, int | None]], dict[str, str]]:
    """What is still to be brought, as the arguments of `add` and of `add_folder`."""
    return {path: (it.path, it.length) for path, it in _sources.items()}, {**_partly_known}


def before_use(path: str, access: Access) -> None:
    """Brings what the script is about to use, or refuses to let it read less."""
    if access == "list" and (earlier := _partly_known.pop(path, None)):
        raise _refusal(path, earlier)
    if access == "list":
        for each in [it for it in _sources if it.startswith(f"{path}/")]:
            if os.path.dirname(each) == path:
                before_use(each, "look")
            elif each != _sources[each].path:
                with suppress(OSError):
                    os.makedirs(os.path.dirname(each))
    elif source := _sources.get(path):
        if access == "replace" or _bring(path, source) or access == "remove":
            del _sources[path]
        elif access == "read" and (path != source.path or os.path.exists(path)):
            raise _refusal(path, _sources.pop(path).path)


def _refusal(path: str, earlier: str) -> Lacking:
    return Lacking(
        f"the script reads `{path}`, which lacks what skipped steps wrote to `{earlier}`. Copy "
        "that here, in front of any later lines"
    )


def _bring(path: str, source: Source) -> bool:
    with suppress(OSError):
        if path == source.path or os.path.getsize(source.path) < (source.length or 0):
            return False
        os.makedirs(os.path.dirname(path), exist_ok=True)
        if not os.path.lexists(path):
            draft = shutil.copy2(source.path, Path(path).with_name(f".stencil-draft-{os.getpid()}"))
            if source.length is not None:
                os.truncate(draft, source.length)
            os.replace(draft, path)
        elif source.length is not None:
            # The script may hold it open, so it stays the same file.
            with open(source.path, "rb") as earlier, open(path, "r+b") as log:
                lines, begun = earlier.read(source.length), log.read()
                log.seek(0)
                log.write(lines if lines.startswith(begun) else lines + begun)
        return True
    return False
