"""Finds the entries that a `repeat` block sees empty, and that its next round would see filled.

An entry is *empty* if it is absent from its dictionary, or is `None`. A block may fill one with a
result, unless it has looked at it first. Its code cannot tell that, since any expression may give
the container and the key, so such a block is traced as it runs.

Filling a cache is sound too: that is a branch, taken because the entry is empty, which computes it
from what the block never changes.
"""

from __future__ import annotations

import dis
from collections import deque
from collections.abc import Iterable
from dataclasses import dataclass, field, replace
from functools import lru_cache
from types import BuiltinFunctionType, CodeType, FrameType
from typing import Any

from stencil._capture import code_names
from stencil._capture.introspect import ABSENT
from stencil._capture.origin import PACKAGE_FOLDER
from stencil._lints import bytecode
from stencil._lints.operands import CALLS, Method, Stack, as_slice, callee, is_key

_SUBSCRIPTS = ("BINARY_SUBSCR", "BINARY_SLICE", "STORE_SUBSCR", "STORE_SLICE")
_READ_KEYS = ("UNARY_NOT", "TO_BOOL", "GET_LEN")
_READ_ITEMS = ("GET_ITER", "GET_YIELD_FROM_ITER", "UNPACK_SEQUENCE", "UNPACK_EX", "LIST_EXTEND")
_READ_ALL = ("CALL_FUNCTION_EX", "DICT_MERGE", "DICT_UPDATE", "COMPARE_OP", "BINARY_OP")
_ITERATE = (all, any, enumerate, filter, iter, list, map, reversed, set, sorted, tuple, zip)
_FORK_DISTANCE = 8
"""How many instructions may lie between a look at a cache and the branch that fills it."""
_PATIENCE = 20_000
"""How many instructions are followed, since each takes some microseconds."""
_CALL_COST = 0.1
"""What a call of a library's function counts for, in instructions."""


class _Container:
    """A dictionary or a list, and which of its entries have been seen empty."""

    def __init__(self, thing: Any) -> None:
        self.thing, self.is_dict = thing, isinstance(thing, dict)
        self._nones = {key for key, it in self._items() if it is None}
        self._emptied: set[Any] = set()
        """The keys that the block has itself assigned or removed. `ABSENT` stands for all."""
        self._listed: set[Any] | None = None
        """The keys that it had, or that the block had removed, when they were first listed."""
        self.has_unknown_store = False
        """Whether the block has stored under an unknown key, which it may then read back."""
        self.missed: set[Any] = set()
        self.cached: dict[Any, _Filling] = {}

    def _items(self) -> Iterable[tuple[Any, Any]]:
        return dict.items(self.thing) if self.is_dict else enumerate(self.thing)

    def key(self, given: Any) -> Any:
        """The key that a subscript stands for; or `ABSENT`, if that is not known."""
        if not is_key(given) or not (self.is_dict or hasattr(given, "__index__")):
            return ABSENT
        return given if self.is_dict else int(given) % (len(self.thing) or 1)

    def get(self, key: Any) -> Any:
        if self.is_dict:
            return dict.get(self.thing, key, ABSENT)
        kind: Any = list if isinstance(self.thing, list) else deque
        return kind.__getitem__(self.thing, key) if key < kind.__len__(self.thing) else ABSENT

    def assign(self, key: Any) -> None:
        self._emptied.add(key)
        self._nones -= self._nones if key is ABSENT else {key}

    def keys(self, given: Any) -> list[Any]:
        """Like `key`, for a subscript that may be a slice."""
        if type(given) is slice and not self.is_dict:
            return [*range(len(self.thing))[given]]
        return [self.key(given)]

    def is_none(self, key: Any) -> bool:
        return key in self._nones and self.get(key) is None

    def is_absent(self, key: Any) -> bool:
        return self.get(key) is ABSENT and self._emptied.isdisjoint((key, ABSENT))

    def read_keys(self) -> None:
        if self.is_dict and self._listed is None and ABSENT not in self._emptied:
            self._listed = {*dict.keys(self.thing), *self._emptied}

    def read_values(self) -> None:
        self.missed.update(filter(self.is_none, self._nones))
        self._nones = set()

    def keys_seen_empty(self) -> set[Any]:
        unlisted = () if self._listed is None else dict.keys(self.thing) - self._listed
        return self.missed.union(unlisted, self.cached)


@dataclass
class _Filling:
    """What a function does because it has found an entry empty."""

    container: _Container
    key: Any
    """`ABSENT` stands for all, if it has found a whole dictionary empty."""
    frame: FrameType
    look: int
    """The index of the instruction that looked."""
    branch: frozenset[int] | None = None
    """Those that run only because of it, once it has branched."""
    result: Any = ABSENT
    fields: set[int] = field(default_factory=set)
    values: dict[int, Any] = field(default_factory=dict)
    """Those that it has made, by id."""
    varies: bool = False


@lru_cache(maxsize=4096)
def _branch(code: CodeType, fork: int, taken: int) -> frozenset[int]:
    """The instructions that run only if `taken` follows `fork`; or none, if others act instead."""
    steps, successors = code_names.instructions(code), bytecode.successors(code)

    def reach(pending: list[int]) -> set[int]:
        found = {fork, len(steps)}
        while pending:
            if (at := pending.pop()) not in found:
                found.add(at)
                pending += successors[at][0]
        return found

    own, other = reach([taken]), reach([it for it in successors[fork][0] if it != taken])
    acts = any(steps[at].opname in (*CALLS, "STORE_SUBSCR") for at in other - own)
    return frozenset(() if acts else own - other)


def _drops_values(code: CodeType, call: int) -> bool:
    """Whether a loop over the pairs from this call never reads their second halves."""
    steps = code_names.instructions(code)[call + 1 : call + 6]
    if [it.opname for it in steps[:3]] != ["GET_ITER", "FOR_ITER", "UNPACK_SEQUENCE"]:
        return False
    uses = [use for it in steps[3:] for use in code_names.named_by(it)]
    reads = (use for it in code_names.instructions(code) for use in code_names.named_by(it))
    return len(uses) > 1 and not uses[1][0] and (True, uses[1][1]) not in reads


class Watch:
    """Follows a block's looks at the entries of some containers."""

    def __init__(self, containers: Iterable[Any], constants: Iterable[int]) -> None:
        self._containers = {id(it): _Container(it) for it in containers}
        self._computed_from: dict[int, set[int]] = {it: set() for it in constants}
        """The fields behind each value that depends on nothing else in the block, all by id."""
        self._stacks: dict[FrameType, Stack] = {}
        self._subscript: tuple[FrameType, _Container, Any] | None = None
        """What the running instruction reads, if it is a subscript."""
        self._fillings: list[_Filling] = []
        self._written: set[int] = set()
        self._spent = 0.0
        self.is_following = True
        """Whether it has seen all that the block has done so far."""

    def give_up(self) -> None:
        """Stops following. What it has seen stands, except where a cache may be being filled."""
        for filling in self._fillings:
            del filling.container.cached[filling.key]
        self._fillings, self._stacks, self.is_following = [], {}, False

    def _spend(self, cost: float) -> None:
        self._spent += cost
        if self._spent > _PATIENCE:
            self.give_up()

    def has_missed(self, owner: Any, now: Any) -> bool:
        """Whether the block saw an entry of `owner` empty that holds `now`, and is no cache."""
        if not (known := self._containers.get(id(owner))):
            return False
        for key in (it for it in known.keys_seen_empty() if known.get(it) is now):
            cache = None if key in known.missed else known.cached.get(key)
            if not cache or cache.result is not now or cache.varies or cache.fields & self._written:
                return True
        return False

    def note_call(self, frame: FrameType) -> None:
        """Notes a call of a library's function."""
        self._spend(_CALL_COST)
        if not frame.f_code.co_filename.startswith(PACKAGE_FOLDER):
            return
        match frame.f_code.co_qualname:
            case "Launcher.launch":
                for argument in frame.f_locals["arguments"]:
                    kind = type(argument).__name__
                    used = id(argument.field if kind == "Use" else argument)
                    writes = kind == "Use" and argument.writes
                    self._written |= {used} if writes else set()
                    for filling in self._fillings:
                        filling.fields |= {used} if kind == "Use" or "Field" in kind else set()
                        filling.varies |= kind == "Draws"
            case "Value.__init__":
                for filling in self._fillings:
                    filling.values[id(frame.f_locals["self"])] = frame.f_locals["self"]
            case "Value._operand" | "Variable._operand" | "Variable.set" as name:
                for filling in self._fillings:
                    value = id(frame.f_locals["self"])
                    is_constant = value in self._computed_from or value in filling.values
                    filling.fields.update(self._computed_from.get(value, ()))
                    filling.varies |= name.startswith("Variable") or not is_constant

    def note(self, frame: FrameType, event: str, argument: Any) -> None:
        """Notes an event of the trace, in one of the script's functions."""
        try:
            self._note_event(frame, event, argument)
        except Exception:
            # The error would be raised in the script. Only the rules that read its code are left.
            self._containers = {}
            self.give_up()
        self._spend(event == "opcode")

    def _note_event(self, frame: FrameType, event: str, argument: Any) -> None:
        if event == "opcode":
            self._subscript = None
            stack = self._stacks.get(frame) or self._stacks.setdefault(frame, Stack())
            last = stack.index
            if passed := stack.step(frame):
                for filling in [it for it in self._fillings if it.frame is frame]:
                    self._follow(filling, last, stack.index)
                self._note_step(frame, *passed)
        elif event == "exception" and self._subscript and argument[0] is KeyError:
            self._miss(*self._subscript)
        elif event == "return":
            for filling in [it for it in self._fillings if it.frame is frame]:
                self._end(filling)
            self._stacks.pop(frame, None)
            if frame.f_back in self._stacks and frame.f_code.co_name != "__init__":
                self._stacks[frame.f_back].receive(argument)

    def _note_step(self, frame: FrameType, step: dis.Instruction, operands: list[Any]) -> None:
        name = step.opname
        if name in CALLS:
            return self._note_builtin(frame, callee(operands), operands[2:])
        for at, operand in enumerate(operands):
            if not (known := self._containers.get(id(operand))):
                continue
            if name in _SUBSCRIPTS and at == 0:
                for key in known.keys(as_slice(operands[1:]) if "SLICE" in name else operands[1]):
                    if name.startswith("BINARY"):
                        self._subscript = frame, known, key
                        self._read(frame, known, key)
                    elif key is not ABSENT:
                        known.assign(key)
                    else:
                        known.has_unknown_store = True
            elif name == "CONTAINS_OP" and at == 1 and known.is_dict:
                self._miss(frame, known, known.key(operands[0]))
            elif name in _READ_KEYS or ("JUMP_" in name and name.endswith(("TRUE", "FALSE"))):
                if known.is_dict and not dict.__len__(known.thing):
                    self._begin(frame, known, ABSENT)
            elif name in _READ_ITEMS or (name, at) == ("CONTAINS_OP", 1):
                self._read_all(known, has_values=not known.is_dict)
            elif name in _READ_ALL and step.argrepr not in ("%", "|="):
                self._read_all(known, has_values=True, has_keys=name == "COMPARE_OP")

    def _note_builtin(self, frame: FrameType, called: Any, arguments: list[Any]) -> None:
        """The script's own functions are traced. Others are taken to look at no entry."""
        index = self._stacks[frame].index
        if type(called) is Method and (known := self._containers.get(id(called.owner))):
            key = known.key(arguments[0]) if arguments else ABSENT
            steps = code_names.instructions(frame.f_code)
            is_dropped = steps[index + 1].opname == "POP_TOP"
            last = steps[index - 1 - (steps[index - 1].opname == "PRECALL")]
            if called.name == "setdefault" and last.opname == "BUILD_MAP":
                return  # It makes room for results.
            if called.name == "clear" or (called.name == "pop" and is_dropped):
                known.assign(key)
            elif called.name in ("get", "pop", "setdefault", "__contains__"):
                self._read(frame, known, key)
                self._miss(frame, known, key)
            elif called.name in ("items", "values", "copy", "count", "index"):
                has_values = not _drops_values(frame.f_code, index)
                self._read_all(known, has_values, has_keys=called.name != "copy")
        elif isinstance(called, BuiltinFunctionType | type):
            iterates = any(called is it for it in _ITERATE) or called.__module__ == "itertools"
            for known in filter(None, (self._containers.get(id(it)) for it in arguments)):
                if iterates or called is len or called is bool:
                    is_dropped = called is enumerate and _drops_values(frame.f_code, index)
                    self._read_all(known, iterates and not (known.is_dict or is_dropped))
                elif called is dict:
                    self._read_all(known, has_values=True, has_keys=False)

    def _read_all(self, known: _Container, has_values: bool, has_keys: bool = True) -> None:
        """A copy does not count as a look for keys, since settings are often copied whole."""
        # A cache may be measured as it is filled.
        if all(it.container is not known for it in self._fillings):
            if has_keys:
                known.read_keys()
            if has_values:
                known.read_values()

    def _read(self, frame: FrameType, known: _Container, key: Any) -> None:
        if key is ABSENT and not known.has_unknown_store:
            known.read_values()
        elif known.is_none(key):
            self._begin(frame, known, key)

    def _miss(self, frame: FrameType, known: _Container, key: Any) -> None:
        if key is not ABSENT and known.is_dict and known.is_absent(key):
            self._begin(frame, known, key)

    def _begin(self, frame: FrameType, known: _Container, key: Any) -> None:
        if key not in known.cached:
            known.cached[key] = _Filling(known, key, frame, self._stacks[frame].index)
            self._fillings.append(known.cached[key])

    def _follow(self, filling: _Filling, last: int, index: int) -> None:
        code = filling.frame.f_code
        if filling.branch is None:
            after = bytecode.successors(code)[last][0]
            if len(after) == 1 and index == after[0] and 0 < index - filling.look < _FORK_DISTANCE:
                return
            is_fork = len(after) > 1 or index not in after
            filling.branch = _branch(code, last, index) if is_fork else frozenset()
        if index not in filling.branch:
            self._end(filling)

    def _end(self, filling: _Filling) -> None:
        self._fillings = [it for it in self._fillings if it is not filling]
        known, is_whole = filling.container, filling.key is ABSENT
        if filling.branch:
            for key in dict.keys(known.thing) if is_whole else [filling.key]:
                known.cached[key] = replace(filling, result=known.get(key))
            if not filling.varies:
                self._computed_from |= dict.fromkeys(filling.values, filling.fields)
        if is_whole:
            known.read_keys()
