"""Notices complex arithmetic in a kernel whose code and values do not show any."""

import ctypes
import functools
import itertools
import zlib
from typing import Any, NamedTuple

import numpy as np

from stencil._capture import platform
from stencil._capture.probes import Difference

_UFUNCS = np.multiply, np.square, np.absolute, np.divide, np.reciprocal, np.sqrt, np.sign
"""These are exact for real numbers, and not for complex ones."""
_LOOPS = [*itertools.product(_UFUNCS, "FD")]
_LOOP = ctypes.CFUNCTYPE(None, *[ctypes.c_void_p] * 4)
_REPLACE_LOOP = 30
"""The place of `PyUFunc_ReplaceLoopBySignature` in the table of NumPy's C interface."""

_used: set[int] = set()
"""The numbers of the watched loops that have run."""


class ComplexLoops(NamedTuple):
    """A probe of NumPy's loops for complex numbers. Only those that differ are watched."""

    samples: tuple[int, ...]

    def watch(self) -> Difference | None:
        differing = {at for at, it in enumerate(samples()) if it != self.samples[at]}
        for at in differing:
            _watch(at)

        def difference() -> str | None:
            if not (_used and (found := _used & differing)):
                return None
            return (
                f"the results of NumPy's `{_LOOPS[min(found)][0].__name__}` for complex numbers "
                "(a kernel that names `complex` can be held to an older driver's instructions)"
            )

        return difference if differing else None


@functools.cache
def samples() -> tuple[int, ...]:
    """A hash of the results of each loop."""
    found = []
    for ufunc, kind in _LOOPS:
        # NumPy picks other code for arrays that touch, so these lie apart.
        rows = ((np.arange(1, 961) * 7919 % 1009 - 500.5) / 97).view("D").astype(kind)
        one, other, out = rows.reshape(3, -1)[:, 16:-16]
        out = out.view(kind.lower())[: len(one)] if ufunc is np.absolute else out
        with np.errstate(all="ignore"):
            ufunc(*(one, other)[: ufunc.nin], out=out)
        found.append(zlib.crc32(out.tobytes()))
    return tuple(found)


@functools.cache
def _watch(at: int) -> Any:
    """Puts a loop that notes its use around NumPy's own. The cache keeps it alive."""
    (ufunc, kind), own = _LOOPS[at], _LOOP()

    def note(*arguments: Any) -> None:
        _used.add(at)
        own(*arguments)

    noting, pointer, thing = _LOOP(note), ctypes.c_void_p, ctypes.py_object
    unwrap = ctypes.PYFUNCTYPE(ctypes.POINTER(pointer), thing, ctypes.c_char_p)
    table = unwrap(("PyCapsule_GetPointer", ctypes.pythonapi))(platform.umath()._UFUNC_API, None)
    replace = ctypes.PYFUNCTYPE(ctypes.c_int, thing, _LOOP, pointer, pointer)(table[_REPLACE_LOOP])
    letters = kind * ufunc.nin + (kind.lower() if ufunc is np.absolute else kind)
    types = (ctypes.c_int * len(letters))(*(np.dtype(it).num for it in letters))
    replace(ufunc, noting, types, ctypes.byref(own))
    return noting
