"""Carries the registration of the user's classes as JAX's pytrees."""

import importlib
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

from stencil.errors import BadInput

_MODULE = "jax._src.tree_util"
_calls: dict[type, tuple[Any, ...]] = {}
"""By class, the function of `jax.tree_util` that registers it, and its other arguments."""


class _Recorder:
    """Stands among JAX's registries, which are compiled and do not say what they hold."""

    def register_node(self, kind: type, *functions: Any) -> None:
        _calls[kind] = "register_pytree_node", *functions

    def register_dataclass_node(self, kind: type, data: list[str], meta: list[str]) -> None:
        fields = getattr(kind, "__dataclass_fields__", {})
        dropped = [name for name, it in fields.items() if it.init and name not in (*data, *meta)]
        _calls[kind] = "register_dataclass", tuple(data), tuple(meta), tuple(dropped)


def watch() -> None:
    """Notes each registration from now on."""
    module: Any = importlib.import_module(_MODULE)
    module._all_registries += (_Recorder(),)


@contextmanager
def setting_up() -> Iterator[None]:
    """Surrounds a set-up function, which will register its classes in each host too."""
    before = set(_calls)
    yield
    _calls.update(dict.fromkeys(_calls.keys() - before, ()))


def call_for(kind: type) -> tuple[Any, ...]:
    """What `register` needs to do for a copy of `kind` what the script has done for that."""
    if kind not in _calls and kind in getattr(sys.modules.get(_MODULE), "_registry", ()):
        raise BadInput(
            f"`{kind.__name__}` was registered as a pytree before Stencil was imported, so workers "
            "cannot repeat that; move `import stencil` to the top of the script"
        )
    return _calls.get(kind, ())


def register(kind: type, function: str, *arguments: Any) -> None:
    """Registers a host's copy of a class."""
    getattr(importlib.import_module("jax.tree_util"), function)(kind, *arguments)
