"""Which variables and attributes a piece of Python code reads and assigns."""

from __future__ import annotations

import dis
import itertools
import re
from collections.abc import Iterable
from dataclasses import dataclass, field
from functools import lru_cache
from types import CodeType
from typing import NamedTuple

from stencil._capture import code_names

_LAUNCHES = (".launch", ".map_overlap")


@dataclass
class Names:
    """Names that code uses. Those of attributes begin with a dot."""

    assigned: set[str] = field(default_factory=set)
    read_first: set[str] = field(default_factory=set)
    """Those that it reads before it has assigned them."""
    assigned_after_launch: set[str] = field(default_factory=set)

    def note(self, name: str, is_assigned: bool) -> None:
        if is_assigned:
            if name not in self.assigned and not self.read_first.isdisjoint(_LAUNCHES):
                self.assigned_after_launch.add(name)
            self.assigned.add(name)
        elif name not in self.assigned:
            self.read_first.add(name)


@lru_cache(maxsize=4096)
def of_function(code: CodeType) -> Names:
    """What a function uses from outside itself."""
    names, own = _scan(code, code_names.instructions(code)), code_names.own_variables(code)
    return Names(names.assigned - own, names.read_first - own, names.assigned_after_launch)


@lru_cache(maxsize=4096)
def of_with_block(code: CodeType, entered_at: int) -> Names:
    """What the `with` block uses that the instruction at the offset `entered_at` enters."""
    bytecode = dis.Bytecode(code)
    later = [each for each in bytecode if each.offset > entered_at]
    entries = bytecode.exception_entries  # type: ignore[attr-defined]

    def handlers(offset: int) -> list[int]:
        found: list[int] = []
        while entry := next((e for e in entries if e.start <= offset < e.end), None):
            if entry.target in found:
                break
            found.append(offset := entry.target)
        return found

    # The block is the code whose exceptions reach the handler that calls `__exit__`.
    own = handlers(later[0].offset)[:1]
    return _scan(code, (each for each in later if not own or own[0] in handlers(each.offset)))


@lru_cache(maxsize=4096)
def copies(code: CodeType) -> tuple[tuple[str, str], ...]:
    """The pairs of names in the statements `first = second`, which may keep an old value.

    With attributes, as in `self.total = total`, that is more often meant to share one object. So
    it counts only if `second` is an attribute that `code` goes on to change.
    """
    steps = _steps(code)
    changed = {step.name for step in steps if step.verb == "STORE_ATTR"}
    loaded = {step.name for step in steps if step.verb == "LOAD"}
    found = []
    for step, then in itertools.pairwise(steps):
        if (step.verb, then.verb) == ("LOAD", "STORE") and step.name != then.name:
            is_changed = step.name.rpartition(".")[2] in changed or f"{step.name}.set" in loaded
            if is_changed if "." in step.name else "." not in then.name:
                found.append((then.name, step.name))
    return tuple(found)


@lru_cache(maxsize=4096)
def records(code: CodeType) -> tuple[tuple[str, str], ...]:
    """The pairs of names on lines that append an item, or that store one in a loop."""
    loops = [(s.argval, s.offset) for s in dis.get_instructions(code) if "BACKWARD" in s.opname]
    found: list[tuple[str, str]] = []
    for _, group in itertools.groupby(_steps(code), lambda step: step.line):
        line = [*group]
        stores = [step.offset for step in line if step.verb == "STORE_SUBSCR"]
        is_repeated = any(start <= at <= end for at in stores for start, end in loops)
        if is_repeated or any(step.verb == "APPEND" for step in line):
            loaded = dict.fromkeys(step.name for step in line if step.verb == "LOAD")
            found += itertools.permutations(loaded, 2)
    return tuple(found)


class _Step(NamedTuple):
    """An instruction, or the loading or storing of one name, such as `total` or `self.total`."""

    verb: str
    name: str
    offset: int
    line: int | None


def _steps(code: CodeType) -> list[_Step]:
    steps: list[_Step] = []
    for step in code_names.instructions(code):
        place = step.offset, step.positions and step.positions.lineno
        verb = _attribute_verb(step)
        if verb and step.argval == "append":
            steps.append(_Step("APPEND", "", *place))
        elif verb and steps[-1].verb == "LOAD":
            steps[-1] = _Step(verb, f"{steps[-1].name}.{step.argval}", *place)
        elif variables := code_names.variables(code)[step.offset]:
            steps += (
                _Step("LOAD" if is_read else "STORE", it, *place) for is_read, it in variables
            )
        else:
            steps.append(_Step(step.opname, step.argval if verb else "", *place))
    return steps


def _attribute_verb(step: dis.Instruction) -> str:
    """`LOAD` or `STORE`, if the instruction does that to an attribute."""
    match = re.fullmatch(r"(LOAD|STORE)_(SUPER_)?(ATTR|METHOD)", step.opname)
    return match[1] if match else ""


def _scan(code: CodeType, instructions: Iterable[dis.Instruction]) -> Names:
    names, variables = Names(), code_names.variables(code)
    for step in instructions:
        if isinstance(step.argval, CodeType):
            for name in of_function(step.argval).read_first:
                names.note(name, False)
        elif verb := _attribute_verb(step):
            names.note(f".{step.argval}", verb == "STORE")
        for is_read, name in variables.get(step.offset, ()):
            names.note(name, not is_read)
    return names
