"""What a host has in the place of a package's variable whose value cannot be pickled."""

import functools
import importlib
import itertools
from collections.abc import Mapping, Sequence
from contextlib import suppress
from typing import Any, NamedTuple, NoReturn

from stencil._capture.origin import is_users_class
from stencil._capture.restoring import itself
from stencil._capture.withheld import Withheld

_SPECIAL = frozenset(name for name, it in vars(Withheld).items() if it is Withheld._refuse)
_TESTED = (
    *("__call__", "__len__", "__iter__", "__contains__", "__hash__"),
    *("__abs__", "__complex__", "__float__", "__index__", "__int__"),
)
"""The methods that `callable`, the abstract classes and `typing` look for, and do not call."""
_PATTERNS = {1 << 5: Sequence, 1 << 6: Mapping}
"""The flags of a class by which `match` chooses."""


class Likeness(NamedTuple):
    """What a task can find out about a value's class without using the value."""

    lineage: tuple[tuple[str, str], ...]
    """The module and name of each class between `object` and it. It is empty for the user's."""
    lacked: tuple[str, ...]
    flags: int


def likeness(kind: type) -> tuple[Any, ...]:
    """The parts of the `Likeness` of a class."""
    lineage, each = [], None if is_users_class(kind) else kind
    while each and each.__base__:
        lineage.append((each.__module__, each.__qualname__))
        each = each.__base__
    members = {name: it for base in reversed(kind.__mro__) for name, it in vars(base).items()}
    lacked = tuple(name for name in _TESTED if members.get(name) is None)
    return tuple(reversed(lineage)), lacked, kind.__flags__ & sum(_PATTERNS)


class StandIn:
    """`isinstance`, `match` and `callable` take it for the value. Any other use fails the job."""


class Unsent(Withheld):
    """Says that a variable of an installed package has a value that cannot be pickled.

    With `kind`, a value of a class of that name will do, which the package has then made itself.
    """

    def __init__(self, name: str, kind: str | None, like: tuple[Any, ...]) -> None:
        self.__dict__.update(_name=name, kind=kind, _like=Likeness(*like))

    def __reduce__(self) -> tuple[Any, ...]:
        return Unsent, (self._name, self.kind, tuple(vars(self)["_like"]))

    @functools.cached_property
    def stand_in(self) -> StandIn:
        """What to put in the variable."""
        like: Likeness = vars(self)["_like"]
        find = functools.cache(lambda: _class_of(like.lineage))

        def refuse(*_: object, **__: object) -> NoReturn:
            self._refuse()

        members: dict[str, Any] = dict.fromkeys(_SPECIAL - {"_refuse", *like.lacked}, refuse)
        members["__getattr__"] = lambda _, name: self.__getattr__(name)
        members["__class__"] = property(lambda _: find() or refuse())
        members["__copy__"], members["__reduce_ex__"] = itself, refuse
        made: Any = type("Unsent", (StandIn,), {"__module__": __name__, **members})
        for flag, abstract in _PATTERNS.items():
            if like.flags & flag:
                abstract.register(made)
        stand_in: StandIn = made()
        return stand_in

    def _why(self) -> str:
        return (
            f"it uses `{self._name}`, which the script has set to something that cannot be "
            "pickled; set it in a function that is given to job.setup, so that each process does"
        )


def _class_of(lineage: tuple[tuple[str, str], ...]) -> type | None:
    """This process's class, if just one has these names. Its module need not export it."""
    found: list[type] = [object] if lineage else []
    for module, name in lineage:
        with suppress(ImportError):
            importlib.import_module(module)
        heirs: list[type] = [*itertools.chain.from_iterable(map(type.__subclasses__, found))]
        found = [it for it in heirs if it.__qualname__ == name and it.__module__ == module]
    return found[0] if len(found) == 1 else None
