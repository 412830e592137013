"""The variables of the Fortran modules and common blocks that f2py has wrapped.

This file is also run as a script, to read them as they are just after an import.
"""

import hashlib
import importlib
import json
import re
import sys
from collections.abc import Iterator
from typing import Any

import numpy as np


class Tie:
    """Brings a Fortran array to a kernel that has a name of its own for that, or for a part.

    `array` is the Fortran array itself. But an allocatable one may move, so it is then a copy.
    """

    def __init__(self, block: Any, name: str, array: Any) -> None:
        self.block, self.name, self.is_copy = block, name, name not in vars(block)
        self.array = array if self.is_copy else getattr(block, name)
        if not self.is_copy:
            # Numba may compile, and so freeze it, before the kernel's variables are set.
            assign(block, name, array)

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


def view(tie: Tie, offset: int, dtype: Any, shape: Any, strides: Any) -> Any:
    """A part of the array of `tie`."""
    return np.ndarray(shape, dtype, tie.array.ravel("K").view(np.uint8), offset, strides)


def assign(block: Any, name: str, value: Any) -> None:
    """A Fortran parameter cannot be written, but it never differs either."""
    if bits(getattr(block, name)) != bits(value):
        setattr(block, name, value)


def bits(value: Any) -> tuple[Any, bytes] | None:
    """What tells the values of a variable apart."""
    return None if value is None else (value.shape, value.tobytes("F"))


def digest(value: Any) -> str:
    """A digest of the value of a variable."""
    shape, data = bits(value) or (None, b"")
    return f"{shape}{hashlib.sha256(data).hexdigest()}"


if __name__ == "__main__":
    home, block_name, sys.path[:] = json.loads(sys.argv[1])
    fresh = variables(getattr(importlib.import_module(home), block_name))
    print("\n" + json.dumps({name: digest(value) for name, value in fresh.items()}))
