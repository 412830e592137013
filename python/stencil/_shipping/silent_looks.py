"""Announces the ways of looking at a file for which Python raises no audit event."""

import functools
import os
import sys
from collections.abc import Callable
from stat import S_ISDIR
from typing import Any

EVENT = "stencil.look"
"""Its detail is a path."""
ZARR = ".zarr"
"""Stands for the path of any store, since zarr finds that out on a thread of its own."""
PACKAGES = ("netCDF4", "h5py", "zarr")

_plain_stat = os.stat
_waiting = {"netCDF4._netCDF4": "_tostr", "h5py._hl.files": "make_fid", "zarr.core.sync": "_runner"}
"""By module, a function that each opening of a file calls, until it has been wrapped."""


def announce() -> None:
    """From now on, announces `os.stat`, and what those packages open if they have been imported."""
    if os.stat is _plain_stat:
        os.stat = stat
        for supported in (os.supports_fd, os.supports_dir_fd, os.supports_follow_symlinks):
            supported.add(stat)
    for module in [it for it in _waiting if it in sys.modules]:
        if plain := vars(sys.modules[module]).get(name := _waiting.pop(module)):
            setattr(sys.modules[module], name, _announcing(plain, module.startswith("zarr")))


def leave_stat_alone() -> None:
    if os.stat is stat:
        os.stat = _plain_stat


def _stat(path: Any, **options: Any) -> os.stat_result:
    """`os.stat`, on which `os.path.exists` and the like rest. Folders that exist are left out."""
    if not options.get("dir_fd") and isinstance(path, str | bytes | os.PathLike):
        try:
            if S_ISDIR((found := _plain_stat(path, **options)).st_mode):
                return found
        except OSError:
            pass
        sys.audit(EVENT, path)
    return _plain_stat(path, **options)


# Like the built-in function, this does not become a method in a class.
stat = functools.update_wrapper(functools.partial(_stat), _plain_stat)


def _announcing(plain: Callable[..., Any], is_zarr: bool) -> Callable[..., Any]:
    @functools.wraps(plain)
    def announcing(*arguments: Any, **options: Any) -> Any:
        path = ZARR if is_zarr else next(iter(arguments), None)
        if isinstance(path, str | bytes | os.PathLike):
            sys.audit(EVENT, path)
        return plain(*arguments, **options)

    return announcing
