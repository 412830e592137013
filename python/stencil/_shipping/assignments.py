"""Finds the variables of installed packages that the driver may have set.

Nothing tells what a package held when it was imported. So the plain data that the driver's code can
name is sent, whether or not it has changed, and so is what the kernel can read of other values that
a copy can stand for. Anything else goes only if some code that the driver may run assigns it.
"""

import collections
import datetime
import enum
import functools
import numbers
import os
import pathlib
import re
import sys
from collections.abc import Iterable, Iterator
from types import BuiltinFunctionType, CodeType, FunctionType, MethodType, ModuleType
from typing import Any, NamedTuple

import cloudpickle
import numpy as np

from stencil._capture import code_names, interrupts, introspect, settings
from stencil._capture.fortran import is_fortran
from stencil._capture.introspect import attributes, class_scope
from stencil._capture.origin import is_importable, is_users, is_users_class, is_users_file
from stencil._capture.restoring import ANY_VARIABLE
from stencil._capture.settings import KNOWN_PACKAGES, Assignment, Step
from stencil._capture.unsent import Unsent, likeness
from stencil._shipping import fortran_state, homes, preferences
from stencil._shipping.calls import Calls
from stencil._shipping.pickler import Pickler

LOADS_LIBRARIES = {"CDLL", "cdll", "load_library", "dlopen"}
_RUNS_OTHER_CODE = {"subprocess", "Popen", "popen", *LOADS_LIBRARIES}
_NEVER_SET = {"stencil", "builtins", "cloudpickle", "sys", "os", ""}
_NEAR_CALLS = 4
"""The data that is named within so many calls of the script counts as the kernel's."""
_ATTRIBUTE_DEPTH = 3
_OF_THE_PROCESS = {"open", "fileno", "pipe", "socket", "getpid", "get_ident", "id"}
"""A function that says one of these may keep a number that means nothing in another process."""
_WRAPPERS = (classmethod, staticmethod)
_VALUES = (*settings.SIMPLE, enum.Enum, pathlib.PurePath, datetime.date, datetime.timedelta)
_CONTAINERS = (tuple, list, set, frozenset, dict)
_TABLES = re.compile(r"(pandas|xarray\.core|numpy\.(ma|polynomial)|scipy\.(sparse|interpolate))\b")
"""The modules of the libraries' classes in which packages keep their data."""


class Assignments(NamedTuple):
    """The variables that a kernel's process is to set."""

    meant: tuple[Assignment, ...]
    """Those that belong to the kernel's data: a task must keep them, and a rerun repeat them."""
    spare: tuple[Assignment, ...]
    """Those that are sent in case they have changed. They may be the package's own business."""
    compiled: list[Any]
    """The functions of Numba and JAX that the kernel may call, and that may read any of them."""
    cached: list[Any]
    """The functions of `functools.lru_cache` that it may call."""
    words: set[str]
    """The words of the script, and of the installed functions that it may call."""
    fortran: tuple[Any, ...]


def assignments(
    pickler: Pickler, words: set[str], driver: Iterable[CodeType], setups: Iterable[Any]
) -> Assignments:
    """The variables of installed packages for the kernel that `pickler` has just pickled.

    Adds to `words` the environment variables that those packages may read.
    """
    packages = pickler.packages - _NEVER_SET
    script = [code_names.names(code) for code in driver]
    is_installed = bool(packages - KNOWN_PACKAGES)
    imported = [sys.modules.get(name) for name in sorted(packages) if name in words]
    kernel = Calls([*pickler.trace, *imported] if is_installed else (), words)
    unknown = _loaded(packages - KNOWN_PACKAGES)
    near = set().union(*(names.words | names.assigned for names in script))
    for _ in range(_NEAR_CALLS):
        for names in [code_names.names(f.__code__) for f in _functions(unknown, near)]:
            near |= names.words | names.assigned
            if names.words & {"environ", "getenv"}:
                words |= {ANY_VARIABLE} if names.reads_any_variable else names.words
    chooser = _Chooser(
        pickler, packages, script, kernel, near, Calls(setups if is_installed else (), ())
    )
    for module in unknown:
        words |= _variables_in(vars(module).get("__file__") or "") & os.environ.keys()
    if words & _RUNS_OTHER_CODE:
        words.add(ANY_VARIABLE)
    if is_installed or any(names.assigned for names in script):
        for module in _loaded((packages | kernel.packages) - _NEVER_SET):
            chooser.add(module)
        chooser.keep_flags_true()
        chooser.locate_choices()
    reached = (packages | kernel.packages) - KNOWN_PACKAGES
    state = fortran_state.of_kernel(reached, words, pickler.guards)
    meant, spare = preferences.builtins_for_kernel(pickler, words, setups)
    chosen = (*chooser.meant, *meant), (*chooser.spare, *spare)
    return Assignments(*chosen, kernel.compiled, kernel.cached, chooser.driver.words, state)


class _Place(NamedTuple):
    """A variable of a module, or a member of something that one holds."""

    module: str
    path: tuple[Step, ...]
    is_readable: bool
    """Whether the kernel's calls lead to the module's variable."""
    is_set: bool = False
    """Whether the script itself assigns it."""
    is_added: bool = False
    """Whether it is an entry of a dictionary that only the driver fills."""


class _Chooser:
    """Decides which variables to send, and guards those."""

    def __init__(
        self,
        pickler: Pickler,
        packages: set[str],
        script: list[code_names.Names],
        kernel: Calls,
        near: set[str],
        setups: Calls,
    ) -> None:
        self.meant: list[Assignment] = []
        self.spare: list[Assignment] = []
        self._pickler, self._guards, self._kernel = pickler, pickler.guards, kernel
        self._packages, self._near, self._setups = packages, near, setups
        self._entered: set[int] = set()
        self._assigned = set().union(*(names.assigned for names in script))
        self._said = self._assigned.union(*(names.words for names in script))
        # What the script reads of `self` and never assigns may be inherited from a package.
        self._borrowed = set().union(*(it.borrowed | (it.read - self._assigned) for it in script))
        self._stores: dict[str, set[str]] = collections.defaultdict(set)
        for owner, name in set().union(*(names.stores for names in script)):
            self._stores[name].add(owner)
        # A set-up function is the kernel's code, and makes its assignments again in each process.
        for code in pickler.codes:
            for owner, name in code_names.names(code).stores:
                self._stores[name].discard(owner)
        reached = (packages | kernel.packages) - KNOWN_PACKAGES
        roots = [*_loaded(packages - KNOWN_PACKAGES), *map(sys.modules.get, reached)]
        self.driver = Calls([*roots, *kernel.functions], self._said | kernel.words, reached)
        """What the driver may call in the packages that the kernel reaches."""
        self._named = near | self.driver.words
        # What the functions that prepare for the kernel name and assign, and where they may assign
        # any name.
        self._prepared, self._open = set(self._said), set[str]()
        self._rebound: dict[tuple[str, str], bool] = {}
        self._written = set(self._said)
        """The names that the script says, and those that its preparations assign."""
        self._chosen_attributes = set(self._assigned)
        """The attributes that the script or its preparations assign."""
        self._edited: set[tuple[str, str]] = set()
        """The variables that are read by a function which no task calls, if the script names that
        or it clears something."""
        self._counters: set[tuple[str, str]] = set()
        """The variables that tasks may assign."""
        self._settable: set[tuple[str, str]] = set()
        """The variables that a preparation sets to a constant, or from its arguments."""
        self._filled: set[str] = set()
        """The names of the containers whose items a preparation changes."""
        of_tasks = (*pickler.codes, *(it.__code__ for it in kernel.functions))
        self._filled_in_tasks = set().union(*map(_containers_changed, of_tasks))
        self._choices: dict[settings.Path, Any] = {}
        in_tasks = {it for it in kernel.functions if not it.__name__.endswith("init__")}
        for function in self.driver.functions:
            self._note(function, function in in_tasks)
        for function in in_tasks:
            for name in code_names.names(function.__code__).rebound:
                self._rebound.pop((function.__globals__["__name__"], name), None)
                self._counters.add((function.__globals__["__name__"], name))

    def _note(self, function: FunctionType, is_in_tasks: bool) -> None:
        names, scope = code_names.names(function.__code__), function.__globals__
        self._prepared |= names.assigned | names.rebound
        if is_in_tasks:
            return
        self._prepared |= names.words
        self._written |= names.assigned | names.rebound
        if function.__name__ != "__new__":
            self._chosen_attributes |= names.assigned
        read = {name: scope.get(name) for name in names.globals_read}
        for name, value in read.items():
            is_cleared = "clear" in names.read and not _may_hold_handles(value)
            if is_cleared or function.__name__ in self._said:
                self._edited.add((scope["__name__"], name))
        modules = {name: it.__name__ for name, it in read.items() if type(it) is ModuleType}
        targets = [(scope["__name__"], name) for name in names.rebound]
        targets += [(modules[owner], name) for owner, name in names.stores if owner in modules]
        for target in targets:
            self._rebound[target] = self._rebound.get(target) or function.__name__ in self._said
        if not settings.is_standard(scope["__name__"]):
            self._filled |= _containers_changed(function.__code__)
            is_setter = function.__code__.co_argcount or not names.globals_read
            if is_setter and not names.words & _OF_THE_PROCESS:
                self._settable.update(targets)
        if names.words & {"globals", "exec", "modules"}:
            self._open.add(_package(scope["__name__"]))
        if names.words & code_names.SETTERS:
            self._open.update(map(_package, modules.values()))

    @functools.cached_property
    def _held(self) -> dict[int, set[str]]:
        """By id, the names under which the user's modules hold objects."""
        held = collections.defaultdict(set)
        for module in filter(is_users, [*sys.modules.values()]):
            for name, value in [*vars(module).items()]:
                held[id(value)].add(name)
        return held

    def add(self, module: ModuleType) -> None:
        """Chooses among the variables of `module`."""
        name, scope = module.__name__, vars(module)
        if _package(name) in KNOWN_PACKAGES:
            chosen = {
                it for it in self._assigned & self._kernel.words & scope.keys() if it[0] != "_"
            }
            if _package(name) not in self._packages:
                chosen = {it for it in chosen if self._is_set(module, name.rpartition(".")[2], it)}
            self._add_members(module, _Place(name, (), True), chosen, chosen)
        elif _package(name) in self._packages:
            self._add_members(module, _Place(name, (), False), self._named, self._named)
        elif read := {it for it in scope if (name, it) in self._kernel.variables}:
            chosen = {it for it in read if self._may_have_changed(module, it)}
            self._add_members(module, _Place(name, (), True), chosen, self._kernel.words)
            for variable in read - chosen:
                if variable[0] != "_":
                    self._guards.entry(scope, variable)

    def keep_flags_true(self) -> None:
        """Sees that no flag tells a host that it has made something which only the driver has.

        A package may make a handle or a table on first use. The host then makes its own, unless
        the driver has chosen what to make.
        """
        sent = {(module, *path) for module, path, _ in (*self.meant, *self.spare)}
        flags: set[tuple[Step, ...]] = set()
        for function in self._kernel.functions:
            scope, name = function.__globals__, function.__name__
            rebound = sorted(code_names.names(function.__code__).rebound & scope.keys())
            places = {(scope["__name__"], it): scope[it] for it in rebound}
            raised = {at for at, it in places.items() if at in sent and _is_raised(it)}
            left = [at for at, it in places.items() if at not in sent and it is not None]
            is_chosen = name in self._prepared and name not in self._pickler.reach.words
            if is_chosen and raised and function.__code__.co_argcount:
                for module, variable in left:
                    self._send_or_bar(_Place(module, (variable,), True), scope[variable])
            elif left and raised:
                tested = self._read_before(function) - self._assigned - self._set_without(left)
                flags.update(at for at in raised if at[1] in tested)
        for chosen in self.meant, self.spare:
            chosen[:] = [it for it in chosen if (it[0], *it[1]) not in flags]

    def locate_choices(self) -> None:
        """Says where the package keeps each object that the driver may have put in a variable."""
        modules = {it for it, _ in (*self._kernel.variables, *self._choices) if it in sys.modules}
        own = {it for it in modules if self._choices and not settings.is_standard(it)}
        found = homes.find(own, {*map(id, self._choices.values())}, self._choices)
        for path, value in self._choices.items():
            self.spare.append((*path, settings.Chosen(tuple(found[id(value)]))))
        # What such a variable held before may have been changed, and live on as a default.
        packages = {_package(module) for module, _ in self._choices}
        for function in self._kernel.functions:
            if _package(function.__module__ or "") in packages and is_importable(function):
                for steps, value in homes.defaults(function):
                    if _can_be_shared(value) and _is_data(value, _ATTRIBUTE_DEPTH):
                        self.spare.append((function.__module__, steps, value))

    def _set_without(self, left: list[tuple[str, str]]) -> set[str]:
        """The variables that the script may raise by calling something that leaves `left` alone."""
        found = set[str]()
        for function in self.driver.functions:
            code, module = function.__code__, function.__globals__["__name__"]
            if function.__name__ in self._said and module == left[0][0]:
                rebound = code_names.names(code).rebound
                may_raise = code.co_argcount or any(map(_is_raised, code.co_consts))
                if may_raise and not any(name in rebound for _, name in left):
                    found |= rebound
        return found

    def _read_before(self, function: FunctionType) -> set[str]:
        """The variables that `function` reads, and those that its callers do."""
        known = ((it, code_names.names(it.__code__)) for it in self._kernel.functions)
        name = function.__name__
        callers = (names for it, names in known if it is function or name in names.words)
        return set().union(*(names.globals_read | names.read for names in callers))

    def _may_have_changed(self, module: ModuleType, name: str) -> bool:
        """For a variable of a package that the kernel reaches only through another."""
        home, package = module.__name__, _package(module.__name__)
        if name[0] == "_":
            is_set = self._is_set(module, home.rpartition(".")[2], name)
            # A flag or a whole number may stand for something that belongs to this process.
            value = vars(module)[name]
            is_measure = isinstance(value, float | np.ndarray) and (home, name) in self._rebound
            is_edited = type(value) is dict and (home, name) in self._edited
            is_edited |= type(value) in (dict, list) and self._is_filled(value, name)
            is_address = type(value) is int and value.bit_length() > 32
            if (home, name) in self._settable and (home, name) in self._rebound and not is_address:
                is_set |= _is_value(value, _ATTRIBUTE_DEPTH)
            return is_set or is_measure or is_edited or self._rebound.get((home, name), False)
        is_held = id(module) in self._held or id(sys.modules.get(package)) in self._held
        return is_held or package in self._open or package in self._said or name in self._prepared

    def _is_set(self, holder: Any, known_as: Step, name: str) -> bool:
        """Whether the script has a statement that assigns this attribute of this very object."""
        owners = self._stores.get(name)
        if name.startswith("[") and known_as not in self._borrowed:
            # The container that the script knows by this name may be one of its own.
            known_as = ""
        return bool(owners and (known_as in owners or owners & self._held.get(id(holder), set())))

    def _is_filled(self, container: Any, known_as: Step) -> bool:
        """Whether the driver may change its items, and no task does."""
        is_filled = known_as in self._filled or self._is_set(container, known_as, "[*]")
        return is_filled and known_as not in self._filled_in_tasks

    def _add_members(self, holder: Any, at: _Place, chosen: set[str], named: set[str]) -> None:
        """Adds the `chosen` members of a module, class or record, and the `named` within those."""
        scope = class_scope(holder) if isinstance(holder, type) else vars(holder)
        known_as = at.path[-1] if at.path else at.module.rpartition(".")[2]
        left_to_hosts = _yet_to_be_made(scope) - self._chosen_attributes
        for name in sorted(name for name in chosen & scope.keys() if not name.startswith("__")):
            self._guards.entry(scope, name)
            if name in left_to_hosts:
                continue
            is_readable = at.is_readable or (at.module, name) in self._kernel.variables
            is_set = self._is_set(holder, known_as, name)
            if type(value := scope[name]) is list and self._is_set(value, name, "[]"):
                is_set |= not self._pickler.can_pickle(value)
            self._add(_Place(at.module, (*at.path, name), is_readable, is_set), value, named)

    def _add(self, at: _Place, value: Any, named: set[str]) -> None:
        if is_fortran(value):
            return
        is_rebound = len(at.path) == 1 and (at.module, *at.path) in self._rebound
        if _is_data(value, _ATTRIBUTE_DEPTH):
            self._send(at, value, at.is_set or self._is_meant(at, value))
        elif at.is_set or (at.is_readable and is_rebound and not _is_at_home(value, at.path[-1])):
            self._send_or_bar(at, value)
        elif self._is_worth_a_copy(at, value):
            self._send(at, value, False)
        elif (at.is_added and type(value) is FunctionType) or self._may_have_grown(at, value):
            self._send_or_bar(at, value)
        else:
            if at.is_added:
                sent = settings.Added(value) if self._pickler.can_pickle(value) else None
                self.spare.append((at.module, at.path, sent or _unsent(at, value)))
            if len(at.path) < _ATTRIBUTE_DEPTH:
                self._add_parts(at, value, named)

    def _may_have_grown(self, at: _Place, value: Any) -> bool:
        """Whether it is a list that the kernel reads, and that the driver may have added to."""
        if type(value) is not list or not at.is_readable:
            return False
        # What names a list can hand it on, so that items are added under another name.
        is_named = at.path[-1] in self._prepared and at.path[-1] not in self._filled_in_tasks
        # A set-up function may add the same items in each process.
        is_named &= (at.module, at.path[0]) not in self._setups.variables
        is_wanted = not (_package(at.module) in KNOWN_PACKAGES or settings.is_standard(at.module))
        return self._is_filled(value, at.path[-1]) or (is_named and is_wanted)

    def _is_meant(self, at: _Place, data: Any) -> bool:
        """Far from the script, only public numbers count. Packages keep times and ids there too."""
        is_named = _package(at.module) in self._packages
        if is_named and self._near.issuperset(at.path):
            return True
        is_written = at.path[0] in self._written or _package(at.module) in self._open
        if (at.module, at.path[0]) in self._counters or not (is_named or is_written):
            return False
        is_variable = all(type(step) is tuple for step in at.path[1:])
        is_number = type(data) in (float, np.ndarray) or (is_named and isinstance(data, int))
        return is_variable and is_number and not settings.is_private(at.path)

    def _is_worth_a_copy(self, at: _Place, value: Any) -> bool:
        is_wanted = at.is_readable and _package(at.module) not in KNOWN_PACKAGES
        if not is_wanted or _is_at_home(value, at.path[-1]):
            return False
        if settings.is_record(value):
            # The script may have had a function of the package register it.
            is_entry = type(at.path[-1]) is tuple and (at.module, *at.path[:-1]) in self._edited
            return is_entry and callable(value) and self._pickler.can_pickle(value)
        is_touched = not settings.is_private(at.path) or at.path[0] in self._prepared
        # The driver may have added anything to a list of stages or hooks.
        is_added_to = type(value) is list and at.path[-1] in self._prepared
        is_copied = is_added_to or (is_touched and _is_value(value, _ATTRIBUTE_DEPTH))
        return is_copied and self._pickler.can_pickle(value)

    def _add_parts(self, at: _Place, value: Any, named: set[str]) -> None:
        owner = value if isinstance(value, type) else type(value)
        if _package(at.module) not in self._packages:
            if id(value) in self._entered:
                return
            self._entered.add(id(value))
        if owner is dict and at.is_readable and _package(at.module) not in KNOWN_PACKAGES:
            self._guards.items(value)
            keys = tuple(key for key in value if type(key) in (str, int) and key != "")
            is_filled = self._is_filled(value, at.path[-1]) and not settings.is_standard(at.module)
            for key in (key for key in keys if is_filled or type(key) is str):
                is_set = self._is_set(value, at.path[-1], f"[{key}]")
                entry = _Place(at.module, (*at.path, (key,)), True, is_set, is_filled)
                self._add(entry, value[key], named)
            if is_filled and len(keys) == len(value):
                self.spare.append((at.module, at.path, settings.Keys(keys)))
        elif _package(owner.__module__) in KNOWN_PACKAGES - {"types", "argparse"}:
            return
        elif isinstance(value, type):
            self._add_members(value, at, named, named)
        elif settings.is_record(value) and owner.__dictoffset__:
            self._guards.keys(vars(value))
            self._add_members(value, at, named, named)

    def _send(self, at: _Place, value: Any, is_meant: bool) -> None:
        chosen, scope = self.meant if is_meant else self.spare, vars(sys.modules[at.module])
        is_chosen = at.is_set or (at.module, *at.path) in self._rebound
        is_wanted = at.is_readable and _package(at.module) not in KNOWN_PACKAGES
        if is_chosen and is_wanted and _can_be_shared(value):
            self._choices[at.module, at.path] = value
        if is_chosen and settings.is_preset(value):
            # It may be one of the package's presets, which a host then finds by its own name.
            for name in sorted(name for name, it in scope.items() if it is value):
                if name not in self._assigned and (at.module, name) not in self._rebound:
                    chosen.append((at.module, (name,), value))
        chosen.append((at.module, at.path, value))

    def _send_or_bar(self, at: _Place, value: Any) -> None:
        """Sends what the driver's code assigns. If it cannot, any use of that fails the job."""
        is_value = _is_value(value, _ATTRIBUTE_DEPTH)
        if not (at.is_readable or is_value):
            return
        if self._pickler.can_pickle(value):
            self._send(at, value, at.is_set or is_value)
        else:
            self._send(at, _unsent(at, value), False)


def _yet_to_be_made(scope: dict[str, Any]) -> frozenset[str]:
    """The thread that `tqdm` will make with its first bar.

    Another class may make several things at once, and a host must then keep all of them or none.
    """
    is_bar = scope.get("__module__") == "tqdm.std"
    return frozenset({"monitor"} if is_bar and scope.get("monitor", 0) is None else ())


def _may_hold_handles(value: Any) -> bool:
    """Whether it is a dictionary with whole numbers in its entries, such as ids of open files."""
    pending: list[Any] = [value] if type(value) is dict else []
    seen: set[int] = set()
    while pending:
        if type(part := pending.pop()) is int:
            return True
        if type(part) in (float, str) or id(part) in seen:
            continue
        seen.add(id(part))
        if issubclass(type(part), dict):
            pending += dict.values(part)
        elif issubclass(type(part), (*_CONTAINERS, collections.deque)):
            pending += part
        elif settings.is_record(part):
            pending += attributes(part).values()
    return False


def _can_be_shared(value: Any) -> bool:
    """Whether it matters which of a package's names hold this very object."""
    return type(value) in (dict, list, set) or settings.is_preset(value)


def _unsent(at: _Place, value: Any) -> Unsent:
    name = at.module + "".join(f".{it}" if type(it) is str else f"[{it[0]!r}]" for it in at.path)
    return Unsent(name, None if at.is_set else settings.kind_of(value), likeness(type(value)))


def _containers_changed(code: CodeType) -> set[str]:
    return {owner for owner, name in code_names.names(code).stores if name == "[*]"}


def _package(module: str) -> str:
    return module.partition(".")[0]


@functools.cache
def _variables_in(path: str) -> frozenset[str]:
    """The strings in a compiled module that may name environment variables, if it reads any."""
    code = pathlib.Path(path).read_bytes() if path.endswith(".so") else b""
    found = re.findall(rb"[A-Z][A-Z0-9_]{2,}(?=\0)", code) if b"getenv" in code else ()
    return frozenset(map(bytes.decode, found))


def _loaded(packages: set[str]) -> list[ModuleType]:
    if not packages:
        return []
    named = [(n, m) for n, m in [*sys.modules.items()] if n.partition(".")[0] in packages]
    found = [(n, m) for n, m in named if type(m) is ModuleType]
    return [m for n, m in sorted(found) if m.__name__ == n and not is_users(m)]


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


def _is_raised(value: Any) -> bool:
    return type(value) in (bool, int) and value == 1


def _is_at_home(value: Any, name: Step) -> bool:
    """Whether it is a function, class or module under its own name, as `def` left it."""
    if isinstance(value, ModuleType):
        return True
    body = value if (compiled := introspect.body_of_compiled(value)) is None else compiled
    is_code = isinstance(body, FunctionType | BuiltinFunctionType | type | np.ufunc)
    return (is_code or isinstance(body, introspect.IMMUTABLE)) and getattr(
        body, "__name__", name
    ) == name


def _is_value(value: Any, depth: int) -> bool:
    """Whether a copy of `value` would do as well, unlike one of a registry or a marker."""
    kind = type(value)
    if _is_data(value, 0) or isinstance(value, numbers.Number | np.ndarray | np.ufunc):
        return True
    if isinstance(value, type | FunctionType | BuiltinFunctionType):
        return is_importable(value)
    if kind is type(np.sum) or _TABLES.match(kind.__module__) or introspect.is_compiled(value):
        return True
    if kind is functools.partial:
        items = (value.func, *value.args, *value.keywords.values())
    elif kind is MethodType:
        items = (value.__self__,)
    elif isinstance(value, dict):
        items = (*value, *value.values())
    elif isinstance(value, (*_CONTAINERS, collections.deque)):
        items = tuple(value)
    elif settings.is_record(value) and attributes(value):
        items = tuple(attributes(value).values())
    else:
        return _is_data(value, depth)
    return depth > 0 and all(_is_value(item, depth - 1) for item in items)


def _pickles(value: Any) -> bool:
    """A subclass of a plain type may forbid that, as the constants of `re` do."""
    try:
        cloudpickle.dumps(value)
    except Exception as error:
        interrupts.pass_on(error)
        return False
    return True


def _is_data(value: Any, depth: int) -> bool:
    """Whether `value` is plain data, or a function of the user's that replaces a package's own."""
    if type(value) is np.ndarray:
        return not value.dtype.hasobject
    if isinstance(value, type):
        return issubclass(value, settings.SIMPLE) or is_users_class(value)
    if isinstance(value, _VALUES):
        is_usual = type(value) in _VALUES or isinstance(value, np.generic)
        return is_usual or is_users_class(type(value)) or _pickles(value)
    if type(value) is FunctionType:
        return is_users_file(value.__code__.co_filename) and value.__code__.co_filename[0] != "<"
    if depth and type(value) in _CONTAINERS:
        items = (*value, *value.values()) if type(value) is dict else value
        return all(_is_data(item, depth - 1) for item in items)
    if depth and settings.is_record(value):
        fields = attributes(value).values()
        is_more_than_a_marker = bool(fields) or is_users_class(type(value))
        return is_more_than_a_marker and all(_is_data(each, depth - 1) for each in fields)
    return False
