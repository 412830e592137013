"""The variables and attributes that a function's code names.

They come from its code object. Its syntax tree, where there is a source, only narrows them down.
They choose what is sent with a kernel, and a task that reads anything else fails.
"""

import ast
import inspect
import itertools
import linecache
import re
import sys
import warnings
from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress
from functools import cached_property, lru_cache
from types import CodeType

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
    def read(self) -> frozenset[str]:
        """The attributes that its source reads with a dot."""
        nodes = _nodes(self._code)
        updated = {it.target for it in nodes if type(it) is ast.AugAssign}
        dotted = (it for it in nodes if type(it) is ast.Attribute)
        return frozenset(it.attr for it in dotted if type(it.ctx) is not ast.Store or it in updated)

    @cached_property
    def words(self) -> frozenset[str]:
        """Every name that it may read as an attribute, including the identifiers in its strings.

        An attribute that it assigns is there too, with `=` after it.
        """
        nodes = _nodes(self._code)
        dotted = {it for it in nodes if type(it) is ast.Attribute}
        assigned = {it.attr for it in dotted if type(it.ctx) is ast.Store}
        read = {*self.read, *(_name_in(it) for it in nodes if it not in dotted)}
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
def literal_keys(code: CodeType, name: str) -> tuple[str, ...]:
    """If `code` uses the variable `name` only as in `rates["heat"]`, the keys that it uses."""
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
