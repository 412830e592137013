"""Says how a script that continues from a restart point differs from the one that made it.

Such a driver repeats none of the loop's steps, so nothing else would show that a parameter or the
code has been edited.
"""

from __future__ import annotations

import functools
import hashlib
import os
import types
from collections import deque
from collections.abc import Iterable, Iterator, Mapping
from contextlib import suppress
from typing import Any

import numpy as np

from stencil import _native
from stencil._capture.origin import is_users_class, is_users_file
from stencil._capture.settings import is_secret
from stencil._shipping.fingerprints import without_lines
from stencil._state.saved_code import members
from stencil.errors import Error
from stencil.values import Variable

_ITEMS_MAX = 2000
_DEPTH_MAX = 4
_SHOWN_MAX = 12
_ARRAY_BYTES_MAX = 64 << 20
_DIGEST = "#"
_FIRST = "first "
"""Begins the paths of fields, whose saved values replace the script's."""
_SECRET_BYTES_MIN = 6

Inputs = dict[str, str]
"""By path, numbers as they print, and digests of code, arrays and strings, which may be secret."""


def describe(variables: Iterable[tuple[str, Any]]) -> Inputs:
    """The parameters and code that can be reached from some named variables, nearest first."""
    _secrets.cache_clear()
    inputs: Inputs = {}
    level, seen = list(variables), {}
    for _ in range(_DEPTH_MAX):
        deeper: list[tuple[str, Any]] = []
        for path, item in level[: _ITEMS_MAX - len(inputs)]:
            if (text := _text(item)) is not None:
                inputs[path] = text
            if id(item) not in seen:
                seen[id(item)] = item
                deeper += _members(path, item)
        level = deeper
    return inputs


def of_uploads(checksums: Mapping[str, int]) -> Inputs:
    """The entries for what the set-up has uploaded, given its checksums by field."""
    return {_FIRST + name: f"{_DIGEST}{it:x}" for name, it in checksums.items()}


def changes(before: Inputs, now: Inputs, step: int) -> list[str]:
    """A sentence for each input that both have, and that differs."""

    def sentence(path: str) -> str:
        is_digest = _DIGEST in (before[path][0], now[path][0])
        change = "has changed" if is_digest else f"is {now[path]}, and was {before[path]}"
        if path.startswith(("state.", _FIRST)):
            path = path.removeprefix(_FIRST)
            return f"the first value of `{path}` {change}, but the saved value stands"
        name = path if " " in path else f"`{path}`"
        return f"{name} {change}; the steps before step {step} ran with the old one"

    # Earlier versions saved short strings as they print.
    before = {k: digest(it.encode()) if it[0] in "'\"" else it for k, it in before.items()}
    changed = [path for path in now if before.get(path, now[path]) != now[path]]
    more = [f"and {len(changed) - _SHOWN_MAX} more have changed"] * (len(changed) > _SHOWN_MAX)
    return [*map(sentence, changed[:_SHOWN_MAX]), *more]


def _text(item: Any) -> str | None:
    if type(item) is Variable:
        with suppress(Error):
            item = item._peek()
    if isinstance(item, types.FunctionType) and is_users_file(item.__code__.co_filename):
        item = item.__code__
    if isinstance(item, types.CodeType):
        return digest(repr(without_lines(item)).encode())
    if type(item) is np.ndarray and not item.dtype.hasobject and item.nbytes <= _ARRAY_BYTES_MAX:
        return digest(item.tobytes())
    if isinstance(item, str):
        return digest_of_name(item)
    if isinstance(item, int) and item.bit_length() > 128:
        # Python refuses to write a very long integer in decimal.
        return digest(hex(item).encode())
    is_shown = isinstance(item, int | float | complex | np.number | np.bool_ | None)
    return str(item) if is_shown else None


def digest(data: bytes) -> str:
    """Short text that stands for some data."""
    return _DIGEST + hashlib.sha256(data).hexdigest()[:16]


def digest_of_name(name: object) -> str:
    """It leaves out the environment's secrets, which a reader of an export could guess from it."""
    text = repr(name).encode()
    for secret in _secrets():
        text = text.replace(secret, b"")
    return digest(text)


@functools.cache
def _secrets() -> list[bytes]:
    long = (it for it in os.environb.items() if len(it[1]) >= _SECRET_BYTES_MIN)
    return [it for name, it in long if is_secret(_native.conceal_variable(name, it, bytes(16)))]


def _members(path: str, item: Any) -> Iterator[tuple[str, Any]]:
    is_long = isinstance(item, dict | list | tuple | deque) and len(item) > _ITEMS_MAX // 10
    # What a function reads is among the variables already.
    if not (is_long or isinstance(item, types.FunctionType)):
        yield from (it for it in members(path, item) if not it[0].startswith(f"{path}._"))
        yield from ((it.__name__, it) for it in type(item).__mro__ if is_users_class(it))
