"""The driver's own variables, which restart points save so that a rerun can skip finished steps."""

from __future__ import annotations

import copy
import gc
import hashlib
import io
import itertools
import pickle
import random
import re
import sys
import time
import warnings
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Container, Iterable, Iterator
from contextlib import suppress
from functools import cache, cached_property, partial
from types import FrameType, ModuleType, SimpleNamespace
from typing import Any, NoReturn, cast

import numpy as np

from stencil._capture import interrupts, introspect, scratch
from stencil._capture.introspect import CODE, IMMUTABLE, attributes, is_flat, is_plain, root, slots
from stencil._capture.origin import is_users_class
from stencil._driver import saved_code
from stencil._driver.core import JobCore
from stencil._driver.finding import Finder
from stencil._driver.finding import fingerprint as _fingerprint
from stencil._lints import edits
from stencil._lints.carried import Surroundings
from stencil._shipping import files
from stencil.control import History
from stencil.errors import BadInput
from stencil.fields import Field, TiledField
from stencil.values import Value, Variable, Vector, Withdrawn

# Restart points are this far apart in the workers' time, or take this share of it.
_PERIOD_S = 0.25
_COST_SHARE = 0.02
# Exports hold these pickles, so the protocol must not follow Python's default.
_PICKLE_PROTOCOL = 5
_BASES_BYTES_MAX, _PARTS_MAX = 1 << 20, 1000
"""How much a restart point may grow by the bases of views, among how many of the state's parts."""
_KEYS = (int, str, tuple)
_GENERATORS = (random.Random, np.random.Generator, np.random.RandomState)
_SIMPLE = (type(None), int, float, complex, str, np.number, np.bool_)
_UNTIED = (
    "the state held {} that is not as it was; it now holds the saved items, and a write to one of "
    "the two no longer reaches the other"
)


class State(SimpleNamespace):
    """The variables that a driver's main loop carries from step to step. Give it to `Job.steps`::

        state = stencil.State(time=0.0, peaks=[], rng=np.random.default_rng(1))
        for step in job.steps(100_000, state):
            state.time += dt

    A driver that is run again, or resumed from an export, then begins at the newest saved step with
    these variables as they were there.

    It may hold anything that can be pickled, and also fields, values and variables. A `Variable`,
    list, dict, set, deque, array, random generator or plain object that is given here is restored
    in place, so other names for it stay valid; and so is whatever it holds that has another name.
    Such an object, like a model's, may also refer to
    the job, its grids and its libraries. The generators of `random` and NumPy are saved unasked.
    """

    def __delattr__(self, name: str) -> NoReturn:
        raise BadInput(f"`{name}` cannot be deleted from the state; set it to None")


def _is_plain_object(item: Any) -> bool:
    """Whether its attributes are all that there is to it, as with most classes of a script."""
    kind = type(item)
    has_only_a_dict = hasattr(item, "__dict__") and is_plain(kind) and not slots(kind)
    return has_only_a_dict and str(kind.__module__).partition(".")[0] != "stencil"


def _is_fixture(item: Any) -> bool:
    """Whether it is a part of the job that the script's set-up makes again, such as a grid."""
    is_ours = str(type(item).__module__).partition(".")[0] == "stencil"
    return is_ours and not isinstance(item, Field | Value | Vector | History | State)


def _contents(holder: Any) -> Any:
    """What `_refill` needs to restore `holder` in place, or NotImplemented if it cannot be."""
    if isinstance(holder, Variable):
        return holder._peek()
    if isinstance(holder, np.random.Generator):
        return holder.bit_generator.state
    if isinstance(holder, np.random.SeedSequence):
        return holder.state
    if isinstance(holder, np.random.RandomState):
        return holder.get_state(legacy=False)
    if isinstance(holder, random.Random):
        return holder.getstate()
    if type(holder) is np.ndarray and holder.flags.writeable:
        return holder.view()
    if _is_plain_object(holder):
        return dict(vars(holder))
    if isinstance(holder, dict):
        return [*holder.items()]
    return [*holder] if isinstance(holder, list | set | deque) else NotImplemented


def _refill(name: str, holder: Any, contents: Any) -> None:
    if isinstance(holder, Variable):
        holder.set(contents)
    elif isinstance(holder, np.random.Generator):
        holder.bit_generator.state = contents
    elif isinstance(holder, np.random.SeedSequence):
        np.random.SeedSequence.__init__(holder, **contents)
    elif isinstance(holder, np.random.RandomState):
        holder.set_state(contents)
    elif isinstance(holder, random.Random):
        holder.setstate(contents)
    elif isinstance(holder, np.ndarray):
        if (holder.shape, holder.dtype) != (contents.shape, contents.dtype):
            was = f"{contents.dtype} {contents.shape}"
            raise BadInput(f"`state.{name}` was saved as {was}; declare it so, or rename it")
        holder[...] = contents
    elif _is_plain_object(holder):
        _set_attributes(holder, *contents)
    elif isinstance(holder, dict):
        holder.clear()
        for key, item in contents:
            holder[key] = item
    else:
        holder.clear()
        (holder.update if isinstance(holder, set) else holder.extend)(contents)


def _set_attributes(holder: Any, values: dict[str, Any], deleted: list[str]) -> None:
    for name, value in values.items():
        if name in slots(type(holder)):
            object.__setattr__(holder, name, value)
        else:
            vars(holder)[name] = value
    for name in deleted:
        with suppress(AttributeError):
            object.__delattr__(holder, name)


def _has_attributes_too(holder: Any) -> bool:
    """Whether it may have attributes beside its `_contents`, as a subclass of `list` may."""
    kind = type(holder)
    is_subclass = isinstance(holder, (list, dict, set, deque, *_GENERATORS))
    return is_subclass and bool(kind.__dictoffset__ or slots(kind))


def _seeds(holder: Any) -> np.random.SeedSequence | None:
    """What a generator spawns its children from."""
    found = isinstance(holder, np.random.Generator) and holder.bit_generator.seed_seq
    return found if isinstance(found, np.random.SeedSequence) else None


def _digest(item: Any, declared: Container[int] | None = None) -> bytes | None:
    """That of its pickle, if it has one. What belongs to the job is left out.

    If the ids of `declared` objects are given, so are those and scratch, and code counts by name.
    """

    def reference(it: Any) -> Any:
        if declared is not None and (id(it) in declared or scratch.is_declared(it)):
            return 0
        if declared is not None and isinstance(it, CODE):
            return it.__name__
        return 0 if isinstance(it, Field | Value) else None

    data = io.BytesIO()
    try:
        _Pickler(data, reference).dump(item)
    except Exception as error:
        interrupts.pass_on(error)
        return None
    return hashlib.sha256(data.getbuffer()).digest()


def _parts(path: str, item: Any) -> Iterator[tuple[str, Any]]:
    """What a container or a plain object holds, by path."""
    if isinstance(item, dict):
        yield from ((f"{path}[{k!r}]", it) for k, it in item.items() if isinstance(k, _KEYS))
    elif isinstance(item, list | tuple | deque):
        yield from ((f"{path}[{index}]", it) for index, it in enumerate(item))
    if _is_plain_object(item) or _has_attributes_too(item):
        yield from ((f"{path}.{name}", it) for name, it in attributes(item).items())


def _all_parts(path: str, item: Any) -> Iterator[tuple[str, Any]]:
    """Like `_parts`, with those to which no path leads."""
    yield from _parts(path, item)
    if isinstance(item, dict | set | frozenset):
        inner = (*item, *item.values()) if isinstance(item, dict) else item
        yield from ((f"{path}[...]", it) for it in inner)


def _is_locked(array: Any) -> bool:
    """Whether its memory is read-only, and the script could unlock it."""
    flags = root(array).flags
    return bool(flags.owndata and not flags.writeable and array is not np.ma.masked)


def _trimmings(path: str, item: Any) -> Iterator[tuple[str, Any]]:
    """What the results of arithmetic may share with a masked array or with xarray's data.

    A read-only array that may be unlocked is restored in the same way, so it counts as its own.
    """
    xarray = sys.modules.get("xarray")
    if issubclass(type(item), np.ma.MaskedArray):
        yield from ((f"{path}.{name}", vars(item).get(name)) for name in ("_fill_value", "_mask"))
    elif type(item) is np.ndarray:
        if _is_locked(item):
            yield path, item
    elif xarray and issubclass(type(item), (xarray.DataArray, xarray.Dataset)):
        coords = item.coords.variables
        is_set = isinstance(item, xarray.Dataset)
        holders = {**item.variables, None: item} if is_set else {**coords, None: item.variable}
        for name, it in holders.items():
            if name in coords:
                yield f"{path}[{name!r}].data", it._data
            for key, value in (it._attrs or {}).items():
                yield f"{path}[{name!r}].attrs[{key!r}]", value


def _part_of(at: str, holder: Any, path: str) -> Any:
    """The one of its `_trimmings` that has this path, or None."""
    return dict(_trimmings(at, holder)).get(path)


def _restorable(
    variables: Iterable[tuple[str, Any]], avoided: Iterable[Any] = ()
) -> dict[str, Any]:
    """Everything in some named variables that can be restored in place, by its shortest path."""
    found = _objects(variables, avoided)
    return {path: it for path, it in found if _contents(it) is not NotImplemented}


def _objects(
    variables: Iterable[tuple[str, Any]],
    avoided: Iterable[Any] = (),
    parts: Callable[[str, Any], Iterator[tuple[str, Any]]] = _parts,
) -> Iterator[tuple[str, Any]]:
    seen, queue = set(map(id, avoided)), deque(variables)
    while queue:
        path, item = queue.popleft()
        if id(item) not in seen and not isinstance(item, int | float | str):
            seen.add(id(item))
            yield path, item
            queue.extend(parts(path, item))


def _in_caches(objects: Iterable[Any]) -> set[int]:
    """The ids of what the cached functions among `objects` hold, and of the owners of its memory.

    Such an object may have a twin there that neither its other names nor its contents rule out.
    """
    functions = [it for it in objects if type(it) is introspect.CACHED_FUNCTION]
    held = [("", it) for it in gc.get_referents(*functions)]
    found = (it for _, it in _objects(held, (), _all_parts))
    return {id(root(it) if isinstance(it, np.ndarray) else it) for it in found}


def _is_replaced(item: Any) -> bool:
    """Whether it can change, but is restored only as a new object, as a masked array is."""
    is_ours = str(type(item).__module__).partition(".")[0] in ("stencil", "numba")
    is_fixed = isinstance(item, (*_SIMPLE, *CODE, *IMMUTABLE, tuple, bytes, frozenset))
    return not (is_ours or is_fixed) and _contents(item) is NotImplemented


def _can_change(item: Any) -> bool:
    """Whether it is known to. Most objects of libraries, such as paths and dates, cannot."""
    is_known = issubclass(type(item), bytearray | Iterator) or is_users_class(type(item))
    return _contents(item) is not NotImplemented or (is_known and _is_replaced(item))


def _may_change(item: Any) -> bool:
    """Like `_can_change`, with the objects of libraries that are not hashed by their values."""
    is_index = issubclass(type(item), getattr(sys.modules.get("pandas"), "Index", ()))
    is_fixed = is_index or str(type(item).__module__).partition(".")[0] in ("jax", "jaxlib")
    has_no_value = cast(Any, type(item)).__hash__ in (None, object.__hash__)
    return _can_change(item) or (has_no_value and not is_fixed and _is_replaced(item))


def _inner_parts(path: str, item: Any) -> Iterator[tuple[str, Any]]:
    """Like `_all_parts`, with those of objects that have slots or pickle themselves."""
    yield from _all_parts(path, item)
    if str(type(item).__module__).partition(".")[0] in ("xarray", "pandas"):
        # Their other parts are their own affair, but for the arrays.
        yield from _trimmings(path, item)
    elif isinstance(item, partial):
        yield from ((f"{path}.{it}", getattr(item, it)) for it in ("args", "keywords"))
    elif _is_replaced(item) and _may_change(item) and not isinstance(item, np.ndarray):
        yield from ((f"{path}.{name}", it) for name, it in attributes(item).items())


def _pathless(variables: list[tuple[str, Any]]) -> dict[str, Any]:
    """What lies in sets and under other keys, with all that it holds, by paths made of digests."""

    def parts(path: str, item: Any) -> Iterator[tuple[str, Any]]:
        if isinstance(item, dict | set | frozenset):
            entries = defaultdict(list)
            for key in item:
                value = item[key] if isinstance(item, dict) else None
                is_simple = isinstance(key, _SIMPLE) and isinstance(value, _SIMPLE)
                if not (is_simple or (isinstance(item, dict) and isinstance(key, _KEYS))):
                    entries[_digest(key)].append((key, value))
            for digest, equal in entries.items():
                # Equal members come in another order in each run.
                if digest and len(equal) == 1:
                    yield from _parts(f"{path}[{digest.hex()}]", equal[0])

    def both(path: str, item: Any) -> Iterator[tuple[str, Any]]:
        return itertools.chain(_parts(path, item), parts(path, item))

    first = [it for holder in _objects(variables) for it in parts(*holder)]
    return {path: it for path, it in _objects(first, (), both) if _may_change(it)}


def _shares_memory(arrays: Iterable[Any]) -> set[int]:
    """The ids of those of `arrays` that share memory with another of them."""
    views = defaultdict(list)
    for array in arrays:
        views[id(root(array))].append(array)
    shared = set()
    for group in views.values():
        spans = sorted((*np.lib.array_utils.byte_bounds(it), id(it)) for it in group if it.size)
        end, last = 0, 0
        for low, high, each in spans:
            if low < end:
                shared |= {last, each}
            end, last = max((end, last), (high, each))
    return shared


def _is_position(part: str) -> bool:
    """Whether this last part of a path is an index, or a key that is no string."""
    return part[0] == "[" and part[-2] not in "'\""


class _Places:
    """Every place in which some variables hold each object that can change, but for scratch.

    A view holds its base.
    """

    def __init__(self, around: Surroundings, declared: list[Any]) -> None:
        self._around, self._declared = around, declared
        self._places: dict[int, set[tuple[int, str]]] = defaultdict(set)
        """By the object's id, that of its holder or else 0, and the last part of its path."""
        self._objects: dict[int, Any] = {}
        paths, avoided = {0: ""}, set(map(id, declared))
        waiting = deque((0, name, item) for name, item in around.all_named())
        self._variables = {name for _, name, _ in waiting}
        while waiting:
            holder, part, item = waiting.popleft()
            if (
                (key := id(item)) in avoided
                or isinstance(item, _SIMPLE)
                or scratch.is_declared(item)
            ):
                continue
            self._places[key].add((holder, part))
            if key in paths:
                continue
            paths[key], self._objects[key] = paths[holder] + part, item
            waiting.extend((key, *it) for it in _parts("", item))
            if isinstance(item, np.ndarray) and root(item) is not item:
                waiting.append((key, ".base", root(item)))
        self._kinds = {key: self._kind(it) for key, it in self._objects.items()}
        self._counts = Counter(self._kinds.values())
        self._named = self._objects
        self._objects = {
            key: it
            for key, it in self._objects.items()
            if isinstance(it, tuple | np.ndarray) or _contents(it) is not NotImplemented
        }
        self.aliases = {
            frozenset(paths[holder] + part for holder, part in self._places[key])
            for key, it in self._objects.items()
            if len(self._places[key]) > 1 and not isinstance(it, tuple)
        }
        """The paths of each object that has several."""

    @staticmethod
    def _kind(item: Any) -> Any:
        return (item.shape, item.dtype) if isinstance(item, np.ndarray) else type(item)

    @cached_property
    def _unnamed(self) -> tuple[set[int], Finder]:
        """The ids of what is held where no path leads, as by a class; and a finder of all."""
        held, found = set(), dict(self._named)
        reached = self._around.explore(self._declared).objects.values()
        waiting = [
            *found.values(),
            *(it for it in reached if callable(it) or type(it) is ModuleType),
        ]
        avoided = set(map(id, self._declared))
        while waiting:
            with interrupts.IgnoringFailure():
                for it in self._unnamed_parts(waiting.pop()):
                    if not (
                        id(it) in avoided or isinstance(it, _SIMPLE) or scratch.is_declared(it)
                    ):
                        held.add(id(it))
                        if id(it) not in found:
                            waiting.append(found.setdefault(id(it), it))
        return held, Finder(found, self._declared)

    def _unnamed_parts(self, item: Any) -> Iterator[Any]:
        named = {id(it) for _, it in _parts("", item)} if id(item) in self._named else ()
        yield from (it for _, it in _inner_parts("", item) if id(it) not in named)
        if id(item) not in self._named and isinstance(item, np.ndarray):
            yield root(item)
        yield from self._around.held_by_code(item, self._variables)

    def may_shift(self, item: Any) -> bool:
        """Whether its path could lead to an equal object, while something unnamed holds this."""
        held, finder = self._unnamed
        waiting, seen = [id(item)], {0, id(item)}
        while waiting:
            if (key := waiting.pop()) in held and not finder.is_alone(self._named.get(key)):
                return finder.has_equal(item)
            holders = {holder for holder, _ in self._places.get(key, ())} - seen
            seen |= holders
            waiting += holders
        return False

    def has_stayed(self, item: Any, first: _Places) -> bool:
        return id(item) in self._places and self._places[id(item)] == first._places.get(id(item))

    def has_sure_path(self, item: Any, first: _Places) -> bool:
        """Whether a new driver, whose places are like `first`, will find `item` by its path.

        A position proves nothing, since the order may come from a set or a folder. Nor does one
        name of several, if there is a like object to which the others could belong.
        """
        waiting, seen = [id(item)], {0, id(item)}
        while waiting:
            places = self._places.get(key := waiting.pop())
            if not places or places != first._places.get(key):
                return False
            if len(places) > 1 and self._counts[self._kinds[key]] > 1:
                return False
            for holder, part in places:
                if _is_position(part):
                    return False
                if holder not in seen:
                    seen.add(holder)
                    waiting.append(holder)
        return not self.may_shift(item)


class _Base:
    """Pickles as an array that is like `array`, and owns its memory."""

    def __init__(self, array: Any) -> None:
        self._array = array

    def __reduce__(self) -> tuple[Any, ...]:
        made = np.copy, (self._array.copy("K"),)
        return made if self._array.flags.writeable else (*made, *_READ_ONLY)


_READ_ONLY = False, None, None, np.ndarray.setflags
_REDUCE_MASKED: Any = np.ma.MaskedArray.__reduce__


def _views(variables: Iterable[tuple[str, Any]], by_name: set[int]) -> dict[int, tuple[Any, ...]]:
    """By id, how to restore the views in a state as views, each of a copy of its base.

    A kernel gets a view with its base and strides, so its fingerprint tells that from a plain copy.
    Those with an id in `by_name` are not pickled, so they do not pay for their bases.
    """
    bases: dict[int, _Base] = {}
    found, room = {}, _BASES_BYTES_MAX
    for _, item in itertools.islice(_objects(variables), _PARTS_MAX):
        if type(item) is not np.ndarray or not item.size or id(item) in by_name:
            continue
        base = root(item)
        if type(base) is not np.ndarray or not is_flat(base) or base.dtype.kind not in "biufc":
            continue
        if not base.flags.writeable and item.flags.writeable:
            continue
        is_whole = is_flat(item) and base.nbytes == item.nbytes
        extra = 0 if id(base) in bases else max(base.nbytes - item.nbytes, 0)
        if not is_whole and extra <= room:
            room -= extra
            offset = item.ctypes.data - base.ctypes.data
            owner = bases.setdefault(id(base), _Base(base))
            made = np.ndarray, (item.shape, item.dtype, owner, offset, item.strides)
            found[id(item)] = made if item.flags.writeable else (*made, *_READ_ONLY)
    return found


class _Reduced:
    """Pickles as what a `__reduce__` has returned."""

    def __init__(self, made: Any) -> None:
        self._made = made

    def __reduce__(self) -> Any:
        return self._made


class _Path(str):
    """Is restored as the script's object at this path, or as None."""


class _Trimming(str):
    """Like `_Path`, for one of `_trimmings`."""


class _Other(str):
    """Like `_Path`, for an object that cannot be restored in place."""


class _Part(tuple[Any, ...]):
    """Is restored as a `_part_of` data. It has its own path, the data's, and any mark of that."""


class _Marked(tuple[Any, ...]):
    """Is restored as the script's only object with this mark, or as None."""


def _layout(base: Any) -> tuple[Any, ...]:
    return base.shape, base.dtype, base.strides


def _tied(own: Any, layout: Any, place: tuple[Any, ...], saved: Any) -> Any:
    """The view that `saved` was, of this driver's array `own`, if that has the same items there.

    Otherwise the script has been edited or differs from run to run, and what was saved stands.
    Exports hold this function's name.
    """
    dtype, offset, strides, is_writable = place
    is_alike = type(own) is np.ndarray and _layout(root(own)) == layout
    if is_alike and (root(own).flags.writeable or not is_writable):
        if dtype.hasobject:
            first = root(own).ravel("K")[offset // dtype.itemsize :]
            view = np.lib.stride_tricks.as_strided(first, saved.shape, strides)
        else:
            view = np.ndarray(saved.shape, dtype, root(own), offset, strides)
        if not is_writable:
            view.setflags(write=False)
        if _fingerprint(view) == _fingerprint(saved.astype(dtype)):
            return view
    print(_UNTIED.format(f"a view {saved.shape} of an array"), file=sys.stderr)
    return saved


def _same(own: Any, saved: Any) -> Any:
    """Like `_tied`, for all of `own`. Exports hold this function's name."""
    if type(own) is np.ndarray and _fingerprint(own) == _fingerprint(saved):
        return own
    print(_UNTIED.format(f"an array {saved.shape}"), file=sys.stderr)
    return saved


def _set_masked(array: Any, saved: tuple[Any, dict[str, Any]]) -> None:
    """NumPy would copy the fill value and the mask. Exports hold this function's name."""
    array.__setstate__(saved[0])
    vars(array).update(saved[1])


def _set_without_fill(array: Any, state: Any) -> None:
    """NumPy would choose a fill value here. Exports hold this function's name."""
    array.__setstate__(state)
    array._fill_value = None


def _global_generators() -> bytes:
    return pickle.dumps((random.getstate(), np.random.get_state(legacy=False)), _PICKLE_PROTOCOL)


class _Obstacle(Exception):
    """Says why a driver could not skip to here, and the fix."""


class _SharedMemory(_Obstacle):
    def __str__(self) -> str:
        return (
            "the loop puts views of one array in its stencil.State, which would be restored as "
            "separate arrays; make the views before the loop, or keep a copy or an index instead"
        )


class _Apart(_Obstacle):
    def __str__(self) -> str:
        return (
            f"the stencil.State holds {self.args[0]} that shares its memory with something else "
            "of the script's, and would be restored apart from that; keep an index instead, or "
            "a `copy.deepcopy`"
        )


class _Codec:
    """Turns a state into bytes and scalars, and back."""

    def __init__(self, job: JobCore, state: State, around: Surroundings) -> None:
        self._job, self._state = job, state
        self._restorable = _restorable(vars(state).items())
        self.holders = {name: it for name, it in self._restorable.items() if name in vars(state)}
        """The objects that are restored in place, by their paths as the loop began: those that were
        declared, and those within them that something else refers to or shares memory with."""
        self._replaced = {at: it for at, it in _objects(vars(state).items()) if _is_replaced(it)}
        self._shared = self._replaced
        """Those that cannot be, although they have another name. While that is in use, no restart
        point finds one changed, so a new driver can keep its own."""
        if self._shared or len(self._restorable) > len(self.holders):
            shared = around.reachable([state, *self.holders.values()])
            self._shared = {path: it for path, it in self._shared.items() if id(it) in shared}
            arrays = [it for it in self._restorable.values() if isinstance(it, np.ndarray)]
            others = [it for it in self._replaced.values() if isinstance(it, np.ndarray)]
            shared |= {id(it) for it in arrays if id(root(it)) in shared}
            shared |= _shares_memory(arrays + others)
            self.holders |= {path: it for path, it in self._restorable.items() if id(it) in shared}
        inputs = self._named() + around.inputs()
        self._inputs = edits.describe(around.globals_of_state() + inputs)
        self._code = saved_code.ScriptsCode(inputs)
        self._names = {id(holder): name for name, holder in self.holders.items()}
        self._find_outside = partial(self._objects_outside, around)
        self._outside = self._find_outside()
        """The script's other objects, by path. They are as they were, so the path is saved."""
        self._outside_paths = {id(item): path for path, item in self._outside.items()}
        self._around = around
        self._first_places = self._find_places()
        self._arrays = self._find_arrays(self._outside)
        self._bases: dict[int, list[str]] = {}
        """Their paths, by the ids of the arrays that own their memory."""
        for path, item in self._arrays.items():
            if is_flat(base := root(item)):
                self._bases.setdefault(id(base), []).append(path)
        self._other_names = self._find_other_names()
        self._trimmings = self._find_trimmings()
        self._trimmed: dict[int, list[str]] = {}
        """Like `_bases`, for those."""
        for path, item in self._trimmings.items():
            self._trimmed.setdefault(id(root(item)), []).append(path)
        self._data = self._find_data()
        self._parts_of_data: dict[int, list[tuple[str, str]]] = defaultdict(list)
        """By id, the paths of that data's attributes, each after its holder's."""
        for at, holder in self._data.items():
            for path, item in _trimmings(at, holder):
                self._parts_of_data[id(item)].append((at, path))
        self._fingerprints: dict[str, bytes] = {}
        declared = self._state, *self._restorable.values()
        self._finder = Finder(self._explore().objects, declared)
        self._others = {
            path: it
            for path, it in _objects(around.all_named(), declared)
            if _is_replaced(it) and _may_change(it)
        }
        """The script's objects that cannot be restored in place, by path."""
        self._other_paths = {id(item): path for path, item in self._others.items()}
        self._subclassed = [name for name, it in self.holders.items() if _has_attributes_too(it)]
        plain = [name for name, holder in self.holders.items() if _is_plain_object(holder)]
        self._first_attributes = {
            it: attributes(self.holders[it]) for it in plain + self._subclassed
        }
        beside = (it for name in self._subclassed for it in self._first_attributes[name].values())
        self._unsaved = {id(it) for it in beside if _digest(it) is None}
        """What a container's class has given it, and cannot be pickled, such as a lock."""
        self._loose = around.loose_variables()
        self._generators = _global_generators()

    def _named(self) -> list[tuple[str, Any]]:
        return [(f"state.{name}", it) for name, it in vars(self._state).items()]

    def _held(self) -> list[tuple[str, Any]]:
        return self._named() + [(f"state.{name}", it) for name, it in self.holders.items()]

    def _explore(self) -> Any:
        return self._around.explore((*self.holders.values(), *self._shared.values()))

    def _find_borrowed(self, reached: Callable[[], Any]) -> dict[int, str]:
        """By id, the paths in the state of what may change, and the script also reaches."""
        found = {}

        def parts(path: str, item: Any) -> Iterator[tuple[str, Any]]:
            is_other = id(item) not in self._names and not isinstance(item, np.ndarray)
            if is_other and _may_change(item) and id(item) in reached().objects:
                if not (scratch.is_declared(item) or isinstance(item, Variable)):
                    found[id(item)] = path
            else:
                yield from _inner_parts(path, item)

        deque(_objects(self._held(), self._shared.values(), parts), 0)
        return found

    def _place_of(self, item: Any, places: _Places) -> _Other | _Part | _Marked | None:
        """Where a new driver will find its own object for one of `_find_borrowed`."""
        if id(item) in self._other_paths and places.has_sure_path(item, self._first_places):
            return _Other(self._other_paths[id(item)])
        for at, path in self._parts_of_data.get(id(item), ()):
            holder, first = self._data[at], self._first_places
            if _part_of(at, holder, path) is item and places.has_stayed(holder, first):
                mark = None if places.has_sure_path(holder, first) else self._finder.mark(holder)
                if mark or places.has_sure_path(holder, first):
                    return _Part((path, at, mark))
        # An edit can exchange its contents with another's. But a loop that picks one of several
        # functions must keep its points.
        mark = self._finder.mark(item) if callable(item) or self._finder.is_alone(item) else None
        return _Marked(mark) if mark else None

    def _find_arrays(self, outside: dict[str, Any]) -> dict[str, Any]:
        """The arrays in `outside`, and those that only the script's functions name."""
        avoided = self._state, *self._restorable.values(), *outside.values()
        found = _restorable(self._around.all_named(), avoided) | outside
        return {path: it for path, it in found.items() if type(it) is np.ndarray}

    def _find_other_names(self) -> dict[str, str]:
        """The paths of the holders that lie at a position, by the script's own names for them."""

        def parts(path: str, item: Any) -> Iterator[tuple[str, Any]]:
            return ((path + part, it) for part, it in _parts("", item) if not _is_position(part))

        listed = {key: path for key, path in self._names.items() if re.search(r"\[[^'\"]", path)}
        if not listed:
            return {}
        named = self._around.all_named()
        holders = _objects(named, (self._state, *self._restorable.values()), parts)
        found = itertools.chain(named, *(parts(*it) for it in holders))
        return {name: listed[id(it)] for name, it in found if id(it) in listed}

    def _check_order(self, saved: dict[str, Any]) -> None:
        """Refuses to give the items of a declared list each other's contents."""
        then, now = saved.get("other names", {}), self._other_names
        moved = [name for name in then if now.get(name, then[name]) != then[name]]
        if not moved:
            return
        paths, name = {then[it] for it in moved}, moved[0]
        change = f"`{name}` is `state.{now[name]}`, and was `state.{then[name]}`"
        if paths != {now[it] for it in moved}:
            # An edit may have given the name to another item.
            print(f"{change}; the saved items keep their positions", file=sys.stderr)
        elif saved["step"] or len({_digest(saved["contents"][it]) for it in paths}) > 1:
            raise BadInput(
                f"{change} when the state was saved, so items would get each other's contents; "
                "declare them in that order, and not in that of a set"
            )

    def _find_trimmings(self) -> dict[str, Any]:
        """Those of data whose path is sure. They are often equal, so their items prove nothing."""

        def parts(path: str, item: Any) -> Iterator[tuple[str, Any]]:
            return (it for it in _parts(path, item) if not scratch.is_declared(it[1]))

        declared = self._state, *self._restorable.values()
        memory = {id(root(it)) for it in declared if isinstance(it, np.ndarray)}
        return {
            path: it
            for holder in _objects(self._around.all_named(), declared, parts)
            if not scratch.is_declared(holder[1])
            for path, it in _trimmings(*holder)
            if type(it) is np.ndarray and id(root(it)) not in memory
            if self._first_places.has_sure_path(holder[1], self._first_places)
        }

    def _find_data(self) -> dict[str, Any]:
        """The script's data of xarray, by path, but for what is declared."""
        if not (xarray := sys.modules.get("xarray")):
            return {}
        declared = self._state, *self._restorable.values(), *self._shared.values()
        found = _objects(self._around.all_named(), declared)
        return {at: it for at, it in found if type(it) in (xarray.DataArray, xarray.Dataset)}

    def _tie_to_trimming(
        self,
        item: Any,
        now: Callable[[], dict[str, Any]],
        reached: Callable[[], Any],
        cached: Callable[[], set[int]],
        views: dict[int, Any],
    ) -> Any:
        """How to restore `item` in the memory of one of the script's `_trimmings`, or None."""
        if type(item) is not np.ndarray or not item.size:
            return None
        base = root(item)
        paths = [
            it for it in self._trimmed.get(id(base), ()) if now().get(it) is self._trimmings[it]
        ]
        owners: list[tuple[Any, Any]] = [(_Trimming(it), self._trimmings[it]) for it in paths]
        is_unnamed = not paths and _is_locked(base) and id(base) in reached().objects
        if is_unnamed and type(base) is np.ndarray and (mark := self._finder.mark(base)):
            owners.append((_Marked(mark), base))
        if not owners or (item.flags.writeable and not base.flags.writeable):
            return None
        if _is_locked(base) and id(base) in cached():
            return None
        saved = _Reduced(views.get(id(item)) or item.__reduce_ex__(_PICKLE_PROTOCOL))
        if own := next((own for own, it in owners if it is item), None):
            return _same, (own, saved)
        if not base.flags.forc or (base.dtype.hasobject and base.dtype != object):
            return None
        place = item.dtype, item.ctypes.data - base.ctypes.data, item.strides, item.flags.writeable
        return _tied, (owners[0][0], _layout(base), place, saved)

    def _paths_of(self, shape: Any, fingerprint: bytes) -> list[str]:
        """Those of the script's arrays that have these contents."""
        return [
            path
            for path, it in self._arrays.items()
            if it.shape == shape and not (it.dtype.hasobject or scratch.is_declared(it))
            if self._fingerprint(path) == fingerprint
        ]

    def _fingerprint(self, path: str) -> bytes:
        if path not in self._fingerprints:
            self._fingerprints[path] = _fingerprint(self._arrays[path])
        return self._fingerprints[path]

    def _mark(self, path: str, places: _Places) -> tuple[Any, ...]:
        """The shape and fingerprint of an array, if its path is not sure but they are."""
        if (item := self._arrays.get(path)) is None:
            return ()
        base, first = root(item), self._first_places
        if places.has_sure_path(base, first) or not places.has_stayed(base, first):
            return ()
        mark = item.shape, self._fingerprint(path)
        return mark if self._paths_of(*mark) == [path] and not places.may_shift(base) else ()

    def _find_marked(self, path: str, shape: Any, fingerprint: bytes) -> Any:
        paths = self._paths_of(shape, fingerprint)
        if len(paths) != 1:
            doubt = "which its items no longer tell from others; it gets what is there now"
            print(f"the state held `{path}`, or a view of it, {doubt}", file=sys.stderr)
        return self._arrays.get(paths[0] if len(paths) == 1 else path)

    def _find_places(self) -> _Places:
        return _Places(self._around, [self._state, *self._restorable.values()])

    def _objects_outside(self, around: Surroundings) -> dict[str, Any]:
        near = _restorable(around.inputs(), avoided=self._restorable.values())
        avoided = *self._restorable.values(), *near.values()
        return _restorable(around.globals_of_state(), avoided) | near

    def _saved_contents(self, name: str) -> Any:
        holder = self.holders[name]
        return self._saved_attributes(name) if _is_plain_object(holder) else _contents(holder)

    def _saved_attributes(self, name: str) -> tuple[dict[str, Any], list[str]]:
        now, first = attributes(self.holders[name]), self._first_attributes[name]
        fixed = {key for key, it in now.items() if _is_fixture(it) or id(it) in self._unsaved}
        saved = {key: it for key, it in now.items() if key not in fixed or it is not first.get(key)}
        return saved, sorted(first.keys() - now.keys())

    def _saved_loose(self) -> dict[str, tuple[Any, ...]]:
        """Each that has been assigned, with its value if that is simple."""
        space, first = self._loose
        changed = {name: space.get(name) for name in first if space.get(name) is not first[name]}
        return {
            name: (it,)
            if type(it).__module__ in ("builtins", "numpy") and isinstance(it, _SIMPLE)
            else ()
            for name, it in changed.items()
        }

    def _ties(
        self, views: dict[int, tuple[Any, ...]], outside_now: Callable[[], dict[str, Any]]
    ) -> dict[int, tuple[Any, ...]]:
        """Like `views`, for those in the state that must stay views of the script's own arrays."""
        found: dict[int, tuple[Any, ...]] = {}
        if not self._bases:
            return found
        arrays_now = cache(lambda: self._find_arrays(outside_now()))
        # A large set must not use up the limit for what has a path.
        walks = (_objects(self._named(), (), parts) for parts in (_parts, _all_parts))
        for _, item in (it for walk in walks for it in itertools.islice(walk, _PARTS_MAX)):
            if type(item) is not np.ndarray or not item.size or item.dtype.hasobject:
                continue
            base = root(item)
            paths = () if base is item else self._bases.get(id(base), ())
            if path := next((it for it in paths if arrays_now().get(it) is self._arrays[it]), ""):
                offset = item.ctypes.data - base.ctypes.data
                place = item.dtype, offset, item.strides, item.flags.writeable
                saved = _Reduced(views.get(id(item)) or item.__reduce_ex__(_PICKLE_PROTOCOL))
                found[id(item)] = _tied, (_Path(path), _layout(base), place, saved)
        return found

    def _check_paths(self, found_by_path: dict[str, Any], places: _Places) -> None:
        if moved := places.aliases ^ self._first_places.aliases:
            # Comparing the variables one by one misses this, if the objects are equal.
            names = ", ".join(f"`{it}`" for it in sorted(set[str]().union(*moved))[:4])
            raise _Obstacle(
                f"the loop changes which of {names} are one object; keep what changes in its "
                "stencil.State"
            )
        for path, item in found_by_path.items():
            if not places.has_sure_path(item, self._first_places):
                raise _Obstacle(
                    f"the loop puts `{path}`, or a view of it, in its stencil.State, and a new "
                    "driver might not have that object there; keep a copy or a key instead, or "
                    "hold it under one name only, and neither in a list nor as scratch"
                )

    def _check_copies(
        self, pickled: list[Any], by_path: Iterable[Any], explored: Callable[[], Any]
    ) -> None:
        """Nothing that comes back as a copy may be something that the script can also reach.

        `pickled` has such arrays, and the indexes of pandas, which share theirs but never change.
        """
        indexes = (it for it in pickled if not isinstance(it, np.ndarray))
        labels = [np.asarray(a) for it in indexes for a in (it.codes if it.nlevels > 1 else [it])]
        fixed = {id(root(it)) for it in labels}
        copies = {
            id(introspect.memory_of(it)): f"an array {it.shape}"
            for it in pickled
            if isinstance(it, np.ndarray) and it.size and id(root(it)) not in fixed
            if it.flags.writeable or root(it).flags.writeable or _is_locked(it)
        }
        for path, it in _objects(self._held(), (*by_path, *self._shared.values()), _all_parts):
            is_other = id(it) not in self._names and not isinstance(it, np.ndarray)
            if is_other and _can_change(it):
                copies[id(it)] = f"`{path}`"
        if not copies:
            return
        kept = *self.holders.values(), *self._shared.values()
        reached = {id(introspect.memory_of(it)) for it in kept if isinstance(it, np.ndarray)}
        reached |= explored().objects.keys()
        if shared := [what for key, what in copies.items() if key in reached]:
            raise _Apart(shared[0])

    def encode_first(self) -> tuple[bytes, list[Any]]:
        """The state as the loop begins, where a new driver can keep whatever is unchanged."""
        try:
            return self.encode(0)
        except _Obstacle:
            return self._encode(0, self._replaced | _pathless(self._named()))[0]

    def encode(self, step: int) -> tuple[bytes, list[Any]]:
        """Raises `_Obstacle` if the state might come back with other ties between objects."""
        encoded, check = self._encode(step, self._shared)
        check()
        return encoded

    def _encode(
        self, step: int, kept: dict[str, Any]
    ) -> tuple[tuple[bytes, list[Any]], Callable[[], None]]:
        """A new driver will have its own objects for those of `kept` that are equal."""
        kept_paths = {id(item): path for path, item in kept.items()}
        index = getattr(sys.modules.get("pandas"), "Index", ())
        pickled: list[Any] = []
        by_path: list[Any] = []
        found_by_path: dict[str, Any] = {}
        scalars: list[Any] = []
        arrays: dict[int, Any] = {}
        twins: dict[str, Any] = {}
        outside_now, trimmings_now = cache(self._find_outside), cache(self._find_trimmings)
        places = cache(self._find_places)
        mark = cache(lambda path: self._mark(path, places()))
        views = _views(self._named(), self._names.keys() | self._outside_paths.keys())
        reached = cache(self._explore)
        cached = cache(lambda: _in_caches(reached().objects.values()))
        tie = partial(
            self._tie_to_trimming,
            now=trimmings_now,
            reached=reached,
            cached=cached,
            views={**views},
        )
        borrowed = self._find_borrowed(reached)
        stand_ins: dict[int, tuple[Any, ...] | None] = {}
        apart: list[str] = []
        trimmings: set[int] = set()

        def stand_in(item: Any) -> tuple[Any, ...] | None:
            if (twin := copy.copy(item)) is item:
                return None
            place = id(item) not in cached() and self._place_of(item, places())
            if place and (digest := _digest(item, self._names)):
                return "other", place, digest, twin
            apart.append(f"`{borrowed[id(item)]}`")
            return None

        def reference(item: Any) -> tuple[Any, ...] | None:
            if type(item) is _Other:
                return "own", str(item)
            if type(item) is _Part:
                return "part", *item
            if type(item) is _Marked:
                return "marked", tuple(item)
            if type(item) is _Path:
                found_by_path.setdefault(item, root(self._arrays[item]))
                return "base", str(item), *mark(str(item))
            if type(item) is _Trimming:
                return "trimming", str(item)
            if isinstance(item, np.ndarray) and id(item) not in saved_views:
                arrays[id(item)] = item
            if id(item) in self._names:
                return "declared", self._names[id(item)], type(item).__name__
            # The path must still lead to this object. One that was replaced there may have changed
            # unnoticed.
            path = self._outside_paths.get(id(item))
            if path and id(item) in kept_paths:
                path = path if places().has_sure_path(item, self._first_places) else None
            if path and outside_now().get(path) is item:
                found_by_path[path] = root(item) if isinstance(item, np.ndarray) else item
                by_path.append(item)
                return "outside", path, type(item).__name__, *mark(path)
            if (path := kept_paths.get(id(item))) and (digest := _digest(item)):
                if path not in twins:
                    twins[path] = copy.copy(item)
                if twins[path] is not item:
                    kind = "shared" if path in self._replaced else "pathless"
                    return kind, path, digest, twins[path]
            elif id(item) in borrowed:
                if id(item) not in stand_ins:
                    stand_ins[id(item)] = stand_in(item)
                if stand_ins[id(item)]:
                    return stand_ins[id(item)]
            if id(item) in arrays and id(item) not in ties and (made := tie(item)):
                ties[id(item)] = views[id(item)] = made
                trimmings.add(id(item))
            if (id(item) in arrays and id(item) not in ties) or isinstance(item, index):
                pickled.append(item)
            if isinstance(item, Variable):
                return "variable", id(item), item._peek()
            if isinstance(item, Value):
                scalars.append(item._operand())
                return "value", len(scalars) - 1
            return ("field", item.name) if isinstance(item, Field) else self._code.reference(item)

        generators = _global_generators()
        contents = {name: self._saved_contents(name) for name in self.holders}
        saved_views = {id(each) for each in contents.values()}
        saved = {
            "step": step,
            "inputs": self._inputs,
            "variables": vars(self._state),
            saved_code.MARK: True,
            "contents": contents,
            "other names": self._other_names,
            "attributes": {name: self._saved_attributes(name) for name in self._subclassed},
            "seeds": {
                name: it.state for name in self.holders if (it := _seeds(self.holders[name]))
            },
            "loose": self._saved_loose(),
            "generators": None if generators == self._generators else generators,
            "files": sorted(files.in_use(self._job._native)),
            "early cuts": files.cuts_early(self._job._native),
            "read": files.readers(self._job._native),
            "prepared": files.save_prepared(self._job._native),
            "outputs": {output._id: output._counts for output in self._job._outputs},
            "starts": [output._start for output in self._job._outputs if output._is_mean],
        }
        data = io.BytesIO()
        try:
            ties = self._ties(views, outside_now)
            views |= ties
            _StatePickler(data, reference, views, tie).dump(saved)
        except (pickle.PicklingError, TypeError, AttributeError) as error:
            raise BadInput(f"the state cannot be saved: {error}; keep plain data in it") from error

        def check() -> None:
            copied = (
                _shares_memory(arrays.values()) - self._names.keys() - self._outside_paths.keys()
            )
            if any(arrays[each].flags.writeable for each in copied - trimmings):
                raise _SharedMemory
            unmarked = {path: it for path, it in found_by_path.items() if not mark(str(path))}
            self._check_paths(unmarked, places())
            self._check_copies(pickled, by_path, reached)
            if apart:
                raise _Apart(apart[0])

        return (data.getvalue(), scalars), check

    def restore(self, data: bytes, scalars: list[Any]) -> int:
        """Puts the saved variables back, and returns the step."""
        native, variables = self._job._native, {}
        pathless = cache(lambda: _pathless(self._named()))

        def resolve(reference: tuple[Any, ...]) -> Any:
            kind, key, *more = reference
            if kind == "value":
                # Exports from before workers had booleans mark them here.
                return Value._from_saved(native, bool(scalars[key]) if any(more) else scalars[key])
            if kind == "power":
                return Value._from_saved(native, scalars[key])
            if kind == "variable":
                if key not in variables:
                    variables[key] = Variable(native, more[0])
                return variables[key]
            if kind == "shared":
                own = self._replaced.get(key)
                return own if _digest(own) == more[0] else more[1]
            if kind in ("other", "pathless"):
                # The key of another is its own object by now, or None.
                own = key if kind == "other" else pathless().get(key)
                if _digest(own, self._names if kind == "other" else None) == more[0]:
                    return own
                print(_UNTIED.format(f"a {type(more[1]).__name__}"), file=sys.stderr)
                return more[1]
            if kind == "part":
                at, mark = more
                return _part_of(at, self._finder.find(mark) if mark else self._data.get(at), key)
            if kind == "own":
                return self._others.get(key)
            if kind == "marked":
                return self._finder.find(key)
            if kind == "base":
                return self._find_marked(key, *more) if more else self._arrays.get(key)
            if kind == "trimming":
                return self._trimmings.get(key)
            if kind == "code":
                return self._code.resolve(key, *more)
            places = {"declared": self._restorable, "outside": self._outside}
            found = places.get(kind, self._job._fields).get(key)
            if kind == "outside" and more[1:]:
                found = self._find_marked(key, *more[1:])
            if found is None or (more and type(found).__name__ != more[0]):
                what = f"the field `{key}`" if kind == "field" else f"`{key}`, a {more[0]}"
                raise BadInput(f"the saved state holds {what}; declare that before the loop")
            return found

        saved = (unpickler := _Unpickler(io.BytesIO(data), resolve)).load()
        self._check_order(saved)
        for name in vars(self._state).keys() - saved["variables"].keys():
            print(f"`state.{name}` was not saved, and keeps its first value", file=sys.stderr)
        for change in edits.changes(saved.get("inputs", {}), self._inputs, saved["step"]):
            print(change, file=sys.stderr)
        for name in saved["contents"].keys() & self._restorable.keys():
            _refill(name, self._restorable[name], saved["contents"][name])
        for name, state in saved.get("seeds", {}).items():
            if seeds := _seeds(self._restorable.get(name)):
                _refill(name, seeds, state)
        for name in saved.get("attributes", {}).keys() & self._restorable.keys():
            _set_attributes(self._restorable[name], *saved["attributes"][name])
        space, first = self._loose
        for name in saved.get("loose", {}).keys() & first.keys():
            why = f"`{name}` was assigned in steps that were skipped; keep it in the stencil.State"
            space[name] = next(iter(saved["loose"][name]), Withdrawn(native, why))
        vars(self._state).update(saved["variables"])
        if unpickler.has_code and (saved_code.MARK in saved or not self._code.renew(self._named())):
            print(saved_code.NOTICE, file=sys.stderr)
        if saved["generators"] is not None:
            python, numpy = pickle.loads(saved["generators"])
            random.setstate(python)
            np.random.set_state(numpy)
        # What the launcher believes that the job holds dates from before the skipped steps.
        self._job._launcher = self._job._launcher.after_skipping()
        # The driver must wait for kernels that use files where its predecessor did.
        files.forget(native)
        files.restore_prepared(native, saved.get("prepared", {}))
        if saved.get("files"):
            files.note(native, frozenset(saved["files"]))
        files.cut_early(native, *saved.get("early cuts", [()]))
        if saved.get("read") is not None:
            files.note_reader(native, saved["read"])
        for output in self._job._outputs:
            output._restore(saved["outputs"], saved.get("starts", [output._start]))
        return int(saved["step"])


class _Pickler(pickle.Pickler):
    def __init__(self, file: io.BytesIO, reference: Any) -> None:
        super().__init__(file, _PICKLE_PROTOCOL)
        self._reference = reference

    def persistent_id(self, item: Any) -> Any:
        return self._reference(item)


class _StatePickler(_Pickler):
    """Saves arrays so that a kernel which captures them has the same fingerprint afterwards."""

    def __init__(
        self, file: io.BytesIO, reference: Any, views: dict[int, tuple[Any, ...]], tie: Any
    ) -> None:
        super().__init__(file, reference)
        self._views, self._tie = views, tie

    def reducer_override(self, item: Any) -> Any:
        if issubclass(type(item), np.ma.MaskedArray) and type(item).__reduce__ is _REDUCE_MASKED:
            fill = vars(item)["_fill_value"]
            if shared := {name[1:]: it for name, it in _trimmings("", item) if self._tie(it)}:
                *made, state = cast(tuple[Any, ...], item.__reduce__())
                return *made, (state, {"_fill_value": fill} | shared), None, None, _set_masked
            if type(item) is np.ma.MaskedArray and fill is None:
                return *item.__reduce__(), None, None, _set_without_fill
        return self._views.get(id(item), NotImplemented)


class _Unpickler(pickle.Unpickler):
    def __init__(self, file: io.BytesIO, resolve: Any) -> None:
        super().__init__(file)
        self._resolve, self.has_code = resolve, False

    def find_class(self, module: str, name: str) -> Any:
        self.has_code |= module in saved_code.MODULES
        return super().find_class(module, name)

    def persistent_load(self, reference: Any) -> Any:
        return self._resolve(reference)


class _Pacer:
    """Spaces restart points evenly in the workers' time, although the driver runs far ahead."""

    def __init__(self, job: JobCore) -> None:
        self._job = job
        self._start_s, self._first = time.monotonic(), job.iteration
        self._next_step, self._next_s = 0, 0.0

    def is_due(self, step: int) -> bool:
        is_checked = self._job._recorder is not None
        return is_checked or step >= self._next_step or time.monotonic() >= self._next_s

    def on_point(self, step: int, began_s: float) -> None:
        now_s = time.monotonic()
        period_s = max(_PERIOD_S, (now_s - began_s) / _COST_SHARE)
        rate = max(self._job.committed - self._first, 0) / max(now_s - self._start_s, period_s)
        self._next_step, self._next_s = step + max(1, int(rate * period_s)), now_s + 4 * period_s


def resumable_steps(
    job: JobCore, count: int | None, state: State, caller: FrameType
) -> Iterator[int]:
    """The steps of a loop with restart points. `caller` is the frame that asked for them."""
    if not isinstance(state, State):
        raise BadInput(f"steps takes a stencil.State, not {type(state).__name__}")
    return _steps(job, count, state, Surroundings(caller, state))


def _steps(job: JobCore, count: int | None, state: State, around: Surroundings) -> Iterator[int]:
    native, codec = job._native, _Codec(job, state, around)
    for output in job._outputs:
        output._settle()
    if not all(isinstance(field, TiledField) for field in job._fields.values()):
        for grid in job._grids:
            # This declares a topology on first use, which must not lie in steps that are skipped.
            _ = grid._neighbours
    files.before_loop(native)
    job._launcher.before_loop()
    if not (is_rerun := native.is_catching_up()) and around.has_caches():
        # The loop's first driver decides this for all that follow it.
        files.cut_early(native, ["python"])
    saved = native.resume_loop(*codec.encode_first())
    try:
        first = 0 if saved is None else codec.restore(*saved)
        if count is not None and count < first:
            raise BadInput(f"the loop has {count} steps, but its saved state is from step {first}")
    except Exception:
        if is_rerun:
            # The mistake is this driver's, so the job waits for another.
            native.leave(None)
        raise
    job._link_corners()
    for output in job._outputs if saved else ():
        output._begin()
    if count is not None:
        native.expect(job.iteration + count - first)
    # The reference run is never run again, but it warns of the same mistakes.
    around.remember(job, [state, *codec.holders.values()])
    files.begin_loop(native)
    pacer, has_warned = _Pacer(job), False
    for step in itertools.count(first) if count is None else range(first, count):
        if step > first and pacer.is_due(step) and not native.is_catching_up():
            began_s = time.monotonic()
            if not (obstacle := files.obstacle(native) or around.obstacle()):
                try:
                    native.restart_point(*codec.encode(step))
                except _Obstacle as error:
                    obstacle = str(error)
            if obstacle and not has_warned:
                has_warned = True
                consequence = "Until then, a driver that is run again must repeat these steps"
                warnings.warn(f"{obstacle}. {consequence}", stacklevel=2)
            pacer.on_point(step, began_s)
        yield step
        job.end_iteration()
