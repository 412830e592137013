"""Refusals that a kernel cannot hide with `except`."""

from typing import NoReturn

from stencil.errors import BadInput

_pending: list[str] = []


def refuse(why: str) -> NoReturn:
    """Raises in the code of a task, and again in the `check` after that task."""
    _pending.append(why)
    raise BadInput(why)


def check() -> None:
    """Raises the first refusal since the last check, if there was one."""
    if _pending:
        why = _pending[0]
        _pending.clear()
        raise BadInput(why)
