"""Finds the variables of f2py's modules that the script has set from afar.

Not all that has changed is sent. A routine that the driver has called may have raised a public flag
for private tables, which a host would then never fill. So once it has filled any, what looks like
a flag is sent only if the user's code assigns it by name.
"""

import ast
import copy
import functools
import json
import linecache
import subprocess
import sys
from collections.abc import Callable, Collection
from contextlib import suppress
from typing import Any

import numpy as np

from stencil._capture import fortran
from stencil._capture.guards import Guards
from stencil._capture.origin import is_users
from stencil._capture.settings import Assignment
from stencil._shipping import fortran_tables

_ANY = "<any name>"
_SMALL_ITEMS = 512
_Place = tuple[str, tuple[str, str]]
_set_up: dict[_Place, str] = {}
"""The digests of the variables that set-up calls have changed, as they will in each host."""
_differed: dict[Any, set[str]] = {}
_tables: dict[str, bytes] = {}
"""The digest of each module's private variables, for as long as only set-up calls change them."""


def call_setup(function: Callable[[], object]) -> tuple[Assignment, ...]:
    """Calls a set-up function, and notes what it changes. Returns the small variables before it."""
    before = _variables()
    small = {at: copy.copy(it) for at, it in before.items() if np.size(it) <= _SMALL_ITEMS}
    digests = {at: fortran.digest(it) for at, it in before.items()}
    unlike_hosts = {home for home, _ in before if _has_own_tables(home)}
    function()
    for home in {home for home, _, _ in fortran.wrapped()} - unlike_hosts:
        _tables[home] = fortran_tables.digest(home)
    for at, value in _variables().items():
        if digests.get(at) != (digest := fortran.digest(value)):
            _set_up[at] = digest
    return tuple((*at, value) for at, value in small.items())


def add(
    packages: Collection[str], meant: list[Assignment], spare: list[Assignment], guards: Guards
) -> dict[str, bytes]:
    """Adds those that any code of the user's may have set, from when they first differ.

    Returns stamps, since a host that has been given one can no longer run an earlier launch.
    """
    stamps, sent = {}, {it[:2] for it in meant}
    for module, name, block in fortran.wrapped() if packages else ():
        if module.partition(".")[0] in packages and (variables := fortran.variables(block)):
            said, differed = _said(), _differed.setdefault(block, set())
            for variable, value in variables.items():
                if (at := (module, (name, variable))) not in sent and {variable, _ANY} & said:
                    kept = None if value is None else value.copy("K")
                    guards.equals(block, block, variable, kept)
                    in_hosts = _set_up.get(at) or _fresh(module, name).get(variable)
                    differs = fortran.digest(kept) != in_hosts
                    is_doubtful = f"{variable}=" not in said and _is_flag(kept, in_hosts)
                    if differs and not (is_doubtful and _has_own_tables(module)):
                        differed.add(variable)
                    if variable in differed:
                        (meant if differs else spare).append((*at, kept))
            stamps[f"{module}.{name}"] = " ".join(sorted(differed)).encode()
            guards.items(differed)
            # A module that is imported later may set more.
            guards.keys(sys.modules)
    return stamps


def _has_own_tables(module: str) -> bool:
    return fortran_tables.digest(module) != _tables.get(module, b"")


def _is_flag(value: Any, in_hosts: str | None) -> bool:
    """Whether it is a logical variable, which f2py shows as an integer, or one that was zero."""
    if value is None or value.ndim or value.dtype.kind not in "bi":
        return False
    return value in (0, 1, -1) or fortran.digest(np.zeros_like(value)) == in_hosts


def _variables() -> dict[_Place, Any]:
    blocks = ((home, name, fortran.variables(block)) for home, name, block in fortran.wrapped())
    return {(home, (name, key)): it[key] for home, name, it in blocks for key in it}


def _said() -> set[str]:
    """The attributes that the user's modules and a notebook's cells name."""
    scopes = [vars(it) for it in [*sys.modules.values()] if is_users(it)]
    texts = ["".join(linecache.getlines(scope.get("__file__") or "")) for scope in scopes]
    texts += (cell for scope in scopes for cell in scope.get("_ih", ()))
    return set().union(*map(_attributes, texts))


@functools.cache
def _attributes(text: str) -> set[str]:
    """Those that it assigns come with `=` too, and `_ANY` stands for names that it computes."""
    found, nodes = set[str](), []
    with suppress(SyntaxError):
        nodes = [*ast.walk(ast.parse(text))]
    for node in nodes:
        match node:
            case ast.Attribute(ast.Name("self" | "cls")):
                pass
            case (
                ast.Attribute(_, name, ast.Store())
                | ast.Subscript(ast.Attribute(_, name), _, ast.Store())
                | ast.Call(ast.Name("setattr"), [_, ast.Constant(str(name)), _])
            ):
                found.add(f"{name}=")
        match node:
            case ast.Attribute(attr=name) | ast.Constant(value=str(name)):
                found.add(name)
            case ast.Call(ast.Attribute(_, "run_cell_magic" | "run_line_magic"), words):
                # IPython has made strings of a cell under `%%time`, and of the path after `%run`.
                texts = [str(it.value) for it in words if isinstance(it, ast.Constant)]
                found.update(*map(_attributes, texts), [_ANY] if texts[:1] == ["run"] else [])
            case ast.Call(_, [ast.Name("self" | "cls"), *_] | [_, ast.Constant(), *_]):
                pass
            case ast.Call(ast.Name("setattr" | "exec" | "run_path") | ast.Attribute(_, "run_path")):
                found.add(_ANY)
            case ast.Subscript(ast.Call(ast.Name("getattr")), _, ast.Store()):
                found.add(_ANY)
    return found


@functools.cache
def _fresh(module: str, block: str) -> dict[str, str]:
    """The digests of its variables just after an import. If that fails, they all count as set."""
    wanted = json.dumps([module, block, [*map(str, sys.path)]])
    command = [sys.executable, "-P", fortran.__file__, wanted]
    run = subprocess.run(command, capture_output=True, text=True, stdin=subprocess.DEVNULL)
    lines = [line for line in run.stdout.splitlines() if line.startswith("{")]
    return json.loads(lines[-1]) if lines else {}
