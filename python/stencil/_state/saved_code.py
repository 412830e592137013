"""Keeps compiled code out of a saved state, so that a resumed job runs the new script's.

Pickle saves a Python function by its name, but a library or a Numba function with its code. So a
state holds only the paths by which the script reaches one, such as `state.model.dynamics.kernels`.
"""

from __future__ import annotations

from collections import deque
from collections.abc import Iterable, Iterator
from functools import partial
from types import FunctionType, MethodType, ModuleType
from typing import Any

from stencil._capture import code_names, introspect
from stencil._capture.origin import is_users, is_users_class, is_users_file
from stencil.errors import BadInput
from stencil.library import Library, NativeKernel

Variables = Iterable[tuple[str, Any]]
Places = tuple[tuple[str, str | None], ...]
"""Paths that lead to the same code, each with the name of the kernel there, if it is one."""

MODULES = ("stencil.library", "numba.core.serialize")
"""A pickle that names one of these holds compiled code."""
MARK = "refers to code"
"""A key that the saved states of earlier releases lack."""
NOTICE = (
    "the saved state holds compiled code that the script does not make before its loop, and the "
    "job goes on with that code as it was saved; to use a new build, assign it in the loop"
)
_PLACES_MAX = 8


class ScriptsCode:
    """The libraries, native kernels and Numba functions that a script has as its loop begins."""

    def __init__(self, variables: Variables) -> None:
        self._by_path = dict(_compiled(variables))
        self._places: dict[int, list[tuple[str, str | None]]] = {}
        for path, item in sorted(self._by_path.items(), key=lambda it: type(it[1]) is not Library):
            self._places.setdefault(id(_code(item)), []).append((path, _name(item)))

    def reference(self, item: Any) -> tuple[str, Places, str | None, bool] | None:
        """What to save in place of `item`, if it is such code."""
        if not (_is_compiled(item) and (places := self._places.get(id(_code(item))))):
            return None
        return "code", tuple(places[:_PLACES_MAX]), _name(item), _is_native(item)

    def resolve(self, places: Places, name: str | None, is_native: bool) -> Any:
        """This script's counterpart of what an earlier one has saved."""
        own = {path: it for path, it in self._by_path.items() if _is_native(it) == is_native}
        found = [own[path] for path, there in places if path in own and _name(own[path]) == there]
        # An edit may have moved it, as in a list of stages, or put another in its place.
        found += [it for it in own.values() if name and _name(it) == name]
        found += [own[path] for path, _ in places if path in own]
        if not found:
            raise BadInput(
                f"the saved state holds the compiled code of `{places[0][0]}`; declare that "
                "before the loop"
            )
        if not is_native or _name(found[0]) == name:
            return found[0]
        library = Library._of(found[0])
        return getattr(library, name) if name else library

    def renew(self, restored: Variables) -> bool:
        """Gives this script's code to the libraries that an earlier release has saved whole.

        Returns whether the script had a counterpart for each.
        """
        saved = [it for it in _compiled(restored) if id(_code(it[1])) not in self._places]
        new: dict[int, Library] = {}
        for path, item in saved:
            own: Any = self._by_path.get(path)
            if _is_native(item) and _is_native(own) and _name(own) == _name(item):
                new.setdefault(id(_code(item)), Library._of(own))
        renewed = [(item, new.get(id(_code(item)))) for _, item in saved]
        for item, library in renewed:
            if library:
                name = _name(item)
                vars(item).clear()
                vars(item).update(vars(getattr(library, name) if name else library))
        return all(library for _, library in renewed)


def _is_native(item: Any) -> bool:
    return isinstance(item, Library | NativeKernel)


def _is_compiled(item: Any) -> bool:
    is_numbas = str(type(item).__module__).startswith(("numba.core.registry", "numba.np.ufunc"))
    return _is_native(item) or (is_numbas and callable(item))


def _code(item: Any) -> Any:
    """An object that a library shares with its kernels, and with nothing else."""
    if isinstance(item, Library):
        return item._code
    return item.code if isinstance(item, NativeKernel) else item


def _name(item: Any) -> str | None:
    if isinstance(item, Library):
        return None
    return item.name if isinstance(item, NativeKernel) else getattr(item, "__name__", None)


def _compiled(variables: Variables) -> Iterator[tuple[str, Any]]:
    """The compiled code that some named variables lead to, with its paths, shortest first."""
    seen, queue = {}, deque(variables)
    while queue:
        path, item = queue.popleft()
        if _is_compiled(item):
            yield path, item
        elif id(item) not in seen and not isinstance(item, int | float | str):
            seen[id(item)] = item
            queue.extend(members(path, item))


def members(path: str, item: Any) -> Variables:
    """What the object at `path` holds. Exports have these paths."""
    named: dict[str, Any] = {}
    if isinstance(item, dict):
        keys = (key if isinstance(key, int | str) else at for at, key in enumerate(item))
        return [(f"{path}[{key!r}]", it) for key, it in zip(keys, item.values(), strict=True)]
    if isinstance(item, list | tuple | deque):
        return [(f"{path}[{at}]", it) for at, it in enumerate(item)]
    if isinstance(item, set | frozenset):
        return [(f"{path}[{_name(it)!r}]", it) for it in item if _is_compiled(it)]
    if isinstance(item, partial):
        named = {"func": item.func, "args": item.args, "keywords": item.keywords}
    elif isinstance(item, MethodType | staticmethod | classmethod):
        named = {name: getattr(item, name, None) for name in ("__self__", "__func__")}
    elif isinstance(item, FunctionType):
        if is_users_file(item.__code__.co_filename):
            scope, names = item.__globals__, code_names.names(item.__code__).globals
            outer = [(name, scope.get(name)) for name in names]
            outer += [(name, introspect.read(it)) for name, it in introspect.cells(item).items()]
            return [(f"{item.__qualname__}.{name}", it) for name, it in outer]
    elif isinstance(item, ModuleType):
        named = vars(item) if is_users(item) else {}
    elif isinstance(item, type):
        named = {**vars(item), "__bases__": item.__bases__} if is_users_class(item) else {}
    elif str(type(item).__module__).partition(".")[0] != "stencil":
        named = {**introspect.attributes(item), "__class__": type(item)}
    return [(f"{path}.{name}", it) for name, it in named.items() if name != "__builtins__"]
