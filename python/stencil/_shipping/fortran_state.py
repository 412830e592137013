"""Finds the Fortran variables of f2py's modules that differ from a host's, whoever has set them.

A host has what the module's file holds, and what set-up calls have made of that. Private and saved
variables are compared too, and travel as their bytes, so that a flag never arrives without the
table that it speaks of. An address cannot travel, and is refused.
"""

import functools
import hashlib
import math
import os
import struct
import sys
from collections.abc import Callable, Collection, Iterable, Iterator
from typing import Any

import numpy as np

from stencil import _native
from stencil._capture import code_names, fortran, introspect, scratch
from stencil._capture.guards import Guards
from stencil._capture.origin import is_listed, users_frames
from stencil._shipping import mapped
from stencil._shipping.fortran_symbols import Library
from stencil._shipping.reach import Named, Uncompared
from stencil.errors import BadInput

_RESET_BYTES_MAX = 4096
"""A variable this small that code names is set anew for each kernel, whatever tasks did to it."""


class _Variable:
    """One Fortran variable of the driver."""

    def __init__(self, name: str, place: fortran.Place, initial: bytes | None) -> None:
        """`initial` is None for an allocatable array."""
        self.name, self.place = name, place
        self.is_public, self._is_static = type(place[1]) is str, initial is not None
        self.in_hosts = b"" if initial is None else hashlib.sha256(initial).digest()
        self.has_differed = self.is_set_up = False
        self._copy: tuple[_native.Memory, bytes] | None = None

    def digest(self, guards: Guards) -> bytes:
        """A digest of what it holds now, with guards on that."""
        if not self._is_static:
            guards.returns(self, self._allocated, found := self._allocated())
            return hashlib.sha256(repr(found[0]).encode() + found[1]).digest() if found else b""
        if not (self._copy and self._copy[0].is_unchanged()):
            live = fortran.read(self.place).ravel("K").view(np.uint8)
            memory = _native.Memory(live, live)
            self._copy = memory, hashlib.sha256(memory.copy).digest()
        memory, digest = self._copy
        guards.memory(self, memory)
        if not self.is_public and (span := _described_span(memory.copy)):
            guards.returns(self, functools.partial(_peek, *span), items := _peek(*span))
            digest += hashlib.sha256(items).digest()
        return digest

    def _allocated(self) -> Any:
        return fortran.bits(fortran.read(self.place))


def of_kernel(packages: Collection[str], words: set[str], guards: Guards) -> tuple[Any, ...]:
    """What pickles as the `fortran.State` of a kernel that uses these packages."""
    modules = [it for it in _modules() if it.partition(".")[0] in packages] if packages else []
    frames = users_frames() if modules else ()
    words = words.union(*(code_names.names(it.f_code).words for it in frames))
    return tuple(_state(it, words, guards) for it in modules)


def call_setup(function: Callable[[], object]) -> tuple[Any, ...]:
    """Calls a set-up function, and notes what it changes. Returns the state that it found."""
    found = tuple(_state(it, (), Guards()) for it in _modules())
    before = {it: it.digest(Guards()) for module in _modules() for it in _variables(module)}
    function()
    for variable in (it for module in _modules() for it in _variables(module)):
        if (digest := variable.digest(Guards())) != before.get(variable, variable.in_hosts):
            variable.in_hosts, variable.is_set_up, variable.has_differed = digest, True, False
    return found


def _state(module: str, words: Collection[str], guards: Guards) -> tuple[Any, ...]:
    is_scratch = (module, scratch.EVERY_VARIABLE) in scratch.variables
    differing, others = list[Named](), list[Named]()
    for it in _variables(module):
        is_named = it.place[1] in words or f"{it.place[1]}=" in words
        if is_scratch and not is_named:
            continue
        digest, value = it.digest(guards), fortran.read(it.place)
        is_reset = is_named and not it.is_set_up and np.asarray(value).nbytes <= _RESET_BYTES_MAX
        is_reset &= value is not None
        if differs := digest != it.in_hosts:
            _check(module, it, value, is_scratch)
            it.has_differed = True
        if it.has_differed or is_reset:
            sent = (
                it.place,
                None if value is None else value.copy("K"),
                digest,
                Uncompared(is_reset),
            )
            (differing if differs else others).append(Named(it.name, sent))
    return module, tuple(differing), Uncompared(tuple(others))


def _check(module: str, variable: _Variable, value: Any, is_scratch: bool) -> None:
    """Refuses a change that cannot be carried to a host."""
    is_whole_number = value is not None and not value.ndim and value.dtype.kind in "bi"
    if not variable.is_public and mapped.has_an_address(value):
        why = "now holds an address, which means nothing to another process"
    elif is_whole_number and _library(module).is_stripped() and not is_scratch:
        why = "may be a flag for private variables, whose names were stripped from the module"
    else:
        return
    raise BadInput(
        f"the script has changed the Fortran variable `{variable.name}`, which {why}; make the "
        "call that changes it in a function that is given to job.setup, so that each process "
        f"does. If no result depends on the script's own calls, write stencil.scratch({module})"
    )


def _modules() -> Iterable[str]:
    return dict.fromkeys(module for module, _, _ in fortran.wrapped() if not is_listed(module))


@functools.cache
def _library(module: str) -> Library:
    return Library(str(sys.modules[module].__file__))


@functools.cache
def _variables(module: str) -> list[_Variable]:
    library, base, found = _library(module), fortran.base_address(module), []
    addresses, allocatable = set(), []
    for block_name, block, name, value in _public(module):
        initial = None
        if name in vars(block):
            addresses.add(address := introspect.address(value) - base)
            initial = library.initial(address, value.nbytes)
        else:
            allocatable.append(f"{block_name}_MOD_{name}")
        found.append(_Variable(f"{block_name}.{name}", (block, name), initial))
    for name, address, size in library.variables():
        if address not in addresses and name.lstrip("_") not in allocatable:
            label = name.strip("_").replace("_MOD_", ".")
            found.append(
                _Variable(label, (module, (address, size)), library.initial(address, size))
            )
    return found


def _public(module: str) -> Iterator[tuple[str, Any, str, Any]]:
    for home, block_name, block in fortran.wrapped():
        for name, value in fortran.variables(block).items() if home == module else ():
            yield block_name, block, name, value


def _described_span(data: bytes) -> tuple[int, int] | None:
    """Where the items of an array lie, if `data` has the form of gfortran's descriptor of one."""
    if len(data) < 64 or len(data) != 40 + 24 * data[28]:
        return None
    address, item_size = struct.unpack_from("<q8xq", data)
    extents = (high - low + 1 for low, high in struct.iter_unpack("<8xqq", data[40:]))
    size = item_size * math.prod(extents)
    return (address, size) if address > 0 and 0 < size < 1 << 31 else None


def _peek(address: int, size: int) -> bytes:
    """Reads memory that may have been freed since, without a crash."""
    with open("/proc/self/mem", "rb", buffering=0) as memory:
        try:
            return os.pread(memory.fileno(), size, address)
        except OSError:
            return b""
