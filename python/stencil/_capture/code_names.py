"""The variables and attributes that a function's code names.

They come from its code object. Its syntax tree, where there is a source, only narrows them down.
They choose what is sent with a kernel, and a task that reads anything else fails.
"""

import ast
import dis
import inspect
import itertools
import linecache
import re
import sys
import warnings
from collections import defaultdict
from collections.abc import Iterable, Iterator
from contextlib import suppress
from functools import cached_property, lru_cache
from types import CodeType
from typing import Any, NamedTuple

import cloudpickle

REFLECTION = {
    *("getattr", "vars", "dir", "__dict__", "__getattribute__", "attrgetter", "methodcaller"),
    *("asdict", "astuple", "getmembers", "dumps", "eval", "exec", "globals", "hasattr"),
}
"""Code that has one of these words may read any attribute."""

_IDENTIFIER = re.compile(r"[^\W\d]\w*")


class Names:
    """The names in one code object and in those nested in it."""

    def __init__(self, code: CodeType) -> None:
        self._code = code
        self._all = frozenset(name for each in nested(code) for name in each.co_names)

    @cached_property
    def globals(self) -> tuple[str, ...]:
        """The global variables that it reads or assigns, in order."""
        found = set(cloudpickle.cloudpickle._extract_code_globals(self._code))
        # The body of a class looks its names up in another way.
        bodies = (it for it in nested(self._code) if not it.co_flags & inspect.CO_OPTIMIZED)
        return tuple(sorted(found.union(*(it.co_names for it in bodies))))

    @cached_property
    def words(self) -> frozenset[str]:
        """Every name that it may read as an attribute, including the identifiers in its strings.

        An attribute that it assigns is there too, with `=` after it.
        """
        nodes = _nodes(self._code)
        updated = {it.target for it in nodes if type(it) is ast.AugAssign}
        stores = {it for it in nodes if type(it) is ast.Attribute and type(it.ctx) is ast.Store}
        assigned = {it.attr for it in stores}
        read = {_name_in(it) for it in nodes if it not in stores or it in updated}
        words = {word for name in self._all - (assigned - read) for word in name.split(".")}
        if any(type(it) is ast.MatchClass and it.patterns for it in nodes):
            # Positional patterns read attributes that only the class names.
            words.add("getattr")
        strings = (_identifiers(each.co_consts) for each in nested(self._code))
        return frozenset(words.union((f"{name}=" for name in assigned), *strings))

    @cached_property
    def rebound(self) -> frozenset[str]:
        """The global and enclosing variables that its source declares, so as to assign them."""
        nodes = (it for it in _nodes(self._code) if isinstance(it, ast.Global | ast.Nonlocal))
        declared = frozenset(name for it in nodes for name in it.names)
        return declared & {*self.globals, *self._code.co_freevars}

    @cached_property
    def imports(self) -> tuple[tuple[str, int, tuple[str, ...]], ...]:
        """Each import statement's module, level and imported names."""
        found: list[tuple[str, int, tuple[str, ...]]] = []
        for it in (nodes := _nodes(self._code)):
            if type(it) is ast.Import:
                found += ((alias.name, 0, ()) for alias in it.names)
            elif type(it) is ast.ImportFrom:
                found.append((it.module or "", it.level, tuple(alias.name for alias in it.names)))
        # Where no source tells what a name is, it is taken for a module if there is such a one.
        unknown = tuple(sorted(self._all - {*map(_name_in, nodes), *self.globals}))
        found += ((name, 0, unknown) for name in unknown if name in sys.modules)
        return tuple(it for it in found if it[0] in self._all)

    def __getattr__(self, name: str) -> Any:
        return getattr(_older(self._code), name)


@lru_cache(maxsize=1 << 16)
def names(code: CodeType) -> Names:
    """The names in `code`."""
    return Names(code)


@lru_cache(maxsize=8192)
def nested(code: CodeType) -> tuple[CodeType, ...]:
    """`code`, and the code of every function and class that is defined in it."""
    inner = (nested(each) for each in code.co_consts if isinstance(each, CodeType))
    return code, *itertools.chain.from_iterable(inner)


@lru_cache(maxsize=8192)
def literal_keys(code: CodeType, name: str = "") -> Any:
    """If `code` uses the variable `name` only as in `rates["heat"]`, the keys that it uses."""
    if not name:
        return _literal_keys(code)
    keys, uses = [], 0
    for node in _nodes(code):
        match node:
            case ast.Subscript(ast.Name(owner), ast.Constant(str(key)), ast.Load()) if (
                owner == name
            ):
                keys.append(key)
            case ast.Name(used) if used == name:
                uses += 1
    is_its_source = set(keys) <= {it for each in nested(code) for it in each.co_consts}
    return tuple(keys) if len(keys) == uses and is_its_source else ()


def _nodes(code: CodeType) -> list[ast.AST]:
    """The nodes of the syntax tree that begin on the lines of `code`."""
    by_line = _nodes_by_line("".join(linecache.getlines(code.co_filename)))
    last = max((line or 0 for each in nested(code) for _, _, line in each.co_lines()), default=0)
    return [it for line in range(code.co_firstlineno, last + 1) for it in by_line.get(line, ())]


@lru_cache(maxsize=32)
def _nodes_by_line(source: str) -> dict[int, list[ast.AST]]:
    found = defaultdict(list)
    with suppress(SyntaxError, ValueError), warnings.catch_warnings(action="ignore"):
        for node in ast.walk(ast.parse(source)):
            found[getattr(node, "lineno", -1)].append(node)
    return found


def _name_in(node: ast.AST) -> str | None:
    match node:
        case ast.Attribute(attr=name) | ast.Name(name) | ast.alias(name):
            return name
        case ast.ImportFrom(module):
            return module
    return None


def _identifiers(constants: tuple[object, ...] | frozenset[object]) -> Iterator[str]:
    for constant in constants:
        if isinstance(constant, tuple | frozenset):
            yield from _identifiers(constant)
        # Prose, such as a docstring, names no attribute unless it is a format string.
        elif isinstance(constant, str) and (" " not in constant or "{" in constant):
            yield from _IDENTIFIER.findall(constant)


# What follows reads bytecode, and goes with its last user.
_NAMES_A_VARIABLE = re.compile(r"(LOAD|STORE|DELETE)_(?:FAST|NAME|GLOBAL|DEREF|CLOSURE|FROM_DICT)")
_NAMES_A_GLOBAL = re.compile(r"(LOAD|STORE|DELETE)_(NAME|GLOBAL)")
_OUTER_LOADS = {"LOAD_DEREF", "LOAD_GLOBAL", "LOAD_NAME"}
_ATTRIBUTE_LOADS = {"LOAD_ATTR", "LOAD_METHOD"}
_GLOBAL_READS = {"LOAD_GLOBAL", "LOAD_NAME", "DELETE_GLOBAL"}
SETTERS = {"setattr", "patch", "__dict__", "vars"}
_CHANGE_ITEMS = {"append", "insert", "extend", "remove", "pop", "setdefault", "update"}
_CONSTANTS = {"LOAD_CONST", "LOAD_SMALL_INT"}
_CALLS = {"PRECALL", "CALL"}
_WALKED_MAX = 1 << 17
"""A walk through more functions than a cache holds would find none of them there."""


class _Older(NamedTuple):
    """The names in one code object and in those nested in it."""

    globals: tuple[str, ...]
    """The global variables that it reads or assigns, in order."""
    globals_read: frozenset[str]
    rebound: frozenset[str]
    """The global and enclosing variables that it assigns."""
    words: frozenset[str]
    """Every name that it may read as an attribute, including the identifiers in its strings."""
    read: frozenset[str]
    """The attributes that it reads with a dot."""
    assigned: frozenset[str]
    """The attributes that it assigns."""
    stores: frozenset[tuple[str, str]]
    """The last two names of each target such as `ocean.eos.table`. For `ocean.hooks["ice"]` the
    second is `[ice]`, and for a call such as `ocean.stages.append` it is `[]`. Any change to a
    container's items also gives `[*]`."""
    imports: tuple[tuple[str, int, tuple[str, ...]], ...]
    """Each import statement's module, level and imported names."""
    reads_any_variable: bool
    """Whether it uses the environment other than by looking up a literal name."""
    borrowed: frozenset[str]
    """The names that it imports, or reads as attributes of anything but `self`."""


@lru_cache(maxsize=8192)
def instructions(code: CodeType) -> list[dis.Instruction]:
    """The instructions of `code`, without those that do nothing that a script could see."""
    return [
        it for it in dis.get_instructions(code) if it.opname not in ("EXTENDED_ARG", "PUSH_NULL")
    ]


@lru_cache(maxsize=8192)
def variables(code: CodeType) -> dict[int, list[tuple[bool, str]]]:
    """By its offset, the variables that each instruction reads (True) and assigns (False).

    From Python 3.12, a comprehension is part of the code around it. It sets aside the variables
    that are named as its own are, and puts them back when it ends or raises. All that is left out.
    """
    steps = instructions(code)
    found = {step.offset: named_by(step) for step in steps}
    for at, step in enumerate(steps):
        if step.opname == "LOAD_FAST_AND_CLEAR":
            loop = next(it for it in steps[at:] if it.opname in ("FOR_ITER", "GET_ANEXT"))
            end = loop.argval if loop.opname == "FOR_ITER" else loop.offset
            for later in steps[at:]:
                uses = found[later.offset]
                if later.offset <= end:
                    uses[:] = [use for use in uses if use[1] != step.argval]
                elif "STORE_FAST" in later.opname and (False, step.argval) in uses:
                    uses.remove((False, step.argval))
                    break
        elif step.opname == "RERAISE":
            before = reversed(steps[:at])
            for earlier in itertools.takewhile(lambda it: "STORE_FAST" in it.opname, before):
                found[earlier.offset] = []
    return found


@lru_cache(maxsize=8192)
def own_variables(code: CodeType) -> frozenset[str]:
    """The local variables of `code`, without outer ones whose names a comprehension has too."""
    outer = {it.argval for it in instructions(code) if _NAMES_A_GLOBAL.fullmatch(it.opname)}
    return frozenset({*code.co_varnames, *code.co_cellvars} - outer - {*code.co_freevars})


def named_by(step: dis.Instruction) -> list[tuple[bool, str]]:
    """The same for one instruction, whosever they are. From Python 3.13, it may name two."""
    verbs = [] if step.opname == "LOAD_FAST_AND_CLEAR" else _NAMES_A_VARIABLE.findall(step.opname)
    names = step.argval if isinstance(step.argval, tuple) else [step.argval]
    return [(verb != "STORE", name) for verb, name in zip(verbs, names, strict=False)]


def _is_subscript(step: dis.Instruction) -> bool:
    return step.opname == "BINARY_SUBSCR" or (step.opname, step.argrepr) == ("BINARY_OP", "[]")


@lru_cache(maxsize=_WALKED_MAX)
def _older(code: CodeType) -> _Older:
    """Reads the names out of `code`."""
    steps = [step for each in nested(code) for step in instructions(each)]

    def named_by(*verbs: str) -> frozenset[str]:
        return frozenset(step.argval for step in steps if step.opname in verbs)

    words, assigned, imports, reads_any = set(), set(named_by("STORE_ATTR")), [], False
    for at, step in enumerate(steps):
        if step.opname == "IMPORT_NAME":
            imports.append((step.argval, steps[at - 2].argval, steps[at - 1].argval or ()))
        if step.opname == "MATCH_CLASS" and step.arg:
            # Positional patterns read attributes that only the class names.
            words.add("getattr")
        if step.opcode in dis.hasname and step.opname != "STORE_ATTR":
            words.update(step.argval.split("."))
            if step.argval in ("environ", "environb", "getenv", "expandvars"):
                reads_any |= not _is_literal_lookup(steps[at + 1 : at + 6])
    for each in nested(code):
        words.update(_identifiers(each.co_consts))
        if not SETTERS.isdisjoint(each.co_names):
            assigned.update(_identifiers(each.co_consts))
    words.update(f"{name}=" for name in named_by("STORE_ATTR"))
    globals_read, stored = named_by(*_GLOBAL_READS), named_by("STORE_GLOBAL")
    rebound = stored | (named_by("STORE_DEREF") & {*code.co_freevars})
    sets = globals_read, rebound, frozenset(words), named_by(*_ATTRIBUTE_LOADS), frozenset(assigned)
    stores = frozenset(
        (owner.argval[-1] if type(owner.argval) is tuple else owner.argval, step.argval)
        for owner, step in itertools.pairwise(steps)
        if step.opname == "STORE_ATTR" and "LOAD" in owner.opname and "CONST" not in owner.opname
    )
    stores |= {*_items_stored(steps), *((it, "[*]") for it in _containers_changed(steps))}
    borrowed = named_by("IMPORT_FROM") | {
        step.argval
        for owner, step in itertools.pairwise(steps)
        if step.opname in _ATTRIBUTE_LOADS and not owner.argrepr.endswith("self")
    }
    used = tuple(sorted(globals_read | stored))
    return _Older(used, *sets, stores, tuple(imports), reads_any, borrowed)


def _items_stored(steps: list[dis.Instruction]) -> Iterator[tuple[str, str]]:
    for owner, step, after in zip(steps, steps[1:], steps[2:], strict=False):
        if owner.opname in _ATTRIBUTE_LOADS or owner.opname in _OUTER_LOADS:
            if step.opname in _ATTRIBUTE_LOADS and step.argval in ("append", "insert", "extend"):
                yield owner.argval, "[]"
            elif (step.opname, after.opname) == ("LOAD_CONST", "STORE_SUBSCR"):
                yield owner.argval, f"[{step.argval}]"


def _containers_changed(steps: list[dis.Instruction]) -> Iterator[str]:
    for at, step in enumerate(steps):
        before: Iterable[dis.Instruction] = ()
        if step.opname in _ATTRIBUTE_LOADS and step.argval in _CHANGE_ITEMS:
            before = steps[at - 1 : at]
        elif step.opname in ("STORE_SUBSCR", "DELETE_SUBSCR"):
            # The container's expression begins where the whole target does, and its key's later.
            before = (
                it for it in reversed(steps[max(at - 40, 0) : at]) if _start(it) == _start(step)
            )
        for owner in itertools.islice(before, 1):
            if owner.opname in _ATTRIBUTE_LOADS or owner.opname in _OUTER_LOADS:
                yield owner.argval


def _start(step: dis.Instruction) -> object:
    return step.positions and (step.positions.lineno, step.positions.col_offset)


@lru_cache(maxsize=_WALKED_MAX)
def _literal_keys(code: CodeType) -> dict[str, list[str]]:
    """For each outer variable that `code` reads only as in `rates["heat"]`, the keys it uses."""
    keys: dict[str, list[str]] = {}
    whole = set()
    for each in nested(code):
        steps = instructions(each)
        for at, step in enumerate(steps):
            if step.opname in _OUTER_LOADS:
                key, *use = steps[at + 1 : at + 3]
                is_literal = key.opname == "LOAD_CONST" and type(key.argval) is str
                if is_literal and use and _is_subscript(use[0]):
                    keys.setdefault(step.argval, []).append(key.argval)
                else:
                    whole.add(step.argval)
    return {name: keys[name] for name in keys.keys() - whole}


def _is_literal_lookup(steps: list[dis.Instruction]) -> bool:
    """Whether `steps` continue as `["NAME"]`, `.get("NAME", 1)` or `("NAME")` does."""
    rest = [step for step in steps if step.argval != "get"]
    literals = len([*itertools.takewhile(lambda it: it.opname in _CONSTANTS, rest)])
    taker = rest[literals:][:1]
    return literals > 0 and any(_is_subscript(it) or it.opname in _CALLS for it in taker)
