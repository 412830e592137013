"""The variables of the Fortran modules and common blocks that f2py has wrapped."""

import copy
import ctypes
import functools
import importlib
import re
import sys
from collections.abc import Callable, Iterator
from typing import Any

import numpy as np

Place = tuple[Any, Any]
"""A block and a variable's name; or for a private one, its module's name and (address, size)."""
State = tuple[tuple[str, Any, Any], ...]
"""For each module, its name, the variables that differ from a host's own, and some that do not.
Each has its place, its value, a digest, and whether to set it even if that digest is not new."""

_own: dict[Place, Any] = {}
"""What the variables of this host held before they were given the driver's values."""
_given: dict[str, dict[Place, bytes]] = {}


class Tie:
    """Brings a Fortran array to a kernel that has a name of its own for that, or for a part.

    `array` is the Fortran array itself. But an allocatable one may move, so it is then a copy.
    """

    def __init__(self, block: Any, name: str, array: Any) -> None:
        self.block, self.name, self.is_copy = block, name, name not in vars(block)
        self.array = array if self.is_copy else getattr(block, name)
        if not self.is_copy:
            # Numba may compile, and so freeze it, before the kernel's variables are set.
            _give((block, name), array)

    def holds(self) -> bool:
        """Whether `array` still equals the Fortran array."""
        return bits(getattr(self.block, self.name)) == bits(self.array)


def is_fortran(value: object) -> bool:
    """Whether `value` is a Fortran module, common block or routine that f2py has wrapped."""
    return type(value).__name__ == "fortran"


def wrapped() -> Iterator[tuple[str, str, Any]]:
    """All those at the top of a compiled module, each after that module's name and its own."""
    for module, it in [*sys.modules.items()]:
        scope = getattr(it, "__dict__", {})
        if "__f2py_numpy_version__" in scope:
            yield from ((module, name, it) for name, it in [*scope.items()] if is_fortran(it))


def variables(block: Any) -> dict[str, Any]:
    """An allocatable array is None until it is allocated, and only the documentation lists it."""
    names = () if "__name__" in vars(block) else re.findall(r"(?m)^(\w+) : '.'-", block.__doc__)
    found = {name: getattr(block, name, block) for name in sorted(names)}
    return {name: it for name, it in found.items() if it is None or isinstance(it, np.ndarray)}


def holder(array: Any) -> tuple[Any, str, Any] | None:
    """The block, the name and the whole of the Fortran variable in which `array` lies."""
    address = array.__array_interface__["data"][0]
    for _, _, block in wrapped():
        for name, whole in variables(block).items():
            start = 0 if whole is None else whole.__array_interface__["data"][0]
            if start and start <= address < start + whole.nbytes:
                return block, name, whole
    return None


def bits(value: Any) -> tuple[Any, bytes] | None:
    """What tells the values of a variable apart."""
    return None if value is None else (value.shape, value.tobytes("F"))


def read(place: Place) -> Any:
    """The array in which a variable lies."""
    owner, key = place
    if type(key) is str:
        return getattr(owner, key)
    return np.frombuffer((ctypes.c_char * key[1]).from_address(base_address(owner) + key[0]), "u1")


@functools.cache
def base_address(module: str) -> int:
    """Where a compiled module is loaded. The linker's handle of it leads to that."""
    handle = ctypes.CDLL(importlib.import_module(module).__file__)._handle
    return ctypes.c_size_t.from_address(handle).value


def adopt(state: State) -> None:
    """Gives a host the driver's variables. What tasks have made of the others stays, as scratch."""
    for module, differing, others in state:
        before, _given[module] = _given.get(module, {}), {}
        for place, value, digest, is_reset in (*differing, *others):
            if before.pop(place, None) != digest or is_reset:
                _give(place, value)
            _given[module][place] = digest
        for place in before:
            _write(place, _own.pop(place))


def set_up(found: State, function: Callable[[], object]) -> None:
    """Calls a set-up function on the variables that it found in the driver. `adopt` follows."""
    adopt(found)
    before = [(given, it, bits(read(it))) for given in _given.values() for it in given]
    function()
    for given, place, value in before:
        if bits(read(place)) != value:
            del given[place], _own[place]


def _give(place: Place, value: Any) -> None:
    if place not in _own:
        _own[place] = copy.copy(read(place))
    _write(place, value)


def _write(place: Place, value: Any) -> None:
    # A Fortran parameter cannot be written, but it never differs either.
    if bits(present := read(place)) == bits(value):
        return
    if type(place[1]) is str:
        setattr(*place, value)
    else:
        present[...] = value
