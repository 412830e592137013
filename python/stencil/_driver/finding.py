"""Finds an object of the script's again in a new driver, by what it holds."""

import hashlib
from collections import deque
from collections.abc import Iterable
from typing import Any

import numpy as np

from stencil._capture import datasets, interrupts, scratch
from stencil._capture.introspect import CODE

Mark = tuple[tuple[str, Any], bytes, bytes]
"""An object's class and size, and digests of what it holds and of what all of that kind do."""

_PARTS_MAX = 10_000
_ATOMS = (type(None), int, float, complex, str, bytes, np.generic, np.dtype)


def fingerprint(array: Any) -> bytes:
    items = repr(array.tolist()).encode() if array.dtype.hasobject else array.tobytes()
    digest = hashlib.sha256(repr((array.shape, array.dtype.str)).encode())
    digest.update(items)
    return digest.digest()


def _kind(item: Any) -> tuple[str, Any]:
    kind = type(item)
    if kind is np.ndarray:
        return kind.__qualname__, (item.shape, item.flags.writeable)
    return kind.__qualname__, len(item) if kind in (list, dict, set) else None


class Finder:
    """The objects that the script reaches as its loop begins, by their ids.

    No point is made once one has changed, so a mark that is taken later holds for a new driver.
    """

    def __init__(self, objects: dict[int, Any], declared: Iterable[Any]) -> None:
        self._objects = objects
        unread = filter(datasets.is_read_on_demand, objects.values())
        self._changing = {*map(id, declared), *map(id, unread)}
        self._groups: dict[tuple[str, Any], tuple[dict[bytes, list[Any]], bytes]] = {}
        self._digests: dict[int, bytes | None] = {}

    def mark(self, item: Any) -> Mark | None:
        """What tells `item` from all others, if anything does."""
        if id(item) not in self._objects or not (digest := self._digest(item)):
            return None
        mark = _kind(item), digest, self._group(_kind(item))[1]
        return mark if self.find(mark) is item else None

    def is_alone(self, item: Any) -> bool:
        """Whether no other has its class and size."""
        kind = _kind(item)
        return all(it is item or _kind(it) != kind for it in self._objects.values())

    def has_equal(self, item: Any) -> bool:
        """Whether another may hold the same."""
        if self.is_alone(item):
            return False
        return not (it := self._digest(item)) or len(self._group(_kind(item))[0].get(it, ())) > 1

    def find(self, mark: Mark) -> Any:
        """The only object that has this mark, or else None.

        If others of its kind have changed, an edit may have given these contents to one of them.
        """
        kind, digest, digest_of_all = mark
        group, now = self._group(kind)
        found = group.get(digest, [])
        return found[0] if len(found) == 1 and now == digest_of_all else None

    def _group(self, kind: tuple[str, Any]) -> tuple[dict[bytes, list[Any]], bytes]:
        """The objects of this kind by their digests, and a digest of all those."""
        if kind not in self._groups:
            group: dict[bytes, list[Any]] = {}
            for it in self._objects.values():
                if _kind(it) == kind and (digest := self._digest(it)):
                    group.setdefault(digest, []).append(it)
            self._groups[kind] = group, hashlib.sha256(b"".join(sorted(group))).digest()
        return self._groups[kind]

    def _digest(self, item: Any) -> bytes | None:
        if id(item) not in self._digests:
            leaves = None if self._changes(item) else self._leaves(item)
            data = repr(sorted(leaves or ())).encode()
            self._digests[id(item)] = None if leaves is None else hashlib.sha256(data).digest()
        return self._digests[id(item)]

    def _changes(self, item: Any) -> bool:
        return id(item) in self._changing or scratch.is_declared(item)

    def _leaves(self, item: Any) -> set[str] | None:
        """The plain data in `item`, unless there is too much. Any order may be that of a set."""
        leaves, seen, waiting, room = set(), {}, [item], _PARTS_MAX
        while waiting:
            if (room := room - 1) < len(waiting):
                return None
            kind = type(it := waiting.pop())
            is_ours = str(kind.__module__).partition(".")[0] == "stencil"
            if issubclass(kind, (*_ATOMS, *CODE)):
                leaves.add(_text(it))
                continue
            if id(it) in seen or is_ours or self._changes(it):
                continue
            seen[id(it)] = it
            if issubclass(kind, np.ndarray):
                plain = np.asarray(it)
                if plain.dtype.hasobject:
                    waiting += plain.ravel().tolist()
                else:
                    leaves.add(fingerprint(plain).hex())
                waiting.append(getattr(it, "_mask", None))
            elif issubclass(kind, dict):
                pairs = [*dict.items(it)]
                leaves.update(f"{_text(key)}: {_text(value)}" for key, value in pairs)
                waiting += (each for pair in pairs for each in pair)
            elif issubclass(kind, list | tuple | set | frozenset | deque):
                waiting += it
            else:
                with interrupts.IgnoringFailure():
                    waiting += datasets.contents(it) or it.__reduce_ex__(5)[1:3]
        return leaves


def _text(item: Any) -> str:
    if issubclass(type(item), CODE):
        return str(item.__name__)
    if type(item) is bytes:
        return hashlib.sha256(item).hexdigest()
    # Python refuses to print a huge integer.
    return hex(item) if type(item) is int else repr(item) if issubclass(type(item), _ATOMS) else ""
