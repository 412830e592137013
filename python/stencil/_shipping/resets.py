"""Notices that the driver has emptied or replaced a cache which only its kernels fill.

The driver's copy is empty before and after, so the kernel pickles as it did, and hosts would go on
with the snapshot that their tasks have filled. So each cache has a random token, which travels
with each launch but is in no fingerprint, and which changes at each reset.
"""

import ctypes
import hashlib
import os
import weakref
from collections import OrderedDict
from collections.abc import Iterator
from typing import Any

from stencil._capture import caches, introspect
from stencil._capture.guards import Guards
from stencil._capture.origin import is_importable
from stencil._capture.settings import is_standard
from stencil._shipping.assignments import Assignments
from stencil._shipping.pickler import Pickler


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


class _Clearable:
    """A package's dictionary that cannot always be sent, since it may hold handles.

    If the driver has cleared it and it is not sent, hosts are replaced. They cannot just clear
    their own, since the driver may have put back what the package began with. That is slow, so it
    is done only if the variables of packages have changed too.
    """

    def __init__(self, table: dict[Any, Any]) -> None:
        self._table, self._token, self._was_cleared = table, bytes(8), False
        self._variables: dict[Any, bytes] = {}
        """For each set of variables that a kernel was sent, a digest of their values."""
        self._have_changed = False
        # CPython's `dk_nentries` is the fourth word of `ma_keys`, the last field but one.
        keys = id(table) + dict.__basicsize__ - 2 * ctypes.sizeof(ctypes.c_void_p)
        self._keys = ctypes.POINTER(ctypes.c_ssize_t).from_address(keys)
        self._make_gap()

    def token(self, is_unsent: bool, places: Any, values: bytes, guards: Guards) -> bytes:
        """A word that changes when hosts must be replaced."""
        self._was_cleared |= self._make_gap()
        self._have_changed |= bool(self._variables) and self._variables.get(places) != values
        self._variables[places] = values
        if self._was_cleared and self._have_changed and is_unsent:
            self._token, self._was_cleared, self._have_changed = os.urandom(8), False, False
        guards.returns(self, self._state, self._state())
        return self._token

    def _state(self) -> tuple[bool, bool, bytes]:
        return self._has_gap(), self._was_cleared, self._token

    def _has_gap(self) -> bool:
        """A removed entry leaves one, until the dictionary is cleared or outgrows its table."""
        return bool(self._keys[3] > len(self._table))

    def _make_gap(self) -> bool:
        """Returns whether there was none."""
        if self._has_gap():
            return False
        self._table[self] = None
        del self._table[self]
        return True


_clearables: dict[int, _Clearable] = {}


def tokens(pickler: Pickler, sent: Assignments) -> bytes:
    """A word for all that travels with a kernel, if any can be reset, and one for each of
    `installed_caches`."""
    # These come first, since a `_Generation` leaves a gap too.
    unsent = [*_clearable_tokens(pickler, sent)]
    own = b"".join(_token(it, pickler.guards) for it in _resettable(pickler, sent))
    functions = (it for it in installed_caches(sent) if type(it) is not str)
    installed = (_token(caches.entries(it)[0], pickler.guards) for it in functions)
    return b"".join((own and hashlib.blake2b(own, digest_size=8).digest(), *installed, *unsent))


def installed_caches(sent: Assignments) -> tuple[Any, ...]:
    """The cached functions of packages that the driver may clear, and such dictionaries' names."""
    cached = sent.cached if "cache_clear" in sent.words else ()
    functions = (it for it in cached if is_importable(it) and not is_standard(it.__module__))
    return *functions, *sent.clearable


def _clearable_tokens(pickler: Pickler, sent: Assignments) -> Iterator[bytes]:
    if not sent.clearable:
        return
    variables = *sent.meant, *sent.spare
    places, values = frozenset(it[:2] for it in variables), pickler.digest(variables)[0]
    for table, is_unsent in sent.clearable.values():
        if id(table) not in _clearables:
            _clearables[id(table)] = _Clearable(table)
        yield _clearables[id(table)].token(is_unsent, places, values, pickler.guards)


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
