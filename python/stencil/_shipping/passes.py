"""Pickles a kernel, its set-up functions and its packages' changes, until nothing more is found."""

import hashlib
import importlib
import sys
from collections.abc import Callable, Sequence
from contextlib import suppress
from types import CodeType, FunctionType, ModuleType
from typing import Any, NamedTuple

from stencil import _native
from stencil._capture import code_names, interrupts, scratch
from stencil._capture.origin import is_listed, is_users, users_frames
from stencil._capture.packages.messages import Scope
from stencil._capture.packages.view import is_users_code
from stencil._shipping import fortran_state, kept_hashes
from stencil._shipping.packages.changes import Changes, Located
from stencil._shipping.packages.survey import NOTHING_SET_UP, SetUp, survey
from stencil._shipping.pickler import Pickler
from stencil._shipping.reach import Reach, Ship, Uncompared
from stencil.errors import BadInput, Error

ARITHMETIC = {
    *("", "builtins", "stencil", "cloudpickle", "numpy", "numba", "math", "cmath", "time"),
    *("functools", "itertools", "collections", "dataclasses", "enum", "abc", "types", "typing"),
}
"""Packages that call no unusual methods of what they are given, and open files only on request."""


class Setup(NamedTuple):
    """A function that was given to `job.setup`."""

    function: Callable[[], object]
    digest: bytes
    """Of all that it reached at that time."""
    located: Located
    """The objects of packages as it found them."""
    scope: Scope
    circumstances: Uncompared
    """The parts of its `setting_up.Circumstances`."""
    arrays: list[_native.Memory]
    """The large arrays among those."""
    found: tuple[Any, ...]
    """The Fortran variables as it found them."""
    left: SetUp
    """The packages as it left them."""


class Pickled(NamedTuple):
    """The last pass over a kernel."""

    pickler: Pickler
    changes: Changes
    state: bytes | None
    """A digest of the changes, if kernels that have the same ones can share one copy of them."""


def pickle_kernel(
    name: str, kernel: Any, setups: Sequence[Setup], reach: Reach, ship: Ship
) -> Pickled:
    """Also sends the members of the user's classes that only a library could use.

    A member that the driver's code names, and the kernel's does not, stays with the driver. It
    would bring along the histories and timers that a model's object has for the driver's sake.
    """
    pickled = pickle_all(name, kernel, setups, reach, ship)
    with suppress(BadInput):
        while (pickler := pickled.pickler).packages - ARITHMETIC and pickler.withheld_members:
            withheld, named = pickler.withheld_members, _read_by_driver(pickler.globals)
            unnamed = withheld.keys() - named - pickler.reach.words
            if not (more := {it for it in unnamed if pickler.can_pickle(withheld[it])}):
                break
            wider = Reach(pickler.reach.words | more, sends_caches=reach.sends_caches)
            pickled = pickle_all(name, kernel, setups, wider, ship)
    return pickled


def pickle_all(
    name: str,
    kernel: Any,
    setups: Sequence[Setup],
    reach: Reach,
    ship: Ship,
    is_launch: bool = True,
) -> Pickled:
    """Unless it `is_launch`, the changes are only found, and neither pickled nor refused."""
    set_up = setups[-1].left if setups else NOTHING_SET_UP
    packages: set[str] = set()
    changes = Changes(survey(packages, reach.words, set_up), packages, reach.words)
    while True:
        reach.located = changes.located
        pickler, failure, state = Pickler(reach, ship), None, None
        try:
            state = _dump(
                pickler, kernel, setups if is_launch else (), changes if is_launch else None
            )
        except Exception as error:
            interrupts.pass_on(error)
            failure = error
        for package in pickler.packages - packages - sys.modules.keys() if is_launch else ():
            _import_for_comparison(package)
        packages |= pickler.packages
        last, changes = (
            changes,
            Changes(survey(packages, reach.words, set_up), packages, reach.words),
        )
        # What could not be pickled may belong to a package that has only now been found.
        if not changes.would_pickle_like(last, pickler.trace):
            continue
        if isinstance(failure, Error):
            raise failure
        if failure:
            raise BadInput(
                f"cannot ship the kernel `{name}`: {_why(failure, pickler)}"
            ) from failure
        pickler.packages |= packages
        pickler.dump(fortran_state.of_kernel(changes.survey.packages, reach.words, pickler.guards))
        if pickler.is_final():
            kept_hashes.check_for_hosts(pickler.trace if is_launch else ())
            return Pickled(pickler, changes, state)


def _dump(pickler: Pickler, kernel: Any, setups: Sequence[Setup], changes: Changes | None) -> Any:
    """Pickles each part in the order in which a host needs it. Returns `Pickled.state`."""
    reach, located = pickler.reach, pickler.reach.located
    pickler.dump(Uncompared(tuple(sorted(scratch.variables))))
    for setup in setups:
        reach.located = setup.located
        pickler.dump((setup.circumstances, _needs_own_call(setup, pickler)))
        pickler.dump(setup.function)
        so_far = tuple(pickler.modules.values()), tuple(pickler.scratch.values())
        pickler.dump(Uncompared((*so_far, setup.found)))
    reach.located = located
    if changes:
        changes.dump(pickler)
    digest, start = hashlib.blake2b(pickler.out.getvalue(), digest_size=16), len(pickler.trace)
    pickler.dump(kernel)
    captured = pickler.trace[start:]
    pickler.dump(changes.aliased_calls(captured) if changes else ())
    return digest.digest() if changes and changes.can_be_shared(captured) else None


def _import_for_comparison(package: str) -> None:
    """A package that only the kernel imports may use others, which the script has changed."""
    if package and not is_listed(package):
        with interrupts.IgnoringFailure():
            importlib.import_module(package)


def _needs_own_call(setup: Setup, pickler: Pickler) -> bool:
    """Whether a set-up function must run for each snapshot, since each has its own classes."""
    digest, has_classes = pickler.digest(setup.function)
    if digest != setup.digest:
        raise BadInput(
            "something that a set-up function reads has changed since it was given to job.setup, "
            "so workers could not repeat that call; bind its inputs with functools.partial"
        )
    return has_classes


def _why(error: Exception, pickler: Pickler) -> str:
    # Stencil's own objects refuse to be pickled with a message that already gives the fix.
    if str(error).startswith("it ") or not (name := pickler.unpicklable_variable()):
        return str(error)
    return (
        f"it captures `{name}`, which cannot be pickled ({error}); make that in a function under "
        "@functools.cache, and call the function in the kernel, so that each process makes its own"
    )


def _read_by_driver(captured_scopes: list[dict[str, Any]]) -> set[str]:
    """The attributes that are read in the user's modules which are running or captured."""
    frames = [*users_frames()]
    scopes = [*(it.f_globals for it in frames), *captured_scopes]
    members = [it for scope in {id(it): it for it in scopes}.values() for it in scope.values()]
    for module in [it for it in members if type(it) is ModuleType and is_users(it)]:
        members += vars(module).values()
    for kind in [it for it in members if issubclass(type(it), type) and is_users_code(it)]:
        members += vars(kind).values()
    functions = (it for it in members if type(it) is FunctionType and is_users_code(it))
    codes: set[CodeType] = {*(it.f_code for it in frames), *(it.__code__ for it in functions)}
    return set().union(*(code_names.names(it).read for it in codes))
