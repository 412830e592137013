"""Leaves a snapshot as it was at the launch, although set-up functions are called on it.

The driver has made the same calls, so the snapshot has their effects on Python's objects already,
and also whatever the driver has done to those since. Only their effects elsewhere are wanted here.

But a call may also have tied a variable to this process's compiled code. So what it has put there
stays if it is an address, such as a plan of FFTW, the descriptor of a file that it has opened, or
an array that is as good as the driver's.
"""

import operator
from collections import deque
from collections.abc import Collection, Iterable
from types import CellType, FunctionType
from typing import Any

import numpy as np

from stencil._capture import introspect
from stencil._capture.descriptions import Description, attributes, describe, namespace
from stencil._capture.guards import are_equal
from stencil._capture.introspect import ABSENT
from stencil._capture.origin import SHIPPED, is_listed, is_users_class
from stencil._capture.packages import assigning
from stencil._capture.packages.assigning import OWN, Contents
from stencil._capture.withheld import Withheld

_DESCRIPTORS_MAX = 1 << 20
"""Addresses are larger than this."""


class Launched:
    """What the `objects` of a snapshot hold. `addresses` mean something only to the driver."""

    def __init__(
        self,
        objects: Iterable[Any],
        scratch: Iterable[Any],
        addresses: Collection[int],
        descriptors: set[tuple[int, int]] | None = None,
    ) -> None:
        self._objects = {id(it): it for it in objects}
        self._scratch, self._addresses = introspect.parts(scratch), addresses
        self.descriptors = descriptors or introspect.descriptors()
        """The files that were open before the calls."""
        self.replaced: dict[int, Any] = {}
        """What the calls have made and the snapshot lets go. Compiled code may still use it."""
        roots = (
            introspect.root(it) if isinstance(it, np.ndarray) else it
            for it in self._objects.values()
        )
        self._held = [(it, held) for it in roots if (held := _contents(it))]

    def put_back(self) -> None:
        """Undoes the changes since this was made."""
        for thing, held in self._held:
            if isinstance(thing, np.random.BitGenerator):
                thing.state = held[OWN]
                continue
            now = _contents(thing)
            # A module or a class is sent without the variables that only a call uses.
            kept = now if isinstance(thing, (introspect.CODE, CellType)) else {}
            assigning.assign(thing, now, kept | self._merged(held, now))

    def _merged(self, old: Contents, new: Contents) -> Contents:
        return {
            at: it if at == OWN else self._chosen(it, new.get(at, ABSENT)) for at, it in old.items()
        }

    def _chosen(self, old: Any, new: Any) -> Any:
        """What a variable is to hold, which held `old` at the launch and has been given `new`."""
        if new is old or new is ABSENT:
            return old
        if type(old) is Withheld or self._are_handles(old, new):
            return new
        if type(new) is not type(old) or id(new) in self._objects:
            return old
        if isinstance(new, np.ndarray):
            return new if self._can_stand_for(old, new) else old
        if type(new) is tuple and len(new) == len(old):
            items = [*map(self._chosen, old, new)]
            return old if all(map(operator.is_, old, items)) else tuple(items)
        if id(new) not in self.replaced:
            self.replaced[id(new)] = new
            assigning.assign(old, held := _contents(old), self._merged(held, _contents(new)))
        return old

    def _are_handles(self, old: Any, new: Any) -> bool:
        """Whether `old` is the driver's address or descriptor, and `new` this process's."""
        if type(old) is not int or old not in self._addresses:
            return False
        # Any small number may equal a descriptor by chance.
        return old > _DESCRIPTORS_MAX or (
            type(new) is int and new in introspect.opened_since(self.descriptors)
        )

    def _can_stand_for(self, old: Any, new: Any) -> bool:
        """Whether a new array equals the old one. A work array is made to."""
        if id(introspect.root(new)) in self._objects:
            return False
        is_alike = (new.shape, new.dtype) == (old.shape, old.dtype) and new.flags.writeable
        if is_alike and id(old) in self._scratch:
            new[...] = old
        return are_equal(old, new)


def _contents(thing: Any) -> Contents:
    """What a call can change in an object. Listed libraries keep only caches in theirs."""
    kind = type(thing)
    if isinstance(thing, np.random.BitGenerator):
        return {OWN: thing.state}
    if isinstance(thing, np.ndarray):
        return assigning.contents(thing, Description(None)) if thing.flags.writeable else {}
    if isinstance(thing, introspect.CODE):
        scope = thing.__globals__ if type(thing) is FunctionType else namespace(thing)
        is_copy = is_users_class(thing) if isinstance(thing, type) else SHIPPED in scope
        return dict(attributes(namespace(thing))) if is_copy else {}
    has_variables = introspect.has_variables(kind) or (
        introspect.is_plain(kind) and not is_listed(kind.__module__)
    )
    is_container = issubclass(kind, dict | list | set | deque | CellType)
    return assigning.contents(thing, describe(thing)) if has_variables or is_container else {}
