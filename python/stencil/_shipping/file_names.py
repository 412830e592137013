"""Decides whether the driver looks at a file whose name a kernel may have put together."""

import os
import re
import sys
from collections.abc import Iterator

from stencil._capture.origin import PACKAGE_FOLDER, is_users_file

Vocabulary = frozenset[bytes] | bytes
"""The parts of the strings of a Python kernel, or a library's code."""

_BETWEEN_PARTS = re.compile(r"%[-.\d]*[a-z]|\{[^}]*\}|[\d_/*?-]")
_LISTING_CODE = re.compile(r"<frozen os>|.*/python3[.\d]+/(os|glob|shutil|pathlib(/\w+)?)\.py")
_ADDED_EXTENSIONS = (".npy", ".npz")
_LETTERS_MIN = 4
"""Any library has most shorter names somewhere in its code."""
_HOOK = (__file__, os.path.join(os.path.dirname(__file__), "files.py"))


def _parts(name: str) -> list[bytes]:
    return [os.fsencode(it) for part in _BETWEEN_PARTS.split(name) if (it := part.rstrip("."))]


def vocabulary(strings: frozenset[str], words: set[str]) -> frozenset[bytes]:
    """That of a Python kernel whose code has these `words`."""
    stores = [".zarr"] if words & {"zarr", "to_zarr"} else []
    names = [it for it in strings if len(it) < 4096 and it.isprintable() and it[-3:] != ".py"]
    added = _ADDED_EXTENSIONS if words & {"save", "savez", "savez_compressed"} else ()
    return frozenset(part for name in (*names, *added, *stores) for part in _parts(name))


def may_name(known: Vocabulary, path: str) -> bool:
    """Whether the name in `path` is made of numbers and of `known` parts."""
    name = os.path.basename(path)
    stem, extension = os.path.splitext(name)
    forms = [_parts(name)]
    if isinstance(known, frozenset):
        forms.append([*_parts(stem), *_parts(extension)])
    elif len(name) < _LETTERS_MIN:
        return False
    return any(parts and all(part in known for part in parts) for parts in forms)


def is_bare(path: str) -> bool:
    """Whether its name is a mere word, like that of a file which tells a script to stop."""
    return os.path.basename(path).isalpha()


def _callers() -> Iterator[str]:
    """The files of the code between the audit hook and the script."""
    frame = sys._getframe().f_back
    while frame and frame.f_code.co_filename in _HOOK:
        frame = frame.f_back
    while frame and not is_users_file(frame.f_code.co_filename):
        yield frame.f_code.co_filename
        frame = frame.f_back


def is_scripts_listing() -> bool:
    """Whether the script itself lists a folder. Packages do so on first use, at any step."""
    return all(map(_LISTING_CODE.fullmatch, _callers()))


def is_scripts_file(path: str) -> bool:
    """Whether it is opened for the script, and not by an import or for Stencil's own purposes."""
    is_other = path.endswith((".py", ".pyc")) or path.startswith(("/proc/", "/sys/", "/usr/"))
    if is_other or "-packages/" in path:
        return False
    callers = [*_callers()]
    is_read = os.path.join(PACKAGE_FOLDER, "_io", "input.py") in callers
    return is_read or not any(it.startswith((PACKAGE_FOLDER, "<frozen import")) for it in callers)
