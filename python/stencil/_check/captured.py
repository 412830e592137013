"""Lets the serial run call a kernel later than its launch, with what it captured at the launch."""

import copy
import weakref
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from types import FunctionType
from typing import Any, NamedTuple

from stencil._capture import code_names, descriptions, interrupts, introspect, scratch
from stencil._capture.descriptions import Description
from stencil._capture.introspect import ABSENT
from stencil._capture.origin import is_users_file
from stencil._capture.table import Table
from stencil._lints.reach import is_handle

Variables = Sequence[tuple[Any, str, Any]]
"""Each as its module's dictionary or its cell, its name, and a value."""


class Captured(NamedTuple):
    """A kernel, and the outer variables of the user's functions that it reaches."""

    kernel: Callable[..., Any]
    variables: Variables = ()

    @contextmanager
    def in_place(self) -> Iterator[None]:
        """Gives the variables these values for a while."""
        before = _assign(self.variables)
        try:
            yield
        finally:
            _assign(before)


def versions(kernel: Callable[..., Any]) -> list[Captured]:
    """First with the driver's own objects. Then, in case those change, with copies of them that
    still share the driver's scratch."""
    variables: list[tuple[Any, str, Any]] = []
    declared = (it() if type(it) is weakref.ref else it for it in [*scratch.objects.values()])
    shared = {id(it): it for it in declared}

    def describe(thing: Any) -> Description:
        if type(thing) is FunctionType and is_users_file(thing.__code__.co_filename):
            variables.extend(own := [*_outer_variables(thing)])
            return Description(None, [((descriptions.PART, name), it) for _, name, it in own])
        if scratch.is_declared(thing) or is_handle(type(thing)) or introspect.is_compiled(thing):
            shared[id(thing)] = thing
            return Description(None)
        return descriptions.describe(thing)

    Table({"kernel": kernel}, describe)
    found = [Captured(kernel, variables)]
    with interrupts.IgnoringFailure():
        copies = [(owner, name, copy.deepcopy(it, shared)) for owner, name, it in variables]
        found.append(Captured(copy.deepcopy(kernel, shared), copies))
    return found


def _outer_variables(function: FunctionType) -> Iterator[tuple[Any, str, Any]]:
    space = function.__globals__
    owners = dict.fromkeys(code_names.names(function.__code__).globals, space)
    for name, owner in (owners | introspect.cells(function)).items():
        value = introspect.read(owner, name)
        if value is not ABSENT and (space.get("__name__"), name) not in scratch.variables:
            yield owner, name, value


def _assign(variables: Variables) -> Variables:
    """Sets those that are still set, and returns them all as they were."""
    before = [(owner, name, introspect.read(owner, name)) for owner, name, _ in variables]
    for (owner, name, value), (*_, was) in zip(variables, before, strict=True):
        if ABSENT is was or ABSENT is value:
            continue
        if type(owner) is dict:
            owner[name] = value
        else:
            owner.cell_contents = value
    return before
