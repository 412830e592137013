"""Works out the operands of a traced function's instructions, since Python does not show its stack.

It runs none of the script's code, so what only that could tell is `ABSENT`.
"""

from __future__ import annotations

import bisect
import dis
import inspect
import operator
import re
import sys
from collections import Counter
from contextlib import suppress
from functools import lru_cache, partial
from numbers import Number
from types import BuiltinMethodType, CodeType, FrameType, MemberDescriptorType
from typing import Any, NamedTuple

from stencil._capture import code_names
from stencil._capture.introspect import ABSENT
from stencil._lints import bytecode

ARE_KNOWN = sys.version_info[:2] in ((3, 11), (3, 13))
"""Whether this can follow the Python that is running.

Under 3.12, a trace that reads a module's variables overwrites those of its comprehensions.
"""
CALLS = ("CALL", "CALL_KW")
_GIVES_NOTHING = re.compile(r"POP_|STORE_|DELETE_|JUMP_[FB]|NOP|EXTENDED_ARG|KW_NAMES|PRECALL")
_ARITHMETIC = {"+": operator.add, "-": operator.sub, "%": operator.mod, "//": operator.floordiv}
_BINARY = {"BINARY_SUBSCR", "BINARY_OP", "COMPARE_OP", "CONTAINS_OP", "STORE_SUBSCR"}


class Method(NamedTuple):
    """A method of a dictionary or a list."""

    owner: Any
    name: str


@lru_cache(maxsize=4096)
def _depths(code: CodeType) -> dict[int, tuple[int, int]]:
    """By its offset, each instruction's index, and the depth of the stack before it."""
    steps, successors = code_names.instructions(code), bytecode.successors(code)
    at_or_after = partial(bisect.bisect_left, [it.offset for it in steps])
    # These are not among the steps, but each takes a place on the stack.
    nulls = Counter(
        at_or_after(it.offset) for it in dis.get_instructions(code) if it.opname == "PUSH_NULL"
    )
    entries = dis.Bytecode(code).exception_entries  # type: ignore[attr-defined]
    pending = [(at_or_after(it.target), it.depth + it.lasti + 1) for it in entries] + [(0, 0)]
    found: dict[int, tuple[int, int]] = {}
    while pending:
        at, depth = pending.pop()
        if at < len(steps) and steps[at].offset not in found:
            depth += nulls[at]
            found[steps[at].offset] = at, depth
            for after in successors[at][0]:
                pending.append((after, max(0, depth + _effect(steps[at], after != at + 1))))
    return found


def _effect(step: dis.Instruction, is_jump: bool = False) -> int:
    # Python 3.11 says that `PRECALL` takes the arguments.
    if step.opname in ("PRECALL", "CALL"):
        return 0 if step.opname == "PRECALL" else -1 - step.argval
    return dis.stack_effect(step.opcode, step.arg, jump=is_jump)


def is_key(thing: Any) -> bool:
    """Whether it is known, and can be hashed and compared without running the script's code."""
    if isinstance(thing, tuple):
        return all(map(is_key, thing))
    kind: Any = type(thing)
    is_by_identity = kind.__eq__ is object.__eq__ and thing is not ABSENT
    is_number = kind in (bool, int, float) or (
        kind.__module__ == "numpy" and isinstance(thing, Number)
    )
    return kind.__hash__ is not None and (is_by_identity or is_number or isinstance(thing, str))


class Stack:
    """A copy of one frame's stack."""

    def __init__(self) -> None:
        self.items: list[Any] = []
        self.index = -1
        """That of the instruction which is running."""
        self._may_call = False

    def step(self, frame: FrameType) -> tuple[dis.Instruction, list[Any]] | None:
        """Passes the next instruction. Returns it with its operands, if it may read an entry."""
        code, stack = frame.f_code, self.items
        if not (place := _depths(code).get(bytecode.announced(code, frame.f_lasti))):
            return None
        index, depth = place
        if index == self.index and code.co_code[frame.f_lasti - 2] == dis.EXTENDED_ARG:
            return None  # Its prefix has been announced already.
        self.index, step = index, code_names.instructions(code)[index]
        name, after = step.opname, max(0, depth + _effect(step))
        stack[:] = (stack + [ABSENT] * depth)[:depth]
        count = 2 if name in _BINARY else 3 if name.endswith("_SLICE") else 1
        if name.startswith(("CALL", "BUILD_")):
            count = depth - after + 1
        operands = ([ABSENT] * count + stack)[len(stack) :]
        self._may_call = not any(isinstance(it, BuiltinMethodType | type) for it in operands[:2])
        if name == "SWAP" and depth >= step.argval:
            stack[-1], stack[-step.argval] = stack[-step.argval], stack[-1]
            return None
        if name == "COPY":
            made = [stack[-step.argval] if depth >= step.argval else ABSENT]
        elif uses := code_names.named_by(step):
            # One instruction may assign a variable and then read it.
            is_assigned = not uses[0][0]
            made = [
                operands[0] if is_assigned and it == uses[0][1] else _variable(frame, it)
                for is_read, it in uses
                if is_read
            ]
        else:
            made = [] if _GIVES_NOTHING.match(name) else [_result(step, operands)]
        kept = min(depth, after) if not made else min(depth, max(0, after - len(made)))
        if bytecode.attribute_verb(step) == "LOAD" or name.startswith("UNPACK_"):
            kept = max(0, depth - 1)
        stack[kept:] = [ABSENT] * (after - kept - len(made)) + made
        return step, operands

    def receive(self, value: Any) -> None:
        """Notes what a function has returned to the instruction that is running."""
        if self.items and self._may_call:
            self.items[-1] = value


def callee(operands: list[Any]) -> Any:
    """What a call calls. Python's versions put that in different places."""
    found = operands[1] if operands[0] is ABSENT else operands[0]
    return Method(found.__self__, found.__name__) if _is_method(found) else found


def as_slice(bounds: list[Any]) -> Any:
    """The slice with these bounds, if they are known."""
    is_known = all(it is None or type(it) is int for it in bounds) and 0 not in bounds[2:]
    return slice(*bounds) if is_known else ABSENT


def _is_method(thing: Any) -> bool:
    return type(thing) is BuiltinMethodType and isinstance(thing.__self__, dict | list)


def _variable(frame: FrameType, name: str) -> Any:
    found = bytecode.variable(frame, name)
    return frame.f_builtins.get(name, ABSENT) if found is ABSENT else found


def _result(step: dis.Instruction, operands: list[Any]) -> Any:
    name, first = step.opname, operands[0] if operands else ABSENT
    if name == "LOAD_CONST":
        return step.argval
    if name == "BUILD_TUPLE":
        return tuple(operands)
    if name == "BUILD_SLICE":
        return as_slice(operands)
    if name in CALLS:
        called, last = callee(operands), operands[-1]
        if type(called) is Method and called.name == "keys":
            return called.owner
        if type(called) is Method and called.name in ("get", "setdefault"):
            return _item(called.owner, operands[2]) if len(operands) > 2 else ABSENT
        return len(last) if called is len and type(last) in (list, tuple, dict) else ABSENT
    if first is ABSENT:
        return ABSENT
    if bytecode.attribute_verb(step) == "LOAD" and "SUPER" not in name:
        return _attribute(first, step.argval)
    if name == "BINARY_SUBSCR":
        return _item(*operands)
    if all(type(it) in (int, str) for it in operands):
        with suppress(ArithmeticError, TypeError, ValueError):
            if name == "BINARY_OP" and step.argrepr in _ARITHMETIC:
                return _ARITHMETIC[step.argrepr](*operands)
            if (name, step.argrepr) == ("BINARY_OP", "*") and str not in map(type, operands):
                return first * operands[1]
            if name == "FORMAT_SIMPLE" or (name, step.arg) == ("FORMAT_VALUE", 0):
                return str(first)
            if name == "BUILD_STRING":
                return "".join(operands)
    return ABSENT


def _item(owner: Any, key: Any) -> Any:
    if isinstance(owner, dict) and is_key(key):
        return dict.get(owner, key, ABSENT)
    if type(owner) in (list, tuple) and type(key) is int and -len(owner) <= key < len(owner):
        return owner[key]
    return ABSENT


def _attribute(owner: Any, name: str) -> Any:
    found = inspect.getattr_static(owner, name, ABSENT)
    if type(found) is type(dict.get) and isinstance(owner, dict | list):
        return Method(owner, name)
    if type(found) is MemberDescriptorType:
        return getattr(owner, name, ABSENT)
    return ABSENT if hasattr(type(found), "__get__") else found
