"""Notices that the driver has emptied or replaced a cache which only its kernels fill.

The driver's copy is empty before and after, so the kernel pickles as it did, and hosts would go on
with the snapshot that their tasks have filled. So each cache has a random token, which travels
with each launch but is in no fingerprint, and which changes at each reset.
"""

import functools
import hashlib
import os
from collections import OrderedDict
from collections.abc import Iterator
from typing import Any

from stencil._capture import caches, introspect
from stencil._capture.guards import Guards
from stencil._capture.interrupts import WeakValues
from stencil._capture.origin import is_listed
from stencil._shipping.pickler import Pickler


class Renewable:
    """A part of a kernel for which hosts keep a cache. A copy that takes its place resets that."""


class _Generation:
    """An object, from one reset to the next. It lasts while a snapshot's guards hold it."""

    def __init__(self, thing: Any) -> None:
        self.thing, self.token, self.guards = thing, os.urandom(8), Guards()
        if type(thing) is dict and thing:
            self.guards.items(thing)
        elif isinstance(thing, dict) and not dict.__len__(thing):
            # A dictionary keeps the table that a passing entry has made, until it is cleared.
            kind: Any = OrderedDict if isinstance(thing, OrderedDict) else dict
            kind.__setitem__(thing, self, None)
            kind.__delitem__(thing, self)
            self.guards.returns(thing, thing.__sizeof__, thing.__sizeof__())
            self.guards.returns(thing, thing.__len__, len(thing))

    def end(self) -> None:
        """Breaks its guards for good, in every snapshot that has them."""
        self.guards.returns(self.thing, bool, True)


_generations: WeakValues[int, _Generation] = WeakValues()


def tokens(pickler: Pickler) -> bytes:
    """A word for all that travels with a kernel, if any can be reset."""
    own = b"".join(_token(it, pickler.guards) for it in _resettable(pickler))
    return own and hashlib.blake2b(own, digest_size=8).digest()


def of_packages(things: list[Any], guards: Guards) -> bytes:
    """A word for the cached functions and the empty dictionaries among the objects of packages."""
    tables = [caches.entries(it)[0] for it in things if type(it) is introspect.CACHED_FUNCTION]
    tables += (it for it in things if issubclass(type(it), dict) and not dict.__len__(it))
    return hashlib.blake2b(b"".join(_token(it, guards) for it in tables), digest_size=8).digest()


def _resettable(pickler: Pickler) -> Iterator[Any]:
    yield from (caches.entries(function)[0] for function in pickler.cached)
    kinds = set(map(type, pickler.trace))
    lazy = {it for it in kinds if Renewable in it.__mro__ or _has_a_cached_property(it)}
    yield from (it for it in (pickler.trace if lazy else ()) if type(it) in lazy)
    roots = pickler.scratch_roots()
    if held := introspect.parts(roots):
        yield from (it for it in roots if id(it) in held and type(it) is not tuple)
        yield from (it for it in pickler.trace if id(it) in held and _is_empty(it))


def _token(thing: Any, guards: Guards) -> bytes:
    known = _generations.get(id(thing))
    if known is None or not known.guards.hold():
        if known is not None:
            known.end()
        known = _generations[id(thing)] = _Generation(thing)
    guards.returns(known, known.guards.hold, True)
    return known.token


def _has_a_cached_property(kind: type) -> bool:
    bases = (it for it in kind.__mro__ if not is_listed(it.__module__))
    return any(
        type(it) is functools.cached_property for base in bases for it in vars(base).values()
    )


def _is_empty(thing: Any) -> bool:
    return issubclass(type(thing), dict | list | set) and not len(thing)
