"""Tells `_shipping.frozen` when Numba or JAX compiles a function in the driver.

Every process imports this, so it imports neither of them, nor NumPy. If a release lacks what is
wrapped here, functions count as compiled only from their first launch.
"""

import functools
import gc
import importlib.util
import sys
from collections.abc import Callable, Sequence
from contextlib import suppress
from importlib.machinery import ModuleSpec
from typing import Any

in_host = False
"""Whether this is a kernel's process."""
changed_statics: Sequence[tuple[Any, Any, str]] = ()
"""There, those of the active kernel, as in `frozen.Frozen`."""

_EXTENSIONS = (
    "If the script has taught Numba a library's function or type, as with `overload`, do that in a "
    "function that is given to job.setup, so that each process does."
)


@functools.cache
def watch() -> None:
    """Watches each of them from when it is imported."""
    sys.meta_path.insert(0, _Finder())
    for name in _WATCHERS.keys() & sys.modules.keys():
        with suppress(AttributeError, ImportError):
            _WATCHERS[name]()
    for thing in gc.get_objects() if _WATCHERS.keys() & sys.modules.keys() else ():
        if type(thing).__name__ in ("CPUDispatcher", "PjitFunction", "DUFunc", "GUFunc"):
            _tell("note_unseen", thing)


class PassingFinder:
    """Leaves the finding to the others, which may do the same."""

    _is_finding = False

    def find_with_others(self, name: str) -> ModuleSpec | None:
        if name in sys.modules or self._is_finding:
            return None
        self._is_finding = True
        try:
            return importlib.util.find_spec(name)
        finally:
            self._is_finding = False


class _Finder(PassingFinder):
    def find_spec(self, name: str, path: Any = None, target: Any = None) -> Any:
        spec = self.find_with_others(name) if name in _WATCHERS else None
        if spec and getattr(spec.loader, "name", None) == name:
            _follow(spec.loader, "exec_module", lambda _: _WATCHERS[name]())
            if in_host and name == "jax":
                _take_back_draws(spec.loader)
        return spec


def _take_back_draws(loader: Any) -> None:
    """JAX draws from NumPy's global generator as it is imported, which only one task would see."""
    generator = importlib.import_module("numpy.random").get_bit_generator()
    before = generator.state
    _follow(loader, "exec_module", lambda _: setattr(generator, "state", before))


def _follow(owner: Any, method: str, then: Callable[[Any], object]) -> None:
    """Makes `then` follow each call of a method, and take its first argument."""
    original = getattr(owner, method)

    @functools.wraps(original)
    def followed(first: Any, *arguments: Any, **options: Any) -> Any:
        result = original(first, *arguments, **options)
        with suppress(AttributeError, ImportError):
            then(first)
        return result

    setattr(owner, method, followed)


def _tell(what: str, *arguments: Any) -> None:
    from stencil._capture import interrupts

    # What cannot be digested cannot be launched either, and the launch will say why.
    with interrupts.IgnoringFailure():
        if not in_host:
            getattr(importlib.import_module("stencil._shipping.frozen"), what)(*arguments)


def _watch_numba() -> None:
    plain = importlib.import_module("numba.core.dispatcher").Dispatcher
    _follow(plain, "recompile", functools.partial(_tell, "note_recompiled"))
    if in_host:
        # A kernel may compile functions as it runs.
        restoring = importlib.import_module("stencil._capture.restoring")
        _follow(plain, "__init__", lambda it: restoring.with_own_globals(it.py_func))
        untyped = importlib.import_module("numba.core.errors").TypingError
        _follow(untyped, "__init__", lambda it: it.add_note(_EXTENSIONS))
    for kind in plain, importlib.import_module("numba.np.ufunc.ufuncbuilder").UFuncDispatcher:
        _follow(kind, "compile", functools.partial(_tell, "note_compiled"))


def _watch_jax() -> None:
    pjit: Any = importlib.import_module("jax._src.pjit")
    trace = pjit._trace_for_jit

    @functools.wraps(trace)
    def followed(*arguments: Any, **options: Any) -> Any:
        result = trace(*arguments, **options)
        try:
            body, jit, _, _, _, given, named = arguments
            statics = [given[at] for at in jit.static_argnums if -len(given) <= at < len(given)]
            statics += [named[name] for name in jit.static_argnames if name in named]
        except (AttributeError, TypeError, ValueError):
            return result
        for function, thing, why in changed_statics:
            if body is function.__getstate__()["fun"] and any(it is thing for it in statics):
                importlib.import_module("stencil._capture.refusals").refuse(why)
        _tell("note_traced", body, statics)
        return result

    pjit._trace_for_jit = followed
    if not in_host:
        _follow(pjit, "jit_evict_fn", functools.partial(_tell, "note_cleared"))
        importlib.import_module("jax._src.util").register_cache(_AllCaches, "Stencil")
        importlib.import_module("stencil._capture.pytrees").watch()


class _AllCaches:
    """Stands among JAX's caches, to hear `jax.clear_caches`."""

    cache_clear = staticmethod(functools.partial(_tell, "note_cleared"))


_WATCHERS = {"numba": _watch_numba, "jax": _watch_jax}
