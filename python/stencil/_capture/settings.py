"""The state outside a kernel's own objects on which its answer can depend.

That is the environment, the working directory, the settings of libraries, and the variables of
installed packages that the driver may have set. The driver reads them with each snapshot, and a
kernel's process adopts them before it loads or calls that kernel.
"""

import contextvars
import copy
import datetime
import enum
import functools
import importlib
import os
import pathlib
import re
import sys
import time
import warnings
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from types import CodeType, FunctionType, ModuleType
from typing import Any, NamedTuple

import numpy as np

from stencil._capture import code_names, platform
from stencil._capture.guards import Guards, are_equal, class_scope, is_plain, slots
from stencil._capture.origin import is_users, is_users_class, is_users_file
from stencil._capture.restoring import ANY_VARIABLE, fill_instance
from stencil._driver import venue

_OF_THE_HOST = re.compile(
    r"STENCIL_.*|PYTHON.*|PYTEST_.*|LD_.*|\w+_NUM_THREADS|NPY_\w+_CPU_FEATURES|OPENBLAS_CORETYPE"
    r"|GLIBC_TUNABLES"
)
"""Variables that configure a process, and are not adopted unless the kernel names them."""
_OF_THE_SESSION = re.compile(
    r"_|SHLVL|PWD|OLDPWD|PATH|HOSTNAME|TMPDIR|TERM.*|TMUX.*|STY|WINDOW.*|DISPLAY|LINES|COLUMNS"
    r"|(SSH|XDG|DBUS|SLURM|SLURMD|PBS|LSB|VSCODE)_.*|.*(TOKEN|SECRET|PASSWORD|_KEY).*"
)
"""Variables that differ when a driver is run again, or are secret. They are sent only by name."""
_FILE_WORDS = re.compile(r"open.*|load.*|save.*|read_.*|.*file.*|.*[pP]ath.*|.*dir|i?glob|.*cwd")
_FILE_READERS = {"Dataset", "File", "genfromtxt", "memmap", "stat", "CDLL", "subprocess", "system"}
_NO_FILES = "/proc"
"""Where a kernel that seems to use no files runs, so that a relative path fails if it does."""
_KNOWN = {
    *("numpy", "scipy", "pandas", "xarray", "jax", "jaxlib", "numba", "torch", "sklearn"),
    *("stencil", "cloudpickle", "zarr", "netCDF4", "matplotlib", "pytest", "_pytest"),
    *sys.stdlib_module_names,
}
"""Packages whose settings are in `_LIBRARIES`, if they have any that change results."""
_JAX_OF_THE_HOST = re.compile("dir|path|platform|dump|log|cache|port|backend|device|profile")
_OUTCOMES_KEPT = 64
_SIMPLE = (type(None), bool, int, float, complex, str, bytes, np.number, np.bool_, np.dtype)

Assignment = tuple[str, tuple[str, ...], Any]
"""An installed module, a path of attributes in it, and the value there."""
_Key = tuple[str, str]
"""A kind of setting (`variable`, `library` or `folder`), and its name."""


class Settings(NamedTuple):
    """What a kernel's process adopts before it imports anything for the kernel."""

    environment: tuple[tuple[str, str | None], ...]
    is_whole_environment: bool
    folder: str
    libraries: tuple[tuple[str, Any], ...]
    machine: platform.Facts = ()


class _Outcome(NamedTuple):
    """The state in which adopting some settings left the process. Equal parts are one object."""

    wanted: dict[_Key, Any]
    variables: dict[str, str]
    folder: str
    libraries: tuple[tuple[str, Any], ...]
    altered: list[str]


class _Library(NamedTuple):
    read: Callable[[Any], Any]
    write: Callable[[Any, Any], object]


def _flattened(options: dict[str, Any], prefix: str = "") -> Iterator[tuple[str, Any]]:
    for name, value in options.items():
        if isinstance(value, dict):
            yield from _flattened(value, f"{prefix}{name}.")
        elif isinstance(value, _SIMPLE):
            yield prefix + name, value


def _update(read: Callable[[Any], Any], write: Callable[[Any, str, Any], object]) -> _Library:
    """A library with named options, of which only those that differ are written."""

    def write_all(module: Any, wanted: Any) -> None:
        present = dict(read(module))
        for name, value in wanted:
            if present.get(name, value) != value:
                write(module, name, value)

    return _Library(read, write_all)


@functools.cache
def _is_jax_option(name: str) -> bool:
    return not _JAX_OF_THE_HOST.search(name)


def _jax_options(jax: Any) -> Any:
    options = jax.config.values.items()
    return tuple(
        each for each in options if _is_jax_option(each[0]) and isinstance(each[1], _SIMPLE)
    )


def _decimal_context(decimal: Any) -> Any:
    now = decimal.getcontext()
    traps = sorted((signal for signal, on in now.traps.items() if on), key=repr)
    return now.prec, now.rounding, now.Emin, now.Emax, now.capitals, now.clamp, None, traps


_LIBRARIES = {
    "decimal": _Library(_decimal_context, lambda m, v: m.setcontext(m.Context(*v))),
    "jax": _update(_jax_options, lambda m, name, value: m.config.update(name, value)),
    "mpmath": _Library(lambda m: m.mp.prec, lambda m, v: setattr(m.mp, "prec", v)),
    "pandas": _update(
        lambda m: tuple(_flattened({k: v for k, v in m.options.d.items() if k != "display"})),
        lambda m, name, value: m.set_option(name, value),
    ),
    "scipy.special": _Library(lambda m: m.geterr(), lambda m, v: m.seterr(**v)),
    "sklearn": _Library(lambda m: m.get_config(), lambda m, v: m.set_config(**v)),
    "torch": _Library(lambda m: m.get_default_dtype(), lambda m, v: m.set_default_dtype(v)),
    "xarray": _update(
        lambda m: tuple(_flattened(dict(m.get_options()))),
        lambda m, name, value: m.set_options(**{name: value}),
    ),
}


def _numpy(_: object) -> Any:
    printing = [each for each in np.get_printoptions().items() if isinstance(each[1], _SIMPLE)]
    return tuple(np.geterr().items()), np.geterrcall(), np.getbufsize(), tuple(printing)


def _set_numpy(_: object, settings: Any) -> None:
    errors, handler, buffer, printing = settings
    np.seterr(**dict(errors))
    np.seterrcall(handler)
    np.setbufsize(buffer)
    np.set_printoptions(**dict(printing))


def _warning_filters(_: object) -> Any:
    """Filters change what a kernel does only if one of them turns a warning into an error."""
    filters = [
        each for each in warnings.filters if each[2].__module__.startswith(("builtins", "numpy"))
    ]
    errors = [at for at, each in enumerate(filters) if each[0] == "error"]
    return tuple(filters[: errors[-1] + 1]) if errors else ()


def _set_warning_filters(_: object, filters: Any) -> None:
    warnings.resetwarnings()
    warnings.filters[:] = (*filters, *_DEFAULT_FILTERS)  # type: ignore[index]


_DEFAULT_FILTERS = tuple(warnings.filters)
_ALWAYS = {
    "numpy": _Library(_numpy, _set_numpy),
    "warnings": _Library(_warning_filters, _set_warning_filters),
    "sys": _Library(lambda m: m.getrecursionlimit(), lambda m, v: m.setrecursionlimit(v)),
}


def libraries_with_settings() -> dict[str, Callable[[], Any]]:
    """For each library that is imported and has settings, a function that reads them."""
    known = {**_LIBRARIES, "numpy": _ALWAYS["numpy"]}.items()
    return {
        name: functools.partial(it.read, sys.modules[name])
        for name, it in known
        if name in sys.modules
    }


def read(words: set[str], packages: set[str], guards: Guards) -> Settings:
    """The settings for a kernel whose code has these words and uses these installed packages."""
    libraries = [(name, library.read(sys.modules[name])) for name, library in _ALWAYS.items()]
    guards.attributes(warnings, "filters")
    guards.items(warnings.filters)
    guards.returns(sys, sys.getrecursionlimit, sys.getrecursionlimit())
    # NumPy keeps its settings in context variables, and replaces their values to change them.
    guards.returns(np, contextvars.copy_context, contextvars.copy_context())
    guards.attributes(time, "tzname")
    if words & {"argv", "parse_args", "parse_known_args"}:
        libraries.append(("sys.argv", (os.path.basename(sys.argv[0]), *sys.argv[1:])))
        guards.attributes(sys, "argv")
        guards.items(sys.argv)
    may_use_any = bool(packages - _KNOWN)
    for name, library in _LIBRARIES.items():
        if may_use_any or name.partition(".")[0] in packages:
            guards.entry(sys.modules, name)
            if name in sys.modules:
                now = functools.partial(library.read, sys.modules[name])
                libraries.append((name, now()))
                guards.returns(name, now, libraries[-1][1])
    folder = _NO_FILES
    if may_use_any or "pathlib" in packages or _uses_files(words):
        folder = venue.working_directory()
        guards.returns(os, os.getcwd, os.getcwd())
    variables = vars(os.environ)["_data"]
    guards.items(variables)
    environment = _environment(frozenset(words), frozenset(packages), tuple(variables.items()))
    return Settings(environment, ANY_VARIABLE in words, folder, tuple(libraries))


def may_use_files(settings: Settings) -> bool:
    """Whether the kernel that has these settings seems to use files."""
    return settings.folder != _NO_FILES


def _uses_files(words: set[str]) -> bool:
    return any(word in _FILE_READERS or _FILE_WORDS.fullmatch(word) for word in words)


@functools.cache
def _inherited() -> dict[str, str]:
    with open("/proc/self/environ", "rb") as file:
        pairs = (os.fsdecode(each).partition("=") for each in file.read().split(b"\0"))
        return {name: value for name, _, value in pairs if name}


def is_sent_unasked(name: str) -> bool:
    """Whether a kernel that may read any environment variable is sent this one."""
    return not (_OF_THE_HOST.fullmatch(name) or _OF_THE_SESSION.fullmatch(name))


@functools.lru_cache(maxsize=256)
def _environment(
    words: frozenset[str], packages: frozenset[str], _present: object
) -> tuple[tuple[str, str | None], ...]:
    """The variables that the kernel names, that the script has changed, or that a package owns."""
    prefixes = tuple(
        f"{name.upper()}_" for name in packages | ({"xla"} if "jax" in packages else set())
    )
    names = {
        word for word in words if word in os.environ or (word.isupper() and "environ" in words)
    }
    names |= {word for word in words if word.isupper() and "getenv" in words}
    inherited = _inherited()
    for name in os.environ.keys() | inherited.keys():
        is_changed = os.environ.get(name) != inherited.get(name)
        is_wanted = is_changed or ANY_VARIABLE in words or name.startswith(prefixes) or name == "TZ"
        if is_wanted and is_sent_unasked(name):
            names.add(name)
    return tuple((name, os.environ.get(name)) for name in sorted(names))


def assignments(
    packages: set[str], words: set[str], driver: Iterable[CodeType], guards: Guards
) -> tuple[Assignment, ...]:
    """The variables of installed packages that the driver's code may have set.

    Those are the ones that it names, and the ones that the functions which it names assign. Adds
    the words of the packages' functions that the kernel calls to `words`.
    """
    packages = packages - {"stencil", "builtins", "cloudpickle", "sys", "os", ""}
    found = [code_names.names(code) for code in driver]
    assigned = set().union(*(names.assigned for names in found))
    named = assigned.union(*(names.words for names in found))
    modules = _loaded(packages) if packages - _KNOWN or assigned else []
    unknown = [module for module in modules if module.__name__.partition(".")[0] not in _KNOWN]
    for _ in range(_CALL_DEPTH):
        for names in [code_names.names(f.__code__) for f in _functions(unknown, named)]:
            named |= names.words | names.assigned
            if names.words & {"environ", "getenv"}:
                words |= {ANY_VARIABLE} if names.reads_any_variable else names.words
    for module in unknown:
        words |= _variables_in(vars(module).get("__file__") or "") & os.environ.keys()
    if words & _RUNS_OTHER_CODE:
        words.add(ANY_VARIABLE)
    chosen: list[Assignment] = []
    for module in modules:
        if module in unknown:
            members = _members(vars(module), named, (), guards)
        else:
            public = {name for name in assigned & words if not name.startswith("_")}
            members = _members(vars(module), public, (), guards) if public else iter(())
        chosen += [(module.__name__, path, value) for path, value in members]
    return tuple(chosen)


@functools.cache
def _variables_in(path: str) -> frozenset[str]:
    """The strings in a compiled module that may name environment variables, if it reads any."""
    code = pathlib.Path(path).read_bytes() if path.endswith(".so") else b""
    found = re.findall(rb"[A-Z][A-Z0-9_]{2,}(?=\0)", code) if b"getenv" in code else ()
    return frozenset(name for name in map(bytes.decode, found) if is_sent_unasked(name))


_RUNS_OTHER_CODE = {"subprocess", "Popen", "popen", "CDLL", "cdll", "load_library", "dlopen"}
_CALL_DEPTH = 4
_ATTRIBUTE_DEPTH = 3


def _loaded(packages: set[str]) -> list[ModuleType]:
    found = [(n, m) for n, m in [*sys.modules.items()] if n.partition(".")[0] in packages]
    return [
        m for n, m in sorted(found) if type(m) is ModuleType and m.__name__ == n and not is_users(m)
    ]


def _functions(modules: list[ModuleType], named: set[str]) -> Iterator[FunctionType]:
    for module in modules:
        members = [*vars(module).items()]
        for _, kind in members[:]:
            if isinstance(kind, type) and kind.__module__ == module.__name__:
                members += vars(kind).items()
        for name, member in members:
            if name in named or name in ("__call__", "__setattr__", "__setitem__", "__init__"):
                member = getattr(member, "__func__", None) if type(member) in _WRAPPERS else member
                if type(member) is FunctionType:
                    yield member


_WRAPPERS = (classmethod, staticmethod)


def _members(
    scope: dict[str, Any], named: set[str], path: tuple[str, ...], guards: Guards
) -> Iterator[tuple[tuple[str, ...], Any]]:
    """The named data in `scope`, and in the settings objects and classes that it holds."""
    for name in sorted(name for name in named & scope.keys() if not name.startswith("__")):
        value, kind = scope[name], type(scope[name])
        guards.entry(scope, name)
        if _is_data(value, _ATTRIBUTE_DEPTH):
            yield (*path, name), value
        elif len(path) < _ATTRIBUTE_DEPTH - 1:
            owner = value if isinstance(value, type) else kind
            if owner.__module__.partition(".")[0] in _KNOWN - {"types", "argparse"}:
                continue
            if isinstance(value, type):
                yield from _members(class_scope(value), named, (*path, name), guards)
            elif _is_record(value) and kind.__dictoffset__:
                guards.keys(vars(value))
                yield from _members(vars(value), named, (*path, name), guards)


def _is_data(value: Any, depth: int) -> bool:
    """Whether `value` is plain data, or a function of the user's that replaces a package's own."""
    if isinstance(value, _SIMPLE) or (type(value) is np.ndarray and not value.dtype.hasobject):
        return True
    if isinstance(value, type):
        return issubclass(value, _SIMPLE) or is_users_class(value)
    if isinstance(value, enum.Enum | pathlib.PurePath | datetime.date | datetime.timedelta):
        return True
    if type(value) is FunctionType:
        return is_users_file(value.__code__.co_filename) and value.__code__.co_filename[0] != "<"
    if depth and type(value) in (tuple, list, set, frozenset, dict):
        items = (*value, *value.values()) if type(value) is dict else value
        return all(_is_data(item, depth - 1) for item in items)
    if depth and _is_record(value):
        fields = _fields(value).values()
        is_more_than_a_marker = bool(fields) or is_users_class(type(value))
        return is_more_than_a_marker and all(_is_data(each, depth - 1) for each in fields)
    return False


def _is_record(value: Any) -> bool:
    """Whether `value` is a plain object, such as a package keeps its settings in."""
    package = type(value).__module__.partition(".")[0]
    return package not in _KNOWN - {"types", "argparse"} and is_plain(type(value))


def _fields(record: Any) -> dict[str, Any]:
    found = dict(vars(record)) if type(record).__dictoffset__ else {}
    return found | {n: getattr(record, n) for n in slots(type(record)) if hasattr(record, n)}


class Process:
    """The settings of a kernel's process.

    As in plain Python, a change that a kernel makes lasts until the driver changes that setting.
    But other processes may lack it, so no result may depend on it.
    """

    def __init__(self) -> None:
        self._adopted: bytes | None = None
        self._settings = Settings((), False, _NO_FILES, ())
        self._environment = dict(os.environ)
        self._undo: list[tuple[Any, str, Any]] = []
        self._wanted: dict[_Key, Any] = {}
        # Each setting that a kernel has changed, with the driver's value and the kernel's.
        self._changes: dict[_Key, tuple[Any, Any]] = {}
        self._outcomes: dict[bytes, _Outcome] = {}
        self._written: dict[str, Any] = {}  # What each library was last given.
        self.altered: list[str] = []
        """Describes the settings of the current kernel that are not as the driver sent them."""
        self.unchanged = Guards()
        """Guards on those settings that are cheap enough to check after each task."""
        self.assigned = Guards()
        """Guards on the variables of installed packages that the current kernel was sent."""

    def adopt(self, settings: Settings, digest: bytes) -> None:
        """Takes on `settings`, unless it has those with this digest already."""
        if digest == self._adopted:
            return
        before, after = self._outcomes.get(self._adopted or b""), self._outcomes.get(digest)
        self._adopted, self._settings = None, settings
        if before and after and self.unchanged.hold():
            self._switch(before, after)
        else:
            self._write(self._changes)
            platform.check(settings.machine)
            self._remember(digest)
        self._adopted = digest

    def _remember(self, digest: bytes) -> None:
        if len(self._outcomes) >= _OUTCOMES_KEPT:
            self._outcomes.clear()
        known, variables = [*self._outcomes.values()], dict(os.environ)
        variables = next((it.variables for it in known if it.variables == variables), variables)
        for name, value in (each for it in known for each in it.libraries):
            if are_equal(value, self._written[name]):
                self._written[name] = value
        libraries = tuple((name, self._written[name]) for name, _ in self._settings.libraries)
        outcome = _Outcome(self._wanted, variables, os.getcwd(), libraries, self.altered)
        self._outcomes[digest] = outcome

    def _switch(self, before: _Outcome, after: _Outcome) -> None:
        """Writes only what differs, since a process changes kernels at nearly every task."""
        self._wanted, self.altered = after.wanted, after.altered
        is_guarded = before.variables is after.variables
        if not is_guarded:
            _write_variables(before.variables, after.variables)
        if before.folder != after.folder:
            _enter(after.folder)
        for name, value in after.libraries:
            if self._written[name] is not value:
                self._write_library(name, value)
                is_guarded = False
        if not is_guarded:
            self._review(self._changes)

    @contextmanager
    def as_sent(self) -> Iterator[None]:
        """Undoes kernels' changes for a while."""
        self._write({})
        try:
            yield
        finally:
            self._write(self._changes)

    def notice_changes(self) -> bool:
        """Notes what the last task changed. Returns whether it altered a setting anew."""
        now: dict[_Key, Any] = {("variable", name): value for name, value in os.environ.items()}
        now["folder", ""] = os.getcwd()
        for name, _ in self._settings.libraries:
            if name != "sys.argv":
                now["library", name] = (_ALWAYS | _LIBRARIES)[name].read(sys.modules[name])
        before, known = len(self.altered), dict(self._changes)
        for key in now.keys() | self._wanted.keys() - {("library", "sys.argv")}:
            if not _is_same_setting(self._wanted.get(key), now.get(key)):
                self._changes[key] = self._wanted.get(key), now.get(key)
            elif key in self._changes and are_equal(self._changes[key][0], self._wanted.get(key)):
                del self._changes[key]
        if not are_equal(known, self._changes):
            self._outcomes.clear()
        self._review(self._changes)
        return len(self.altered) > before

    def _write(self, changes: dict[_Key, tuple[Any, Any]]) -> None:
        settings, variables = self._settings, dict(self._environment)
        if settings.is_whole_environment:
            variables = {name: variables[name] for name in variables if not is_sent_unasked(name)}
        variables |= dict(settings.environment)  # type: ignore[arg-type]
        libraries = {("library", name): value for name, value in settings.libraries}
        self._wanted = {("variable", name): value for name, value in variables.items()} | libraries
        kept = {k: new for k, (old, new) in changes.items() if are_equal(old, self._wanted.get(k))}
        variables |= {name: value for (kind, name), value in kept.items() if kind == "variable"}
        _write_variables(dict(os.environ), variables)
        time.tzset()
        _enter(settings.folder)
        self._wanted["folder", ""] = os.getcwd()
        old, new = changes.get(("folder", ""), (None, None))
        if old == os.getcwd():
            with suppress(OSError):
                os.chdir(new)
        for key, value in libraries.items():
            self._write_library(key[1], kept.get(key, value))
        self._review(changes)

    def _write_library(self, name: str, value: Any) -> None:
        self._written[name] = value
        if name == "sys.argv":
            sys.argv = list(value)
        else:
            (_ALWAYS | _LIBRARIES)[name].write(importlib.import_module(name), value)

    def _review(self, changes: dict[_Key, tuple[Any, Any]]) -> None:
        settings, self.altered = self._settings, []
        for (kind, name), (sent, _) in changes.items():
            if not are_equal(sent, self._wanted.get((kind, name))):
                continue
            if kind == "library":
                self.altered.append(f"the settings of `{name}`")
            elif kind == "folder":
                self.altered.append("the working directory")
            elif settings.is_whole_environment or name in dict(settings.environment):
                self.altered.append(f"the environment variable `{name}`")
        self.unchanged = Guards()
        # A kernel may make the same change in every task, which need be noticed only once.
        if not any(kind == "variable" for kind, _ in changes):
            self.unchanged.items(vars(os.environ)["_data"])
        if ("library", "numpy") not in changes:
            self.unchanged.returns(np, contextvars.copy_context, contextvars.copy_context())

    def assign(self, assignments: tuple[Assignment, ...]) -> None:
        """Sets variables of installed packages, and restores those that the last kernel set."""
        if not (assignments or self._undo):
            return
        while self._undo:
            _set(*self._undo.pop())
        self.assigned = Guards()
        for module, (*path, name), value in assignments:
            owner: Any = importlib.import_module(module)
            for step in path:
                owner = getattr(owner, step, None)
            if not hasattr(owner, "__dict__"):
                # The package makes this object on demand, and has not done so here.
                continue
            present: Any = vars(owner).get(name)
            is_mutable = type(value) in (dict, list, set) or _is_record(value)
            if type(present) is type(value) and is_mutable:
                # Other modules may have imported this very object.
                if not are_equal(present, value):
                    self._undo.append((present, "", copy.copy(present)))
                    _set(present, "", value)
            else:
                self._undo.append((owner, name, present))
                if not are_equal(present, value) or name not in vars(owner):
                    _set(owner, name, value)
                self.assigned.attributes(owner, name)


def _write_variables(present: dict[str, str], wanted: dict[str, str]) -> None:
    for name in {name for name, _ in present.items() ^ wanted.items()}:
        if wanted.get(name) is None:
            os.environ.pop(name, None)
        else:
            os.environ[name] = wanted[name]
        if name == "TZ":
            time.tzset()


def _enter(folder: str) -> None:
    try:
        os.chdir(folder)
    except OSError:
        os.chdir(_NO_FILES)


def _is_same_setting(sent: Any, now: Any) -> bool:
    """A library may have more named options in one process than in another."""
    with suppress(TypeError, ValueError):
        if type(sent) is tuple and all(type(name) is str for name, _ in sent):
            present = dict(now)
            return bool(sent or not now) and all(present.get(k, v) == v for k, v in sent)
    return sent is now or sent == now or are_equal(sent, now)


def _set(owner: Any, name: str, value: Any) -> None:
    """Sets an attribute of `owner`, or with no name, all its contents."""
    if not name and _is_record(owner):
        fill_instance(owner, tuple(_fields(value).items()))
    elif not name:
        contents = value.copy()
        owner.clear()
        (owner.extend if type(owner) is list else owner.update)(contents)
    elif isinstance(owner, type):
        with suppress(TypeError, AttributeError):
            setattr(owner, name, value)
    else:
        vars(owner)[name] = value
