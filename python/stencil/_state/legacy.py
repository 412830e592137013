"""Reads the ties in the restart points of commit 2c8e4fa and earlier.

Those name one path to a shared object, as text, or else only its class. Most come with a copy.
"""

import ast
import hashlib
import io
import pickle
from collections.abc import Callable, Container
from contextlib import suppress
from types import BuiltinFunctionType, FrameType, MethodType, ModuleType
from typing import Any, NamedTuple

import numpy as np

from stencil._capture import interrupts, scratch
from stencil._capture.introspect import CODE, root
from stencil._capture.origin import is_users
from stencil._state import arrays, ties
from stencil._state.declared import Declared
from stencil.fields import Field
from stencil.values import Value

_NEVER_TIED = (*CODE, BuiltinFunctionType, MethodType)


class _Choice(NamedTuple):
    """The objects that a tie may mean. What was saved with it must decide."""

    name: str
    objects: list[Any]


class Reader:
    """Finds objects by the script's `variables`, or among all the `things` that those reach.

    Those with an id in `inside` are in the first state, and may have changed.
    """

    def __init__(
        self,
        variables: dict[str, Any],
        things: list[Any],
        declared: Declared,
        inside: Container[int],
    ) -> None:
        self._variables, self._things = (
            variables,
            [it for it in things if not isinstance(it, _NEVER_TIED)],
        )
        self._declared, self._inside = declared, inside

    def function(self, name: str) -> Any:
        """What stands for this function of `stencil.state`, or None."""
        known = {"_tied": self._view, "_same": self._whole, "_set_masked": _set_masked}
        return (known | {"_set_without_fill": _set_without_fill}).get(name)

    def resolve(self, kind: str, key: Any, *more: Any) -> Any:
        """The object for a reference, or a choice of them."""
        match kind:
            case "shared":
                own = self._declared.first.get(key)
                return own if type(own) is type(more[1]) else more[1]
            case "pathless":
                alike = self._of_class(type(more[1]).__qualname__).objects
                own = [it for it in alike if id(it) in self._inside and _digest(it) == more[0]]
                return own[0] if len(own) == 1 else more[1]
            case "other":
                return self._choose(key, lambda it: _digest(it, self._declared.paths()) == more[0])
            case "marked":
                return self._of_class(key[0][0])
            case "part" if more[1]:
                rest, data = key.removeprefix(more[0]), self._of_class(more[1][0][0]).objects
                return _Choice(key, [_follow(f"it{rest}", {"it": it}) for it in data])
            case "base" | "outside" if len(more) > 1:
                every = _Choice(key, self._of_class("ndarray").objects)
                own = self._choose(every, lambda it: _fingerprint(it) == more[-1])
                return own if kind == "outside" else _Choice(key, [own])
        own = _follow(key, self._variables)
        if own is None or (kind == "outside" and type(own).__name__ != more[0]):
            raise ties.is_missing(key)
        return own if kind == "outside" else _Choice(key, [own])

    def _of_class(self, name: str) -> _Choice:
        return _Choice(f"a {name}", [it for it in self._things if type(it).__qualname__ == name])

    def _choose(self, choice: _Choice, fits: Callable[[Any], bool]) -> Any:
        objects = {id(it): it for it in choice.objects if it is not None}.values()
        found = [*filter(fits, objects)] or [it for it in objects if id(it) in self._inside]
        # Only read-only arrays were known by their items alone.
        locked = [it for it in found if type(it) is np.ndarray and not it.flags.writeable]
        named = [it for it in found if it is _follow(choice.name, self._variables)]
        for each in (found, named, [it for it in locked if root(it) is it]):
            if len(each) == 1:
                return each[0]
        raise ties.differs(choice.name)

    def _view(self, choice: _Choice, layout: Any, place: tuple[Any, ...], saved: Any) -> Any:
        def made(own: Any) -> Any:
            return arrays.view(own, (place[0], saved.shape, *place[1:]))

        bases = (root(it) for it in choice.objects if isinstance(it, np.ndarray))
        alike = [it for it in bases if (it.shape, it.dtype, it.strides) == layout]
        items = _fingerprint(saved.astype(place[0]))
        choice = choice._replace(objects=alike)
        return made(self._choose(choice, lambda it: _fingerprint(made(it)) == items))

    def _whole(self, choice: _Choice, saved: Any) -> Any:
        return self._choose(choice, lambda it: _fingerprint(it) == _fingerprint(saved))


def _follow(path: str, variables: dict[str, Any]) -> Any:
    """The object at a path such as `winds['lat'].data`, or None."""

    def evaluate(node: Any) -> Any:
        if (text := ast.unparse(node)) in variables:
            return variables[text]
        holder = evaluate(node.value)
        if _leads_to_code(holder) or getattr(node, "attr", "").endswith("__"):
            raise LookupError(path)
        if isinstance(node, ast.Attribute):
            return getattr(holder, node.attr)
        # In the data of xarray, this key stands for the data itself.
        return holder if (key := ast.literal_eval(node.slice)) is None else holder[key]

    with suppress(AttributeError, LookupError, SyntaxError, TypeError, ValueError):
        found = evaluate(ast.parse(path, mode="eval").body)
        return None if isinstance(found, _NEVER_TIED) else found
    return None


def _leads_to_code(holder: Any) -> bool:
    """Whether a forged path could go on from here to any function. No tie has such a path."""
    is_installed = isinstance(holder, ModuleType) and not is_users(holder)
    return is_installed or isinstance(holder, FrameType)


def _fingerprint(thing: Any) -> bytes:
    array = np.asarray(thing)
    items = repr(array.tolist()).encode() if array.dtype.hasobject else array.tobytes()
    return hashlib.sha256(repr((array.shape, array.dtype.str)).encode() + items).digest()


def _digest(thing: Any, declared: Container[int] | None = None) -> bytes | None:
    """That of its pickle. If `declared` ids are given, those and scratch are left out."""

    class Pickler(pickle.Pickler):
        def persistent_id(self, it: Any) -> Any:
            if declared is not None and (id(it) in declared or scratch.is_declared(it)):
                return 0
            if declared is not None and isinstance(it, CODE):
                return it.__name__
            return 0 if isinstance(it, Field | Value) else None

    with interrupts.IgnoringFailure():
        Pickler(data := io.BytesIO(), 5).dump(thing)
        return hashlib.sha256(data.getbuffer()).digest()
    return None


def _set_masked(array: Any, saved: tuple[Any, dict[str, Any]]) -> None:
    array.__setstate__(saved[0])
    vars(array).update(saved[1])


def _set_without_fill(array: Any, state: Any) -> None:
    _set_masked(array, (state, {"_fill_value": None}))
