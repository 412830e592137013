"""Finds hashes of strings in data that is about to leave this process.

A string has another hash in each process, unless `stencil run` or `submit` has started the driver.
A copy with the driver's hash would then not be found under an equal key that is made there.
"""

import sys
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from itertools import chain, islice
from types import FunctionType
from typing import Any

from stencil._capture import interrupts, introspect, restoring
from stencil._capture.descriptions import Description, describe
from stencil._capture.table import Table
from stencil.errors import BadInput

REMEDY = "start the script with `stencil run`, or with PYTHONHASHSEED=0"

_Members = tuple[tuple[str, Any], ...]
_HASH_MIN = 1 << 32
"""A smaller number may equal a hash by chance, or be an index that serves as one."""
_TEXT = (str, bytes)
_NUMBERS = (int, float)
_TRIED_MAX = 256
"""Each try copies, compares and hashes the whole object."""


def names(thing: Any) -> list[str]:
    """The attributes in which an object keeps its hash, or a part of that.

    Equal objects have equal hashes. So a number that changes the hash, but that `==` ignores, has
    been computed from the other attributes.
    """
    kind = type(thing)
    if type(kind.__hash__) is not FunctionType or not introspect.has_only_attributes(kind):
        return []
    own = introspect.attributes(thing)

    def is_kept(name: str, number: int) -> bool:
        if abs(number) > _HASH_MIN and number == _hash(thing):
            return True
        return _can_be_copied(kind) and _only_hash_differs(
            thing, lambda: _made(kind, own | {name: number + 1 or 1})
        )

    return [name for name, it in own.items() if type(it) is int and is_kept(name, it)]


def cleared(thing: Any, state: _Members) -> _Members | None:
    """`state` without a kept hash, if the object can compute that again; or else None."""
    if not (kept := names(thing)):
        return None
    others = {name: it for name, it in introspect.attributes(thing).items() if name not in kept}
    for blank in dict.fromkeys(kept), {}:
        if _hash(_made(type(thing), others | blank)) == hash(thing):
            return (*(it for it in state if it[0] not in kept), *blank.items())
    return None


def find(pickled: Sequence[Any]) -> str | None:
    """Describes a hash of text among these objects, which are all that a pickle holds."""
    numbers = {it for it in pickled if type(it) in _NUMBERS}
    large = {it for it in numbers if type(it) is int and abs(it) > _HASH_MIN}
    for thing in (
        {id(it): it for it in pickled if _has_value(it, large)}.values() if numbers else ()
    ):
        is_whole = bool(large) and _hash(thing) in large
        kept = (introspect.attributes(thing)[it] for it in names(thing))
        is_kept = is_whole or not numbers.isdisjoint(chain(kept, _nested(thing)))
        if is_kept and any(_texts(thing)):
            return f"the hash of a `{type(thing).__name__}`"
    return None


def check_for_hosts(pickled: Sequence[Any]) -> None:
    """Refuses a kernel whose data would have other hashes in a host."""
    if sys.flags.hash_randomization and (found := find(pickled)):
        raise BadInput(
            f"a kernel captures {found}, and strings have other hashes in workers; {REMEDY}"
        )


def _nested(thing: Any) -> Iterator[float]:
    """The numbers at any depth that change an object's hash, although `==` ignores them."""
    if type(type(thing).__hash__) is not FunctionType:
        return
    found = [*islice(_numbers(thing, {}), _TRIED_MAX)]
    for number, altered in found:
        # A key such as `(name, power)` only repeats a number that `==` takes from elsewhere.
        copies = (it for other, it in found if other == number)
        if _only_hash_differs(thing, altered) and all(_is_equal(thing, it) for it in copies):
            yield number


def _numbers(thing: Any, seen: dict[int, Any]) -> Iterator[tuple[float, Callable[[], Any]]]:
    """Each number in `thing`, with a function that copies `thing` but alters that number."""
    kind = type(thing)
    if kind in _NUMBERS:
        yield thing, lambda: thing + 1 or 1
        return
    if id(thing) in seen or len(seen) > _TRIED_MAX:
        return
    parts: dict[Any, Any]
    make: Callable[[dict[Any, Any]], Any]
    if kind in (tuple, list, deque, set, frozenset):
        parts, make = dict(enumerate(thing)), lambda it: kind(it.values())
    elif kind is dict:
        parts, make = thing, dict
    elif _can_be_copied(kind) and not isinstance(thing, (*introspect.CODE, *_TEXT)):
        parts, make = introspect.attributes(thing), partial(_made, kind)
    else:
        return
    seen[id(thing)] = thing

    def copy_with(key: Any, altered: Callable[[], Any]) -> Any:
        return make(parts | {key: altered()})

    for key, part in islice(parts.items(), _TRIED_MAX):
        yield from ((number, partial(copy_with, key, it)) for number, it in _numbers(part, seen))


def _can_be_copied(kind: type) -> bool:
    """A copy with a `__del__` would release what the object holds."""
    return introspect.has_only_attributes(kind) and not hasattr(kind, "__del__")


def _is_equal(thing: Any, copy: Callable[[], Any]) -> bool:
    with interrupts.IgnoringFailure():
        return bool(copy() == thing)
    return False


def _only_hash_differs(thing: Any, copy: Callable[[], Any]) -> bool:
    with interrupts.IgnoringFailure():
        return bool((other := copy()) == thing) and hash(other) != hash(thing)
    return False


def _has_value(thing: Any, large: set[int]) -> bool:
    """Whether its hash could be among the numbers."""
    kind = type(thing)
    is_built_in = bool(large) and issubclass(kind, (*_TEXT, tuple, frozenset))
    return is_built_in or (type(kind.__hash__) is FunctionType and not issubclass(kind, type))


def _made(kind: type, attributes: dict[str, Any]) -> Any:
    restoring.fill_instance(made := restoring.instance(kind), (*attributes.items(),))
    return made


def _hash(thing: Any) -> int | None:
    with interrupts.IgnoringFailure():
        return hash(thing)
    return None


def _texts(thing: Any) -> Iterator[bool]:
    def describe_data(part: Any) -> Description:
        return Description(None) if isinstance(part, introspect.CODE) else describe(part)

    yield isinstance(thing, _TEXT)
    for row in Table({"": thing}, describe_data).rows:
        keys = row.own if type(row.own) is list else ()
        yield from (type(it) is str for it in (*keys, *row.children.values()))
        yield from (type(it) is bytes and it[:1] == b"b" for it in row.children.values())
