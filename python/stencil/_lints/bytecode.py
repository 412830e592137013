"""Which variables and attributes a piece of Python code reads and assigns."""

from __future__ import annotations

import bisect
import dis
import itertools
import re
from collections.abc import Sequence
from dataclasses import dataclass, field, replace
from functools import lru_cache, partial
from types import CodeType, FrameType
from typing import Any, NamedTuple

from stencil._capture import code_names
from stencil._capture.introspect import ABSENT
from stencil._lints import frames

_NEVER_FALLS_THROUGH = re.compile(r"JUMP_(FORWARD|BACKWARD)|RETURN_(VALUE|CONST)|RAISE|RERAISE")

_LAUNCHES = (".launch", ".map_overlap")


class Lookup(NamedTuple):
    """A read of an attribute or an item, or a call of `get` or `setdefault`."""

    name: str
    owner: str | None
    """The variable or attribute that holds its object, if code outside the function has that."""
    key: Any = ABSENT
    """The key of such an item or call, if it is a constant."""


@dataclass
class Names:
    """Names that code uses. Those of attributes begin with a dot; those of items end in `[]`."""

    assigned: set[str] = field(default_factory=set)
    read_first: set[str] = field(default_factory=set)
    """Those that it reads before it has assigned them."""
    assigned_after_launch: set[str] = field(default_factory=set)
    probed: set[str] = field(default_factory=set)
    """The attributes that it reads first by `getattr` or `hasattr`, and that so may be absent."""
    lookups: set[Lookup] = field(default_factory=set)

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
    return replace(
        names,
        assigned=names.assigned - own,
        read_first=names.read_first - own,
        lookups={it._replace(owner=None) if it.owner in own else it for it in names.lookups},
    )


@lru_cache(maxsize=4096)
def of_with_block(code: CodeType, entered_at: int) -> Names:
    """What the `with` block uses that the instruction at the offset `entered_at` enters."""
    return _scan(code, with_block(code, entered_at))


def with_block(code: CodeType, entered_at: int) -> list[dis.Instruction]:
    """The instructions of that block."""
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
    return [each for each in later if not own or own[0] in handlers(each.offset)]


@lru_cache(maxsize=4096)
def successors(code: CodeType) -> list[tuple[list[int], int | None]]:
    """For each of `code_names.instructions`, the indices of those that may follow it, and of the
    one that follows if it raises."""
    steps = code_names.instructions(code)
    at = partial(bisect.bisect_left, [it.offset for it in steps])
    entries = dis.Bytecode(code).exception_entries  # type: ignore[attr-defined]
    found = []
    for index, it in enumerate(steps):
        after = [] if _NEVER_FALLS_THROUGH.match(it.opname) else [index + 1]
        after += [at(it.argval)] if it.opcode in dis.hasjrel else []
        handlers = (at(entry.target) for entry in entries if entry.start <= it.offset < entry.end)
        found.append((after, next(handlers, None)))
    return found


def assigned(code: CodeType) -> set[str]:
    """The variables that `code` itself assigns."""
    uses = itertools.chain.from_iterable(code_names.variables(code).values())
    return {name for is_read, name in uses if not is_read}


def announced(code: CodeType, offset: int) -> int:
    """The offset of the instruction that a trace means by `offset`, which may be its prefix's."""
    while code.co_code[offset] == dis.EXTENDED_ARG:
        offset += 2
    return offset


def line(step: dis.Instruction) -> int:
    """The line that an instruction is from, or 0."""
    return (step.positions and step.positions.lineno) or 0


def is_cell(frame: FrameType) -> bool:
    """Whether `frame` runs a piece of a module, as in a notebook, where more code may follow."""
    is_whole = frame.f_code.co_filename == frame.f_globals.get("__file__")
    return frames.is_global(frame) and not is_whole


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
        verb = attribute_verb(step)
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


def attribute_verb(step: dis.Instruction) -> str:
    """`LOAD` or `STORE`, if the instruction does that to an attribute."""
    match = re.fullmatch(r"(LOAD|STORE)_(SUPER_)?(ATTR|METHOD)", step.opname)
    return match[1] if match else ""


def _key(following: Sequence[dis.Instruction]) -> Any:
    """The first argument of a call that has only constants, or None if it has none; or `ABSENT`."""
    for at, step in enumerate(following):
        if step.opname != "LOAD_CONST":
            is_call = step.opname in ("PRECALL", "CALL") and step.arg == at
            return ABSENT if not is_call else following[0].argval if at else None
    return ABSENT


def _scan(code: CodeType, instructions: Sequence[dis.Instruction]) -> Names:
    names, variables = Names(), code_names.variables(code)
    is_probing, owner, top = False, None, None
    for at, step in enumerate(instructions):
        indexed, owner, top = owner, None if step.is_jump_target else top, None
        if indexed and step.opname.endswith("_SUBSCR"):
            names.note(f"{indexed}[]", step.opname == "STORE_SUBSCR")
            if step.opname != "STORE_SUBSCR":
                last = instructions[at - 1]
                key = last.argval if last.opname == "LOAD_CONST" else ABSENT
                names.lookups.add(Lookup("[]", indexed, key))
        if is_probing and step.opname == "LOAD_CONST" and isinstance(step.argval, str):
            names.note(f".{step.argval}", False)
            names.probed |= {f".{step.argval}"} - names.assigned
            names.lookups.add(Lookup(f".{step.argval}", owner))
        is_probing = step.argval in ("getattr", "hasattr") or (
            is_probing and not step.opname.startswith(("LOAD_CONST", "CALL"))
        )
        if isinstance(step.argval, CodeType):
            for name in of_function(step.argval).read_first:
                names.note(name, False)
            names.lookups |= of_function(step.argval).lookups
        elif verb := attribute_verb(step):
            names.note(top := f".{step.argval}", verb == "STORE")
            if verb == "LOAD":
                names.lookups.add(Lookup(top, owner, _key(instructions[at + 1 : at + 4])))
        for is_read, name in variables.get(step.offset, ()):
            names.note(top := name, not is_read)
    return names
