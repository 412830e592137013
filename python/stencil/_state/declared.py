"""The objects that a state holds as its loop begins, and that are restored in place."""

import io
import itertools
import pickle
import random
from collections import defaultdict, deque
from collections.abc import Callable, Container, Iterator
from contextlib import suppress
from functools import partial
from typing import Any

import numpy as np

from stencil._capture import interrupts, scratch
from stencil._capture.descriptions import namespace
from stencil._capture.introspect import attributes, is_flat, is_plain, root, slots
from stencil._capture.origin import is_users_class
from stencil._capture.restoring import fill_instance
from stencil._state import trial
from stencil._state.describing import is_ours, package_of
from stencil.errors import BadInput
from stencil.fields import Field
from stencil.values import Value, Variable, Vector

_GENERATORS = (random.Random, np.random.Generator, np.random.RandomState)
_CONTAINERS = (list, dict, set, deque, bytearray)


class Declared:
    """What a state holds as its loop begins, by paths such as `model.history`."""

    def __init__(self, state: Any) -> None:
        self.first = dict(_objects(vars(state)))
        self.restorable = {path: it for path, it in self.first.items() if _is_restorable(it)}
        self.in_place = {path: it for path, it in self.restorable.items() if path in vars(state)}
        """The state's own variables, and what else `choose` has found to need that."""
        self._first_attributes: dict[str, dict[str, Any]] = {}
        self._rewinds: list[Callable[[], None]] = []
        """Each gives an object a copy of its first attributes or contents."""
        self._unsaved: set[int] = set()
        """What a container's class has given it, and cannot be pickled, such as a lock."""

    def choose(self, shared: Container[int]) -> None:
        """Also restores in place those that have these ids, or share memory with one that has."""
        chosen = {id(_owner(it)) for it in self.in_place.values()}
        for it in self.restorable.values():
            if id(it) in shared or id(_owner(it)) in shared or scratch.is_declared(it):
                chosen.add(id(_owner(it)))
        self.in_place = {at: it for at, it in self.restorable.items() if id(_owner(it)) in chosen}
        for path, it in self.in_place.items():
            if _is_plain_object(it) or _has_attributes_too(it):
                self._first_attributes[path] = _members(it)
            if _has_attributes_too(it):
                self._unsaved.update(map(id, filter(_is_unpicklable, _members(it).values())))
        ids = {*map(id, self.in_place.values())}
        # A key may be hashed by any of the others.
        for path, it in sorted(self.in_place.items(), key=lambda it: isinstance(it[1], dict | set)):
            for name, value in self._first_attributes.get(path, {}).items():
                self._rewinds.append(trial.later(partial(_set_attribute, it, name), value, ids))
            if not (isinstance(it, Variable) or _is_plain_object(it)):
                self._rewinds.append(trial.later(partial(_refill, path, it), _contents(it), ids))

    def paths(self) -> dict[int, str]:
        """By id, those of the objects that are restored in place, and of memory that they cover."""
        arrays = [(at, it) for at, it in self.in_place.items() if isinstance(it, np.ndarray)]
        whole = {id(root(it)): at for at, it in arrays if covers_its_memory(it)}
        return whole | {id(it): path for path, it in self.in_place.items()}

    def parts(self) -> dict[int, tuple[Any, str]]:
        """By id, what is restored in place with one of them, as an owner and its attribute."""
        found = [(it, "__dict__") for it in self.in_place.values() if namespace(it)]
        for it in self.in_place.values():
            found += [(it, "bit_generator")] if isinstance(it, np.random.Generator) else []
            found += [(it.bit_generator, "seed_seq")] if _seeds(it) else []
        return {id(getattr(*it)): it for it in found}

    def save(self) -> dict[str, Any]:
        """The entries of a restart point that `restore` takes."""
        beside = {path: self._attributes(path) for path in self._first_attributes}
        contents = {
            path: beside.pop(path) if _is_plain_object(it) else _contents(it)
            for path, it in self.in_place.items()
        }
        seeds = {path: it.state for path in self.in_place if (it := _seeds(self.in_place[path]))}
        arrays = (it for it in self.in_place.items() if isinstance(it[1], np.ndarray))
        locked = [path for path, it in arrays if not it.flags.writeable]
        return {"contents": contents, "attributes": beside, "seeds": seeds, "locked": locked}

    def restore(self, saved: dict[str, Any], but_for: tuple[type, ...] = ()) -> None:
        """Gives the objects what a restart point has saved of them, but for those of some types."""
        # A key may be hashed by the attributes of an object that is restored here.
        paths = filter(self.restorable.__contains__, saved["contents"])
        for path in sorted(paths, key=lambda it: isinstance(self.restorable[it], dict | set)):
            if not isinstance(self.restorable[path], but_for):
                _refill(path, self.restorable[path], saved["contents"][path])
        for path, state in saved.get("seeds", {}).items():
            if seeds := _seeds(self.restorable.get(path)):
                _refill(path, seeds, state)
        for path in saved.get("attributes", {}).keys() & self.restorable.keys():
            _set_attributes(self.restorable[path], *saved["attributes"][path])
        for path in filter(self.restorable.__contains__, saved.get("locked", ())):
            self.restorable[path].setflags(write=False)

    def rewind(self) -> None:
        """Gives the objects what a new driver's have before they are restored. Only a trial may."""
        arrays = [it for it in self.in_place.values() if isinstance(it, np.ndarray)]
        trial.unshare([*map(root, arrays)])
        for it in (*map(root, arrays), *arrays):
            with suppress(ValueError):
                it.setflags(write=True)
        for path, first in self._first_attributes.items():
            added = _members(self.in_place[path]).keys() - first.keys()
            _set_attributes(self.in_place[path], first, [*added])
        for rewind in self._rewinds:
            # The script made these contents itself, so a new driver need not load them.
            with interrupts.IgnoringFailure():
                rewind()
        self.restorable = self.in_place

    def _attributes(self, path: str) -> tuple[dict[str, Any], list[str]]:
        """Those to assign, and those to delete. The set-up makes the job and its grids again."""

        def is_set_up(it: Any) -> bool:
            return (is_ours(it) and not isinstance(it, Field | Value)) or id(it) in self._unsaved

        now, first = _members(self.in_place[path]), self._first_attributes[path]
        saved = {key: it for key, it in now.items() if not (is_set_up(it) and it is first.get(key))}
        return saved, sorted(first.keys() - now.keys())


def covers_its_memory(array: Any) -> bool:
    """Whether an array has every byte of its base, in one run."""
    return is_flat(array) and array.nbytes == root(array).nbytes


def _owner(thing: Any) -> Any:
    return root(thing) if isinstance(thing, np.ndarray) else thing


def _objects(variables: dict[str, Any]) -> Iterator[tuple[str, Any]]:
    """Each by its shortest path. Exports hold these paths."""
    seen, queue = set(), deque(variables.items())
    while queue:
        path, item = queue.popleft()
        if id(item) in seen or isinstance(item, int | float | str):
            continue
        seen.add(id(item))
        yield path, item
        if isinstance(item, dict | list | tuple | deque | Vector):
            items = item.items() if isinstance(item, dict) else zip(itertools.count(), item)
            queue += ((f"{path}[{k!r}]", it) for k, it in items if isinstance(k, int | str | tuple))
        if _is_plain_object(item) or _has_attributes_too(item):
            queue += ((f"{path}.{name}", it) for name, it in attributes(item).items())


def _is_plain_object(item: Any) -> bool:
    """Whether its attributes are all that there is to it, as with most classes of a script."""
    kind = type(item)
    is_open = is_users_class(kind) if slots(kind) else bool(kind.__dictoffset__)
    return is_open and is_plain(kind) and package_of(item) != "stencil"


def _has_attributes_too(item: Any) -> bool:
    """Whether it may have attributes beside its `_contents`, as a subclass of `list` may."""
    is_subclass = isinstance(item, _CONTAINERS + _GENERATORS)
    return is_subclass and bool(type(item).__dictoffset__ or slots(type(item)) or _members(item))


def _members(item: Any) -> dict[str, Any]:
    has_factory = isinstance(item, defaultdict)
    return attributes(item) | ({"default_factory": item.default_factory} if has_factory else {})


def _is_restorable(item: Any) -> bool:
    if type(item) is np.ndarray:
        return item.flags.writeable
    kinds = Variable, np.random.SeedSequence, *_GENERATORS, *_CONTAINERS
    return isinstance(item, kinds) or _is_plain_object(item)


def _is_unpicklable(item: Any) -> bool:
    class Trial(pickle.Pickler):
        def persistent_id(self, it: Any) -> int | None:
            return 0 if isinstance(it, Field | Value) else None

    with interrupts.IgnoringFailure():
        Trial(io.BytesIO()).dump(item)
        return False
    return True


def _contents(item: Any) -> Any:
    """What `_refill` needs to restore anything but a plain object."""
    if isinstance(item, Variable):
        return item._peek()
    if isinstance(item, np.random.Generator):
        return item.bit_generator.state
    if isinstance(item, np.random.SeedSequence):
        return item.state
    if isinstance(item, np.random.RandomState):
        return item.get_state(legacy=False)
    if isinstance(item, random.Random):
        return item.getstate()
    if isinstance(item, np.ndarray | bytearray):
        return item.copy()
    return [*(_base(item).items if isinstance(item, dict) else _base(item).__iter__)(item)]


def _base(container: Any) -> Any:
    """Its class, less the user's own methods, which may convert what they are given."""
    kinds = (it for it in type(container).__mro__ if issubclass(it, _CONTAINERS))
    return next(it for it in kinds if not is_users_class(it))


def _refill(path: str, item: Any, contents: Any) -> None:
    if isinstance(item, Variable):
        item.set(contents)
    elif isinstance(item, np.random.Generator):
        item.bit_generator.state = contents
    elif isinstance(item, np.random.SeedSequence):
        np.random.SeedSequence.__init__(item, **contents)
    elif isinstance(item, np.random.RandomState):
        item.set_state(contents)
    elif isinstance(item, random.Random):
        item.setstate(contents)
    elif isinstance(item, np.ndarray):
        if (item.shape, item.dtype) != (contents.shape, contents.dtype):
            was = f"{contents.dtype} {contents.shape}"
            raise BadInput(f"`state.{path}` was saved as {was}; declare it so, or rename it")
        item[...] = contents
    elif isinstance(item, bytearray):
        item[:] = contents
    elif _is_plain_object(item):
        _set_attributes(item, *contents)
    elif isinstance(item, dict):
        (base := _base(item)).clear(item)
        for key, value in contents:
            base.__setitem__(item, key, value)
    else:
        (base := _base(item)).clear(item)
        (base.update if isinstance(item, set) else base.extend)(item, contents)


def _set_attribute(item: Any, name: str, value: Any) -> None:
    _set_attributes(item, {name: value}, [])


def _set_attributes(item: Any, values: dict[str, Any], deleted: list[str]) -> None:
    fill_instance(item, (*values.items(),))
    for name in deleted:
        with suppress(AttributeError):
            object.__delattr__(item, name)


def _seeds(item: Any) -> np.random.SeedSequence | None:
    """What a generator spawns its children from."""
    found = isinstance(item, np.random.Generator) and item.bit_generator.seed_seq
    return found if isinstance(found, np.random.SeedSequence) else None
