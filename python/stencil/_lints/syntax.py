"""Finds the statement that a frame is running, in the syntax tree of its source.

Files, notebooks' cells and `python -c` have a source. Standard input and strings that are given to
`exec` have none, and neither has code whose file was edited before Stencil could read it.
"""

import ast
import itertools
import linecache
import os
import sys
import threading
import time
import warnings
from collections.abc import Iterator
from functools import lru_cache
from pathlib import Path
from types import CodeType, FrameType

from stencil._capture.code_names import nested
from stencil._capture.origin import is_users, users_frames
from stencil._lints import frames

SCOPES = (ast.Module, ast.FunctionDef, ast.AsyncFunctionDef, ast.ClassDef)
FUNCTIONS = (ast.FunctionDef, ast.AsyncFunctionDef, ast.Lambda)

_remembered: dict[str, str] = {}
"""By its path, what each of the user's files held when it was first seen."""


def remember_sources() -> None:
    """Reads the user's files now, so that they may be edited while a long job runs."""
    paths = [vars(it).get("__file__") for it in [*sys.modules.values()] if is_users(it)]
    paths += (it.f_code.co_filename for it in users_frames())
    for path in map(str, filter(None, paths)):
        if path not in _remembered:
            _remembered[path] = _read(path)


def statements(frame: FrameType) -> tuple[ast.AST, ...] | None:
    """The function, class or module that `frame` runs, and then each statement that it is in, from
    the outermost to the innermost. Returns None if its source is not known."""
    return _statements(frame.f_code, frame.f_code.co_filename, frame.f_lasti)


_parsing = threading.RLock()


def parse(source: str) -> ast.Module:
    """Like `ast.parse`, which fails in CPython 3.11 if two threads are in it at once."""
    with _parsing:
        return ast.parse(source)


def is_cell(frame: FrameType) -> bool:
    """Whether `frame` runs a piece of a module, as in a notebook, where more code may follow."""
    is_whole = frame.f_code.co_filename == frame.f_globals.get("__file__")
    return frames.is_global(frame) and not is_whole


def walk_scope(node: ast.AST) -> Iterator[ast.AST]:
    """All the nodes below `node`, but for what lies within functions and classes there."""
    for child in ast.iter_child_nodes(node):
        yield child
        if not isinstance(child, (*SCOPES, ast.Lambda)):
            yield from walk_scope(child)


def definitions(code: CodeType) -> list[ast.AST]:
    """The functions that begin on the lines of `code`. Without its source, there are none."""
    tree = _parse(_source(code, code.co_filename) or "")
    first = code.co_firstlineno
    last = max(line or 0 for it in nested(code) for *_, line in it.co_lines())
    near = (it for it in getattr(tree, "body", ()) if it.lineno <= last and first <= it.end_lineno)
    nodes = (it for statement in near for it in ast.walk(statement))
    return [it for it in nodes if isinstance(it, FUNCTIONS) and first <= it.lineno <= last]


@lru_cache(maxsize=4096)
def _statements(code: CodeType, path: str, offset: int) -> tuple[ast.AST, ...] | None:
    line, _, column, _ = next(itertools.islice(code.co_positions(), offset // 2, None))
    if not line or not (source := _source(code, path)) or not (tree := _parse(source)):
        return None
    if column is None:  # Python was started with `-X no_debug_ranges`.
        text = source.split("\n")[line - 1]
        column = len(text) - len(text.lstrip())
    # This walk is breadth first, so it meets outer statements before inner ones.
    around: list[ast.AST] = [tree]
    for it in ast.walk(tree):
        if isinstance(it, ast.stmt):
            end = it.end_lineno or 0, it.end_col_offset or 0
            around += [it] if (it.lineno, it.col_offset) <= (line, column) < end else []
    scopes = [at for at, it in enumerate(around[:-1]) if isinstance(it, SCOPES)]
    return tuple(around[scopes[-1] :]) if scopes else None


def _source(code: CodeType, path: str) -> str | None:
    """The text that `code` was compiled from."""
    current = _read(path)
    command = sys.orig_argv if path == "<string>" else ()
    for source in filter(None, (_remembered.get(path), current, *command)):
        if code in _compile(source):
            return source
    # Notebooks and test runners rewrite a tree before they compile it, so their code differs.
    return None if path == "<string>" or _may_have_been_edited(path) else current


def _read(path: str) -> str:
    linecache.checkcache(path)
    return "".join(linecache.getlines(path))


def _may_have_been_edited(path: str) -> bool:
    """Whether the text at `path` comes from a file that has changed since this process began."""
    entry = linecache.cache.get(path, ())
    modified = entry[1] if len(entry) > 1 else None
    ticks = int(Path("/proc/self/stat").read_bytes().rpartition(b")")[2].split()[19])
    age = time.clock_gettime(time.CLOCK_BOOTTIME) - ticks / os.sysconf("SC_CLK_TCK")
    return modified is not None and modified > time.time() - age


@lru_cache(maxsize=64)
def _parse(source: str) -> ast.Module | None:
    try:
        with warnings.catch_warnings(action="ignore"):
            return parse(source)
    except (SyntaxError, ValueError):
        return None


@lru_cache(maxsize=64)
def _compile(source: str) -> frozenset[CodeType]:
    try:
        with warnings.catch_warnings(action="ignore"):
            # Python opens the file that is named if there is a syntax error.
            return frozenset(nested(compile(source, os.devnull, "exec", dont_inherit=True)))
    except (SyntaxError, ValueError):
        return frozenset()
