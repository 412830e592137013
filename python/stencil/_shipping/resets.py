"""Notices that the driver has emptied or replaced a cache which only its kernels fill.

The driver's copy is empty before and after, so the kernel pickles as it did, and hosts would go on
with the snapshot that their tasks have filled. So each cache has a random token, which travels
with each launch but is in no fingerprint, and which changes at each reset. So has each object
whose cached properties the tasks may fill.
"""

import enum
import functools
import hashlib
import os
import weakref
from collections import OrderedDict
from collections.abc import Iterator
from typing import Any

from stencil._capture import caches, introspect
from stencil._capture.guards import Guards
from stencil._capture.origin import is_importable, is_users_class
from stencil._capture.settings import is_standard
from stencil._shipping.assignments import Assignments
from stencil._shipping.pickler import Pickler

_GROUPS_MAX = 32
"""Each group of cached properties costs every launch a parameter."""
Properties = tuple[tuple[tuple[Any, str], ...], ...]
"""Groups of cached properties, each as an object and a name."""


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


_generations: weakref.WeakValueDictionary[int, _Generation] = weakref.WeakValueDictionary()


def tokens(pickler: Pickler, sent: Assignments) -> bytes:
    """A word for all that travels with a kernel, if any can be reset, and one for each of
    `installed_caches`."""
    own = b"".join(_token(it, pickler.guards) for it in _resettable(pickler, sent))
    installed = (_token(caches.entries(it)[0], pickler.guards) for it in installed_caches(sent))
    return b"".join((own and hashlib.blake2b(own, digest_size=8).digest(), *installed))


def empty_properties(pickler: Pickler) -> Properties:
    """The cached properties that a kernel may fill, in groups that are emptied together."""
    words, withheld = pickler.reach.words, pickler.withheld_members
    names: dict[type, list[str]] = {}
    for kind in set(map(type, pickler.trace)):
        is_users = is_users_class(kind)
        if (is_users or introspect.is_plain(kind)) and not issubclass(kind, enum.Enum | type):
            members = {name: it for base in kind.__mro__[::-1] for name, it in vars(base).items()}
            names[kind] = [
                name
                for name, it in members.items()
                if isinstance(it, functools.cached_property) and kind.__dictoffset__
                if name in words or (is_users and name not in withheld)
            ]
    owners = {id(it): it for it in pickler.trace if names.get(type(it))}.values()
    found = [(it, name) for it in owners for name in names[type(it)] if name not in vars(it)]
    return tuple(tuple(found[at::_GROUPS_MAX]) for at in range(min(len(found), _GROUPS_MAX)))


def property_tokens(groups: Properties, guards: Guards, run: bytes) -> bytes:
    """A word for each group, which changes if one of its objects is replaced.

    Each begins with the three bytes of `run`, which tell one driver of a job from the next.
    """
    each = (b"".join(_token(owner, guards) for owner, _ in group) for group in groups)
    return b"".join(run + hashlib.blake2b(it, digest_size=5).digest() for it in each)


def installed_caches(sent: Assignments) -> tuple[Any, ...]:
    """The cached functions of packages that the driver may clear."""
    cached = sent.cached if "cache_clear" in sent.words else ()
    return tuple(it for it in cached if is_importable(it) and not is_standard(it.__module__))


def _resettable(pickler: Pickler, sent: Assignments) -> Iterator[Any]:
    yield from (caches.entries(function)[0] for function in pickler.cached)
    roots = pickler.scratch_roots()
    if held := introspect.parts(roots):
        yield from (it for it in roots if id(it) in held and type(it) is not tuple)
        yield from (it for it in pickler.trace if id(it) in held and _is_empty(it))
    for module, _, value in (*sent.meant, *sent.spare):
        if _is_empty(value) and not is_standard(module):
            yield value


def _token(thing: Any, guards: Guards) -> bytes:
    known = _generations.get(id(thing))
    if known is None or not known.guards.hold():
        if known is not None:
            known.end()
        known = _generations[id(thing)] = _Generation(thing)
    guards.returns(known, known.guards.hold, True)
    return known.token


def _is_empty(thing: Any) -> bool:
    return issubclass(type(thing), dict | list | set) and not len(thing)
