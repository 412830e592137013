"""What a function's bytecode says about the variables and attributes that it can reach."""

import dis
import itertools
import re
from collections import Counter
from collections.abc import Iterator
from functools import lru_cache
from types import CodeType
from typing import Literal, NamedTuple

_IDENTIFIER = re.compile(r"[^\W\d]\w*")
Kind = Literal["local", "cell", "global", "attribute"]
_LOADS: dict[str, Kind] = {
    "LOAD_DEREF": "cell",
    "LOAD_GLOBAL": "global",
    "LOAD_NAME": "global",
    "LOAD_ATTR": "attribute",
    "LOAD_METHOD": "attribute",
    "IMPORT_FROM": "attribute",
}
_GLOBALS = {"LOAD_GLOBAL", "LOAD_NAME", "STORE_GLOBAL", "DELETE_GLOBAL"}
_CALLS = {"PRECALL", "CALL"}


class Names(NamedTuple):
    """The names in one code object and in those nested in it."""

    globals: tuple[str, ...]
    words: frozenset[str]
    """Every name that it may read as an attribute, including the identifiers in its strings."""
    assigned: frozenset[str]
    """The attributes that it assigns."""
    imports: tuple[tuple[str, int, tuple[str, ...]], ...]
    """Each import statement's module, level and imported names."""
    reads_any_variable: bool
    """Whether it uses the environment other than by looking up a literal name."""


@lru_cache(maxsize=8192)
def nested(code: CodeType) -> tuple[CodeType, ...]:
    """`code`, and the code of every function and class that is defined in it."""
    inner = (nested(each) for each in code.co_consts if isinstance(each, CodeType))
    return code, *itertools.chain.from_iterable(inner)


@lru_cache(maxsize=8192)
def names(code: CodeType) -> Names:
    """Reads the names out of `code`."""
    variables, words, assigned, imports, reads_any = set(), set(), set(), [], False
    for each in nested(code):
        steps = [step for step in dis.get_instructions(each) if step.opname != "EXTENDED_ARG"]
        for at, step in enumerate(steps):
            if step.opname in _GLOBALS:
                variables.add(step.argval)
            if step.opname == "IMPORT_NAME":
                imports.append((step.argval, steps[at - 2].argval, steps[at - 1].argval or ()))
            if step.opname == "STORE_ATTR":
                assigned.add(step.argval)
            elif step.opcode in dis.hasname:
                words.update(step.argval.split("."))
                if step.argval in ("environ", "environb", "getenv", "expandvars"):
                    reads_any |= not _is_literal_lookup(steps[at + 1 : at + 6])
        words.update(_identifiers(each.co_consts))
    return Names(
        tuple(sorted(variables)), frozenset(words), frozenset(assigned), tuple(imports), reads_any
    )


@lru_cache(maxsize=8192)
def loads(code: CodeType, after: int = -1) -> Counter[tuple[Kind, str]]:
    """How often `code` itself reads each name, in the part that can run `after` an offset."""
    steps = list(dis.get_instructions(code))
    loops = [(s.argval, s.offset) for s in steps if "BACKWARD" in s.opname]
    for start, end in sorted(loops, reverse=True):
        if start <= after <= end:
            after = start
    found: Counter[tuple[Kind, str]] = Counter()
    for step in (step for step in steps if step.offset >= after):
        if step.opname in _LOADS:
            found[_LOADS[step.opname], step.argval] += 1
        elif "LOAD_FAST" in step.opname:
            variables = step.argval if isinstance(step.argval, tuple) else (step.argval,)
            found.update(("local", name) for name in variables)
    return found


def _identifiers(constants: tuple[object, ...] | frozenset[object]) -> Iterator[str]:
    for constant in constants:
        if isinstance(constant, tuple | frozenset):
            yield from _identifiers(constant)
        # Prose, such as a docstring, names no attribute unless it is a format string.
        elif isinstance(constant, str) and (" " not in constant or "{" in constant):
            yield from _IDENTIFIER.findall(constant)


def _is_literal_lookup(steps: list[dis.Instruction]) -> bool:
    """Whether `steps` continue as `["NAME"]`, `.get("NAME", 1)` or `("NAME")` does."""
    rest = [s.opname for s in steps if s.opname != "PUSH_NULL" and s.argval != "get"]
    if rest[:2] == ["LOAD_CONST", "BINARY_SUBSCR"]:
        return True
    return any(rest[:n] == ["LOAD_CONST"] * n and _CALLS & {*rest[n : n + 1]} for n in (1, 2))
