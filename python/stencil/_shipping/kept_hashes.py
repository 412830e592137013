"""Finds hashes of strings in data that is about to leave this process.

A string has another hash in each process, unless `stencil run` or `submit` has started the driver.
A copy with the driver's hash would then not be found under an equal key that is made there.
"""

import sys
from collections.abc import Iterator, Sequence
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
        if hasattr(kind, "__del__"):
            # A copy would release what the object holds.
            return False
        with interrupts.IgnoringFailure():
            other = _made(kind, own | {name: number + 1 or 1})
            return bool(other == thing) and hash(other) != hash(thing)
        return False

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
    numbers = {it for it in pickled if type(it) is int}
    large = {it for it in numbers if abs(it) > _HASH_MIN}
    for thing in (
        {id(it): it for it in pickled if _has_value(it, large)}.values() if numbers else ()
    ):
        is_whole = bool(large) and _hash(thing) in large
        kept = (introspect.attributes(thing)[it] for it in names(thing))
        if (is_whole or not numbers.isdisjoint(kept)) and any(_texts(thing)):
            return f"the hash of a `{type(thing).__name__}`"
    return None


def check_for_hosts(pickled: Sequence[Any]) -> None:
    """Refuses a kernel whose data would have other hashes in a host."""
    if sys.flags.hash_randomization and (found := find(pickled)):
        raise BadInput(
            f"a kernel captures {found}, and strings have other hashes in workers; {REMEDY}"
        )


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
