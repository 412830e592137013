"""Fails a task that reads an attribute which was not sent with its kernel.

The driver chooses what to send by the names in the kernel's code, and may miss a package's reads.
The refusal comes at the read, so that `type`, `is` and `getattr` with a default cannot go astray.
"""

import sys
from types import ModuleType
from typing import Any, NoReturn

from stencil._capture import introspect, refusals
from stencil._capture.introspect import ABSENT
from stencil._capture.origin import is_listed

_CARRIERS = ("stencil", "cloudpickle", "abc", "enum", "copy", "copyreg")
"""Packages that only carry attributes from one object to another, and so may hold a stand-in."""
_OPERATIONS = """call bool len iter getitem setitem contains float int index complex str repr format
hash eq ne lt le gt ge neg abs add radd sub rsub mul rmul truediv rtruediv pow rpow matmul"""
_UNSENT = "__stencil_unsent__"

_untrapped: set[tuple[type, str]] = set()


class Withheld:
    """Stands for an attribute that was not sent, in the dictionary of its object or class."""

    def __init__(self, name: str) -> None:
        self.__dict__["_name"] = name

    def _refuse(self, *_: object, **__: object) -> NoReturn:
        refusals.refuse(self._why())

    def _why(self) -> str:
        return (
            f"the attribute `{self._name}` was not sent with the kernel, because it cannot be "
            "pickled, or none of the kernel's own code names it; pass a field or a value as an "
            "argument, keep what cannot be pickled in another object, and if only a library reads "
            f"the attribute, add the line `_ = {self._name!r}` to the kernel"
        )

    def __get__(self, *_: object) -> Any:
        return self if _reader() in _CARRIERS else self._refuse()

    def __getattr__(self, name: str) -> NoReturn:
        if name in ("__isabstractmethod__", "__set_name__"):
            raise AttributeError(name)
        self._refuse()

    @property  # type: ignore[misc]
    def __class__(self) -> Any:
        """`isinstance` asks for this, as when a package goes over the `vars` of a class."""
        return type(self) if is_listed(_reader()) else self._refuse()

    def __deepcopy__(self, _: object) -> Any:
        return self


for _method in _OPERATIONS.split():
    setattr(Withheld, f"__{_method}__", Withheld._refuse)


class WithheldProperty(Withheld):
    """Stands for a member of a class that assignments go through."""

    __set__ = __delete__ = Withheld._refuse


def note(kind: type, name: str) -> None:
    """Notes that an instance of `kind` has a stand-in for this attribute."""
    _untrapped.add((kind, name))


def set_traps() -> None:
    """Call it after a load, when the classes that were noted have all their members."""
    while _untrapped:
        kind, name = _untrapped.pop()
        if type(scope := _member(kind, "__dict__")) is not _Scope:
            introspect.class_scope(kind)["__dict__"] = _Scope(scope)
        if type(member := _member(kind, name)) is not _Trap:
            type.__setattr__(kind, name, _Trap(kind, name, member))


def leave_out(module: ModuleType, names: tuple[str, ...]) -> None:
    """Says which variables the driver has in a module of the user's, and did not send."""
    if names:
        vars(module)[_UNSENT] = names
        module.__class__ = _PartialModule


class _Trap:
    """Intercepts one attribute of the instances of a class."""

    def __init__(self, kind: type, name: str, member: Any) -> None:
        self._kind, self._name = kind, name
        self._own = member if name in vars(kind) else ABSENT

    def __get__(self, owner: Any, kind: Any = None) -> Any:
        value = ABSENT if owner is None else vars(owner).get(self._name, ABSENT)
        if value is ABSENT:
            value = self._hidden(kind or type(owner))
            if not issubclass(type(value), Withheld) and hasattr(type(value), "__get__"):
                return value.__get__(owner, kind)
        is_unsent = issubclass(type(value), Withheld) and _reader() not in _CARRIERS
        return value._refuse() if is_unsent else value

    def __set__(self, owner: Any, value: Any) -> None:
        vars(owner)[self._name] = value

    def __delete__(self, owner: Any) -> None:
        if vars(owner).pop(self._name, ABSENT) is ABSENT:
            raise AttributeError(self._name)

    def _hidden(self, kind: type) -> Any:
        """What a look-up in the class would find if there were no traps."""
        for base in kind.__mro__[kind.__mro__.index(self._kind) :]:
            member = vars(base).get(self._name, ABSENT)
            if (member := member._own if type(member) is _Trap else member) is not ABSENT:
                return member
        raise AttributeError(f"{kind.__name__!r} object has no attribute {self._name!r}")


class _Scope:
    """Intercepts `__dict__` and `vars`, through which code could go over all attributes."""

    def __init__(self, plain: Any) -> None:
        self._plain = plain

    def __get__(self, owner: Any, kind: Any = None) -> Any:
        scope = self._plain.__get__(owner, kind)
        if owner is not None and not is_listed(_reader()):
            stand_ins = (name for name, it in scope.items() if type(it) is Withheld)
            for name in (*scope.get(_UNSENT, ()), *stand_ins):
                Withheld(name)._refuse()
        return scope

    def __set__(self, owner: Any, value: Any) -> None:
        self._plain.__set__(owner, value)


class _PartialModule(ModuleType):
    __dict__ = _Scope(vars(ModuleType)["__dict__"])

    def __getattr__(self, name: str) -> Any:
        if name in vars(self)[_UNSENT] and _reader() not in (*_CARRIERS, "pickle"):
            Withheld(name)._refuse()
        raise AttributeError(f"module {self.__name__!r} has no attribute {name!r}")

    def __dir__(self) -> list[str]:
        return [*vars(self), *vars(self)[_UNSENT]]


def _member(kind: type, name: str) -> Any:
    return next((vars(it)[name] for it in kind.__mro__ if name in vars(it)), ABSENT)


def _reader() -> str:
    """The package whose code has called this function's caller."""
    return str(sys._getframe(2).f_globals.get("__name__")).partition(".")[0]
