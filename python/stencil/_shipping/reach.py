"""What the parts of the pickler share."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from typing import Any

from stencil import _native
from stencil._shipping import buffers

_PROTOCOLS = {"shape", "dtype", "ndim", "size", "keys", "read", "write", "flush"}
_PROTOCOLS |= {"matvec", "rmatvec", "matmat", "rmatmat"}
"""Attributes that libraries commonly read from the objects that they are given."""

Ship = Callable[[_native.Memory], bytes]
"""Keeps an array's bytes with the job, and returns the hashes of their pieces."""


@dataclass
class Reach:
    """What the kernel's code can name. It grows as more code is found, until it is complete."""

    words: set[str] = field(default_factory=lambda: set(_PROTOCOLS))
    huge_files: dict[str, str] = field(default_factory=dict)
    """The digest of each huge mapped file, by its path, size and time."""
    shared_bases: set[int] = field(default_factory=set)
    """The ids of arrays that are reached through several views, which must stay aliases."""
    over_scratch: set[int] = field(default_factory=set)
    """The ids of masked arrays, and of those of other subclasses, that are views of scratch."""
    shared_buffers: dict[int, buffers.Shared] = field(default_factory=dict)
    located: Mapping[int, tuple[Any, ...]] = field(default_factory=dict)
    """By id, the objects of which each host has its own: a function that finds that, and its
    arguments."""
    sends_caches: bool = True
    """Whether what caches hold is included."""


@dataclass(eq=False, slots=True)
class Call:
    """Pickles as these parts of a `__reduce__` result."""

    parts: tuple[Any, ...]


@dataclass(eq=False, slots=True)
class Uncompared:
    """Pickles as `item`. In the kernel's fingerprint, `instead` takes its place."""

    item: Any
    instead: bytes = b""


@dataclass(eq=False, slots=True)
class Named:
    """Pickles as `item`, which a refused rerun calls `name`. An attribute's begins with a dot."""

    name: str
    item: Any
