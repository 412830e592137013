"""Leaves a snapshot as it was at the launch, although set-up functions are called on it.

The driver has made the same calls, so the snapshot has their effects on Python's objects already,
and also whatever the driver has done to those since. Only their effects elsewhere are wanted here.

But a call may also have tied a variable to this process's compiled code. So what it has put there
stays if it is an address, such as a plan of FFTW, the descriptor of a file that it has opened, or
an array that is as good as the driver's.
"""

from collections import deque
from collections.abc import Callable, Collection, Iterable
from contextlib import suppress
from functools import partial
from itertools import chain
from types import CellType, FunctionType, ModuleType
from typing import Any

import numpy as np

from stencil._capture import introspect
from stencil._capture.guards import are_equal, copy_of
from stencil._capture.introspect import ABSENT
from stencil._capture.origin import SHIPPED, is_listed, is_users_class
from stencil._capture.restoring import fill_instance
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
        self._steps: list[Callable[[], object]] = []
        for thing in self._objects.values():
            self._note(thing)

    def put_back(self) -> None:
        """Undoes the changes since this was made."""
        for step in self._steps:
            step()

    def _note(self, thing: Any) -> None:
        if type(thing) is CellType:
            self._note_variables(thing, {"cell_contents": introspect.read(thing)})
        elif isinstance(thing, ModuleType):
            self._note_variables(vars(thing), vars(thing) if SHIPPED in vars(thing) else {})
        elif isinstance(thing, type):
            self._note_variables(thing, vars(thing) if is_users_class(thing) else {})
        elif type(thing) is FunctionType:
            self._note_variables(vars(thing), vars(thing) if SHIPPED in thing.__globals__ else {})
        elif isinstance(thing, np.ndarray):
            array = introspect.root(thing)
            if introspect.is_flat(array) and array.flags.writeable:
                self._steps.append(partial(_refill_array, array, copy_of(np.asarray(array))))
        elif isinstance(thing, np.random.BitGenerator):
            self._steps.append(partial(setattr, thing, "state", thing.state))
        elif isinstance(thing, dict):
            self._steps.append(partial(self._refill_dict, thing, [*thing.items()]))
        elif isinstance(thing, list | set | deque):
            self._steps.append(partial(self._refill, thing, [*thing]))
        if _has_variables(thing):
            if type(thing).__dictoffset__:
                self._steps.append(partial(self._refill_dict, vars(thing), [*vars(thing).items()]))
            slots = introspect.slots(type(thing))
            self._note_variables(thing, {name: introspect.read(thing, name) for name in slots})

    def _note_variables(self, owner: Any, variables: Any) -> None:
        held = (each for each in variables.items() if each[1] is not ABSENT)
        self._steps += (partial(self._reassign, owner, name, value) for name, value in held)

    def _reassign(self, owner: Any, name: str, value: Any) -> None:
        is_class = isinstance(owner, type)
        now = vars(owner).get(name, ABSENT) if is_class else introspect.read(owner, name)
        if (value := self._chosen(value, now)) is not now:
            _assign(owner, name, value)

    def _refill_dict(self, thing: dict[Any, Any], items: list[tuple[Any, Any]]) -> None:
        items = [(key, self._chosen(it, thing.get(key, ABSENT))) for key, it in items]
        if not _are_same([*chain(*thing.items())], [*chain(*items)]):
            thing.clear()
            for key, value in items:
                thing[key] = value

    def _refill(self, thing: Any, items: list[Any]) -> None:
        if len(thing) == len(items) and not isinstance(thing, set):
            items = [*map(self._chosen, items, thing)]
        if not _are_same(thing, items):
            thing.clear()
            (thing.update if isinstance(thing, set) else thing.extend)(items)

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
            return old if _are_same(old, items) else tuple(items)
        if id(new) not in self.replaced:
            self.replaced[id(new)] = new
            self._take_parts(old, new)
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

    def _take_parts(self, old: Any, new: Any) -> None:
        if isinstance(old, dict):
            old.update({key: self._chosen(old[key], new[key]) for key in old.keys() & new.keys()})
        elif isinstance(old, list) and len(old) == len(new):
            old[:] = [*map(self._chosen, old, new)]
        elif _has_variables(old):
            for name, value in introspect.attributes(old).items():
                _assign(old, name, self._chosen(value, introspect.read(new, name)))


def _has_variables(thing: Any) -> bool:
    """A model's class may be installed. The known libraries keep only caches in their objects."""
    kind = type(thing)
    has_variables = introspect.has_variables(kind) or (
        introspect.is_plain(kind) and not is_listed(kind.__module__)
    )
    return has_variables and not isinstance(thing, introspect.CODE)


def _are_same(now: Collection[Any], before: list[Any]) -> bool:
    return len(now) == len(before) and all(a is b for a, b in zip(now, before, strict=True))


def _assign(owner: Any, name: str, value: Any) -> None:
    if type(owner) is dict:
        owner[name] = value
    elif isinstance(owner, type):
        with suppress(AttributeError, TypeError):
            setattr(owner, name, value)
    elif type(owner) is CellType:
        owner.cell_contents = value
    else:
        fill_instance(owner, ((name, value),))


def _refill_array(array: Any, memory: Any) -> None:
    if array.flags.writeable and not memory.is_unchanged():
        np.asarray(array).ravel("K").view(np.uint8)[:] = np.frombuffer(memory.copy, np.uint8)
