"""A table of all the Python objects that some roots reach, and the differences between two.

    before = Table({"model": model, "history": history})
    model.step()
    after = Table({"model": model, "history": history})
    [show(path) for path in differences(before.rows, after.rows)]  # ["model.clock.time"]

Each object has one row, which describes it shallowly and refers to its children's rows. Rows are
plain data, so they can be compared with those of a later moment or of another process. Making a
table changes nothing, and takes time in proportion to the objects and to the bytes of the arrays.
"""

import gc
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from typing import Any, NamedTuple

from stencil._capture.descriptions import (
    ATOMS,
    ATTRIBUTE,
    CALL,
    CELL,
    ITEM,
    KEY,
    VALUE,
    Description,
    Step,
    describe,
    value_of,
)

Path = tuple[Step, ...]
"""The way to an object. Its first step is `(ATTRIBUTE, name)`, with the name of a root."""
Describe = Callable[[Any], Description]


class Row(NamedTuple):
    """One object."""

    kind: str
    own: Any
    children: dict[Step, int | str | bytes]
    """For each child the number of its row, or its `value_of` if it is an atom."""


class Table:
    """The objects that `roots` reach, nearest first. Row 0 stands for `roots` itself.

    To leave things out, or to look into modules, give a function that wraps `describe`. The atoms
    for which `has_identity` is true get rows too.
    """

    def __init__(
        self,
        roots: Mapping[str, Any],
        describe: Describe = describe,
        has_identity: Callable[[Any], bool] | None = None,
    ) -> None:
        self._has_identity = has_identity
        self.rows: list[Row] = []
        self.things: list[Any] = [roots]
        """The object of each row. They are kept alive, so that their ids stay theirs."""
        self.numbers: dict[int, int] = {}
        """The number of each object's row, by its id."""
        self._parents: list[tuple[int, Step]] = [(0, (ATTRIBUTE, ""))]
        self._add("", Description(None, [((ATTRIBUTE, name), it) for name, it in roots.items()]))
        while len(self.rows) < len(self.things):
            thing = self.things[len(self.rows)]
            self._add(type(thing).__name__, describe(thing))

    def _add(self, kind: str, description: Description) -> None:
        children: dict[Step, int | str | bytes] = {}
        for step, child in description.children:
            if type(child) in ATOMS and not (self._has_identity and self._has_identity(child)):
                children[step] = value_of(child)
                continue
            children[step] = number = self.numbers.setdefault(id(child), len(self.things))
            if number == len(self.things):
                self.things.append(child)
                self._parents.append((len(self.rows), step))
        self.rows.append(Row(kind, description.own, children))

    def path(self, number: int) -> Path:
        """The shortest path to the object of a row."""
        steps = []
        while number:
            number, step = self._parents[number]
            steps.append(step)
        return tuple(reversed(steps))

    def holders(self) -> list[list[tuple[int, Step]]]:
        """For each row, every reference to its object: the holder's row, and the step from it."""
        found: list[list[tuple[int, Step]]] = [[] for _ in self.rows]
        for number, row in enumerate(self.rows):
            for step, child in row.children.items():
                if isinstance(child, int):
                    found[child].append((number, step))
        return found

    def reached_from(
        self, numbers: Iterable[int], may_take: Callable[[Step, int], bool] = lambda *_: True
    ) -> set[int]:
        """These rows, and those of all that their objects hold by steps that it `may_take`."""
        found = set(pending := [*numbers])
        while pending:
            for step, child in self.rows[pending.pop()].children.items():
                if isinstance(child, int) and child not in found and may_take(step, child):
                    found.add(child)
                    pending.append(child)
        return found


@contextmanager
def without_collection() -> Iterator[None]:
    """Pauses the collector of cycles. A large table is millions of tuples and no garbage, and the
    collector would walk through them again and again while they are made."""
    was_enabled = gc.isenabled()
    try:
        gc.disable()
        yield
    finally:
        if was_enabled:
            gc.enable()


def differences(old: Sequence[Row], new: Sequence[Row]) -> list[Path]:
    """The shortest paths at which two tables differ, in values or in what is shared."""
    found: list[Path] = []
    partners, taken = {0: 0}, {0}
    pending: deque[tuple[Path, int]] = deque([((), 0)])
    while pending:
        path, number = pending.popleft()
        first, second = old[number], new[partners[number]]
        if first[:2] != second[:2]:
            found.append(path)
            continue
        for step in first.children | second.children:
            one, other = first.children.get(step), second.children.get(step)
            if not (isinstance(one, int) and isinstance(other, int)):
                found += [(*path, step)] if one != other else []
            elif one not in partners and other not in taken:
                partners[one] = other
                taken.add(other)
                pending.append(((*path, step), one))
            elif partners.get(one) != other:
                found.append((*path, step))
    return found


def child_at(rows: Sequence[Row], path: Path) -> int | str | bytes | None:
    """The number of the row, or the value of the atom, to which a path leads; or else None."""
    child: int | str | bytes | None = 0
    for step in path:
        child = rows[child].children.get(step) if isinstance(child, int) else None
    return child


def show(path: Path) -> str:
    """A path as Python would spell it, as far as it can."""
    return "".join(map(_show_step, path)).removeprefix(".")


def _show_step(step: Step) -> str:
    kind, name = step
    if kind == ATTRIBUTE:
        return "" if name == "cell_contents" else f".{name}"
    if kind == ITEM:
        return f"[{name!r}]"
    if kind == VALUE:
        return f"[{name[0]}]"
    if kind == KEY:
        return f".<key {name[0]}>"
    if kind == CALL:
        return ".<cache>"
    if kind == CELL:
        return f".<variable {name}>"
    return f".<part {name}>" if isinstance(name, int) else f".<{name}>"
