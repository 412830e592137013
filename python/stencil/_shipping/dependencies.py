"""Finds the installed packages that a kernel uses only through other installed ones.

It reads their source and imports nothing, so a driver that is run again finds the same ones,
whatever it has called. A function, a class or an import counts once any code so far has named it.
"""

import ast
import functools
import os
import re
import sys
import sysconfig
import warnings
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from pathlib import Path
from types import FunctionType, ModuleType
from typing import Any, NamedTuple

from stencil._capture import imports, interrupts, platform
from stencil._capture.imports import IGNORED, NUMERICAL
from stencil._capture.origin import installed_in, is_users_file
from stencil._capture.probes import Probe
from stencil._shipping.files import unheard

_ANY_NAME, _ANY_MODULE = "<any name>", "<any module>"
"""The words of code that computes a name."""
_IMPORTS_BY_NAME = {"import_module", "__import__", "entry_points", "resolve_name", "exec"}
_DEFINITIONS = ast.FunctionDef | ast.AsyncFunctionDef | ast.ClassDef


class _Module(NamedTuple):
    package: str
    file: Path


class _Part(NamedTuple):
    """A statement of a module."""

    name: str
    """What must be named for it to matter. It is empty if an import of the module is enough."""
    words: frozenset[str]
    imports: frozenset[tuple[str, bool]]
    """Each module that it imports, and whether it may do without that."""


def of_kernel(
    packages: set[str], words: set[str], objects: Iterable[Any], looks_up: bool
) -> platform.Subjects:
    """What to compare of the packages behind `packages`, for a kernel that holds `objects`."""
    if not (roots := frozenset(packages - IGNORED)):
        return ()
    search = _search(roots, _named(words, objects, looks_up))
    found = {("requirement", name) for name in search.required - roots}
    for name, is_optional in search.packages.items():
        if name not in roots:
            found.add(("installation" if is_optional else "contents", name))
    return tuple(sorted(found))


def probes(
    packages: set[str], words: set[str], objects: Iterable[Any], looks_up: Callable[[], bool]
) -> list[Probe]:
    """A probe of the packages that such a kernel may use although no source says so."""
    roots = frozenset(packages - IGNORED)
    if not roots - {"numba"} and words.isdisjoint(_IMPORTS_BY_NAME):
        return []
    return _probes(roots, _named(words, objects, looks_up()))


def forget() -> None:
    """Makes a new job look again at what is installed."""
    for each in _probes, _unreleased, imports.releases, imports.source:
        each.cache_clear()


@functools.lru_cache(maxsize=256)
@unheard()
def _probes(roots: frozenset[str], words: frozenset[str]) -> list[Probe]:
    search, releases, names = _search(roots, words), imports.releases(), set[str]()
    plain = search.plain - roots
    if plain or search.unread - NUMERICAL or not search.words.isdisjoint(_IMPORTS_BY_NAME):
        names = plain | _unreleased()
    elif search.unread:
        releases = {name: it for name, it in releases.items() if name in NUMERICAL}
    else:
        return []
    sources = {name: it for name in sorted(names - IGNORED) if (it := imports.source(name))}
    read = (name for name in search.packages if (_files(name) or [[]])[0])
    known = (tuple(sorted(it)) for it in (roots.union(search.packages), plain, read))
    return [imports.Packages._make((*known, releases, sources))]


@functools.cache
def _unreleased() -> set[str]:
    """The packages that no version describes, but for those beside the script."""
    script = getattr(sys.modules.get("__main__"), "__file__", None) or "."
    others = {os.getcwd(), os.path.dirname(os.path.abspath(script)), sysconfig.get_path("stdlib")}
    found = set[str]()
    for folder in (it for it in sys.path if type(it) is str and os.path.abspath(it) not in others):
        released = {it.name for it in installed_in(folder)}
        for name in imports.listing(folder):
            place = os.path.join(folder, name)
            if name.endswith(".py") or os.path.isfile(f"{place}/__init__.py"):
                found.update(() if name in released else [name.removesuffix(".py")])
            # It was installed from a folder or a repository, perhaps as editable.
            elif name.endswith(".dist-info") and os.path.isfile(f"{place}/direct_url.json"):
                found.add(name.partition("-")[0])
                with suppress(OSError, ValueError):
                    found.update(Path(place, "top_level.txt").read_text().split())
    return {name for name in found - NUMERICAL if name.isidentifier()}


def _named(words: set[str], objects: Iterable[Any], looks_up: bool) -> frozenset[str]:
    named = words | ({_ANY_NAME} if looks_up else set())
    for each in objects:
        if type(each) is FunctionType or issubclass(type(each), type):
            named.update(f"{each.__module__}.{each.__qualname__}".split("."))
        elif type(each) is ModuleType:
            named.update(each.__name__.split("."))
    return frozenset(named)


@functools.lru_cache(maxsize=256)
def _search(roots: frozenset[str], words: frozenset[str]) -> "_Search":
    return _Search(roots, words)


class _Search:
    def __init__(self, roots: Iterable[str], words: Iterable[str]) -> None:
        self.packages: dict[str, bool] = {}
        """Those that were reached, and whether any import may do without each."""
        self.required: set[str] = set()
        """The distributions that are declared by packages whose source cannot tell."""
        self.unread: set[str] = set()
        """Those packages."""
        self.plain: set[str] = set()
        """Those that were reached, and are found but not installed."""
        self.words = set(words)
        self._waiting: defaultdict[str, list[_Part | _Module]] = defaultdict(list)
        self._pending: list[_Part | _Module] = []
        for name in roots:
            self._import(name, False)
        seen = set()
        while self._pending:
            if (item := self._pending.pop()) in seen:
                continue
            seen.add(item)
            if isinstance(item, _Module):
                for part in _parts(*item):
                    self._await(part, part.name, _ANY_NAME)
            else:
                self._say(item.words)
                for module, is_optional in item.imports:
                    self._import(module, is_optional)

    def _await(self, item: _Part | _Module, *words: str) -> None:
        if "" in words or self.words.intersection(words):
            self._pending.append(item)
        else:
            for word in words:
                self._waiting[word].append(item)

    def _say(self, words: Iterable[str]) -> None:
        for word in words:
            self.words.add(word)
            self._pending += self._waiting.pop(word, ())

    def _import(self, module: str, is_optional: bool) -> None:
        package = module.partition(".")[0]
        if package in IGNORED:
            return
        if (found := _files(package)) is None:
            self.plain.update([package] if platform.find_spec(package) else ())
            return
        if package not in self.packages:
            files, is_all = found
            for name, file in files:
                self._await(
                    _Module(package, file),
                    "" if name == package else name,
                    f"{name}.py",
                    _ANY_MODULE,
                )
            self.required |= set() if is_all else _requirements(package)
            self.unread.update(() if is_all else [package])
        self.packages[package] = self.packages.get(package, False) or is_optional


@functools.cache
def _files(package: str) -> tuple[list[tuple[str, Path]], bool] | None:
    """The modules to read, by their last names, and whether those are all of the package's code.

    It is None unless the package is installed.
    """
    if (spec := platform.find_spec(package)) is None:
        return None
    folders = [*(spec.submodule_search_locations or ())]
    if all(map(is_users_file, folders or [spec.origin])):
        return None
    if package in platform.KNOWN_BY_VERSION:
        return [], False
    files = [file for it in folders for file in Path(it).rglob("*")] or [Path(spec.origin or "")]
    source = [it for it in files if it.suffix == ".py"]
    if len(source) > platform.SOURCE_FILES_MAX:
        return [], False
    named = [(it.parent.name if it.stem == "__init__" else it.stem, it) for it in source]
    return named, bool(source) and all(it.suffix != ".so" for it in files)


@functools.cache
def _requirements(package: str) -> frozenset[str]:
    """The distributions that this package's requires, and that those do, without their extras."""
    from importlib import metadata

    has_own_name = any(metadata.distributions(name=package))
    own = [package] if has_own_name else metadata.packages_distributions().get(package, [])
    found, pending = set[str](), [it for it in own if it]
    while pending:
        distribution = next(iter(metadata.distributions(name=pending.pop())), None)
        for line in (distribution.requires if distribution else None) or ():
            name = re.sub(r"[-.]", "_", re.split(r"[^\w.-]", line)[0]).lower()
            if name not in IGNORED | found and not re.search(r";.*\bextra\b", line):
                found.add(name)
                pending.append(name)
    # What else these require, such as a table of time zones, does no arithmetic.
    is_known = package in platform.KNOWN_BY_VERSION
    return frozenset(found & platform.KNOWN_BY_VERSION if is_known else found)


@functools.cache
def _parts(package: str, file: Path) -> list[_Part]:
    with interrupts.IgnoringFailure(), warnings.catch_warnings():
        warnings.simplefilter("ignore")
        module = ast.parse(file.read_bytes())
        names = (it for it in ast.walk(module) if isinstance(it, ast.Name))
        used = {it.id for it in names if isinstance(it.ctx, ast.Load)}
        return [*_split(module.body, package, used, False)]
    return []


def _split(
    nodes: Iterable[ast.AST], package: str, used: set[str], is_optional: bool
) -> Iterator[_Part]:
    for node in nodes:
        if isinstance(node, ast.Import | ast.ImportFrom):
            for alias in node.names:
                bound = alias.asname or alias.name.partition(".")[0]
                module = (node.module or "") if isinstance(node, ast.ImportFrom) else ""
                # The modules of the same package are run, even if nothing of them is named.
                run = frozenset(f"{it}.py" for it in f"{module}.{alias.name}".split("."))
                yield _Part("", run, frozenset())
                imports = {(it, is_optional) for it in _imported(node, alias)}
                # A module that never uses what it imports from elsewhere may want its effects.
                is_own = all(it.partition(".")[0] == package for it, _ in imports)
                name = bound if bound in used or is_own else ""
                yield _Part(name, frozenset(alias.name.split(".")), frozenset(imports))
        elif isinstance(node, ast.If) and ast.unparse(node.test) == "__name__ == '__main__'":
            yield from _split(node.orelse, package, used, is_optional)
        elif isinstance(node, ast.If | ast.Try | ast.ExceptHandler | ast.With):
            is_tried = is_optional or not isinstance(node, ast.If)
            yield from _split(ast.iter_child_nodes(node), package, used, is_tried)
        elif isinstance(node, _DEFINITIONS):
            # A decorator or a base class may keep it in a table.
            is_kept = node.decorator_list or getattr(node, "bases", []) or node.name[:2] == "__"
            yield _whole("" if is_kept else node.name, node)
        elif not (isinstance(node, ast.Assign) and ast.unparse(node.targets[0]) == "__all__"):
            yield _whole("", node)


def _imported(node: ast.Import | ast.ImportFrom, alias: ast.alias) -> list[str]:
    """The module that this names, unless it is relative."""
    if isinstance(node, ast.Import):
        return [alias.name]
    return [] if node.level else [node.module or ""]


def _whole(name: str, statement: ast.AST) -> _Part:
    words: set[str] = set()
    imports: set[tuple[str, ast.AST]] = set()
    tried: set[ast.AST] = set()
    for node in ast.walk(statement):
        if _survives_failure(node):
            tried.update(ast.walk(node))
        elif isinstance(node, ast.Import | ast.ImportFrom):
            for alias in node.names:
                imports.update((it, node) for it in _imported(node, alias))
                words.update(f"{getattr(node, 'module', '')}.{alias.name}".split("."))
        elif isinstance(node, ast.Attribute):
            words.add(node.attr)
        # `h5py = None`, after an import has failed, is no use of it.
        elif isinstance(node, ast.Name) and isinstance(node.ctx, ast.Load):
            words.add(node.id)
        elif isinstance(node, ast.Constant) and type(node.value) is str and " " not in node.value:
            words.update(re.findall(r"\w+", node.value))
        elif isinstance(node, ast.Call) and node.args:
            called = getattr(node.func, "id", None) or getattr(node.func, "attr", None)
            first = node.args[0]
            if called in ("import_module", "__import__"):
                if isinstance(first, ast.Constant):
                    imports.add((str(first.value), node))
                else:
                    words.add(_ANY_MODULE)
            elif called == "getattr" and getattr(first, "id", None) != "self":
                is_literal = any(isinstance(it, ast.Constant) for it in node.args[1:2])
                words.update(() if is_literal else [_ANY_NAME])
    if words & {"globals", "vars", "eval", "exec", "getmembers", "attrgetter"}:
        words.add(_ANY_NAME)
    found = frozenset((it, node in tried or "find_spec" in words) for it, node in imports)
    return _Part(name, frozenset(words), found)


def _survives_failure(node: ast.AST) -> bool:
    """Whether this statement may go on after an import in it has failed."""
    if isinstance(node, ast.With):
        return any("suppress" in ast.unparse(it) for it in node.items)
    handlers = node.handlers if isinstance(node, ast.Try) else []
    return any(len(it.body) > 1 or not isinstance(it.body[0], ast.Raise) for it in handlers)
