"""What a driver tells its hosts about installed packages."""

import hashlib
import io
import pickle
import zlib
from collections.abc import Callable, Collection, Iterable
from typing import Any, NamedTuple

import numpy as np

from stencil._capture.descriptions import ATTRIBUTE, CELL, Step
from stencil._capture.packages import view
from stencil._capture.packages.assigning import OWN
from stencil._capture.scratch import EVERY_VARIABLE
from stencil._capture.table import Path, Row, Table, show

Names = Collection[tuple[str, str]]
"""The variables that are declared to be scratch, each after the name of its module."""

finders: list[Callable[[Path], Any]] = []
"""While a host loads a snapshot, the last of these gives its own object at a path."""


class Scope(NamedTuple):
    """The packages that a kernel reaches. It varies with imports, so it is in no fingerprint."""

    modules: tuple[str, ...]
    """Those to import, in order."""
    fresh: bytes
    """The `concealed` rows of a fresh import of them, `packed`."""
    excused: bytes
    """The packed paths at which the driver or a second fresh import differs from those rows."""
    barred: tuple[str, ...]
    """The other packages that the driver has loaded, and may have changed."""
    declared: tuple[Path, ...]
    """The objects in packages that are declared to be scratch."""


class Expected(NamedTuple):
    """What a host must find at some places, once it has assigned or set up."""

    places: tuple[Path, ...]
    own: tuple[Path, ...]
    """The objects there that the host had before, which are not compared again."""
    rows: list[Row]


def find(path: bytes) -> Any:
    """Unpickles as the host's own object at a `packed` path."""
    return finders[-1](unpacked(path))


def pickled(data: Any) -> bytes:
    """Plain data as bytes, which do not show which equal parts of it are one object."""
    pickler = pickle.Pickler(out := io.BytesIO(), 4)
    pickler.fast = True
    pickler.dump(data)
    return out.getvalue()


def packed(data: Any) -> bytes:
    """The same, compressed."""
    return zlib.compress(pickled(data), 1)


def unpacked(data: bytes) -> Any:
    """The reverse of `packed`."""
    return pickle.loads(zlib.decompress(data))


def concealed(rows: Iterable[Row]) -> list[Row]:
    """Rows with digests for their data. A job logs them, and an import may have read a secret."""
    return [
        Row(
            kind,
            digest(own),
            {at: it if type(it) is int else digest(it) for at, it in held.items()},
        )
        for kind, own, held in rows
    ]


def digest(data: Any) -> bytes:
    """What `concealed` shows of plain data."""
    return hashlib.blake2b(ascii(data).encode(), digest_size=8).digest()


def overlapping(paths: Iterable[Path]) -> Callable[[Path], bool]:
    """A test of whether a path is one of these, leads to one, or leads through one."""
    whole = {*paths}
    starts = {it[:end] for it in whole for end in range(len(it) + 1)}
    return lambda path: path in starts or any(path[:end] in whole for end in range(len(path)))


def shown(holder: Any, step: Step, children: dict[Step, Any]) -> list[Any]:
    """What to compare of one place in an object that has these children."""
    if step == OWN and type(holder) is np.ndarray and not holder.dtype.hasobject:
        # A copy is a view, of memory that may have another shape, so only its bytes count.
        return [hashlib.sha256(holder.ravel("K").view(np.uint8).data).digest()]
    if step == OWN:
        return [repr(view.describe(holder).own)]
    return [children[step]] if step in children else []


def copies(values: Iterable[Any], own: Collection[int]) -> Table:
    """The table by which `values` are compared with their copies in another process."""
    table = Table({str(at): it for at, it in enumerate(values)}, view.copied_part(own))
    table.rows = concealed(
        Row("", None, {}) if id(thing) in own else row
        for thing, row in zip(table.things, view.with_streams_alike(table).rows, strict=True)
    )
    return table


def name_of(path: Path) -> str:
    """What a message calls a place, and what `stencil.scratch` takes: the last variable on it."""
    variables = [at for at, step in enumerate(path) if step[0] in (ATTRIBUTE, CELL)]
    return show(path[: variables[-1] + 1])


def is_scratch(path: Path, declared: Names) -> bool:
    """Whether it `is_left_out`, or lies in a module or a package that is declared as a whole."""
    module = path[0][1]
    around = (module.rsplit(".", at)[0] for at in range(module.count(".") + 1))
    return any((it, EVERY_VARIABLE) in declared for it in around) or is_left_out(path, declared)


def is_left_out(path: Path, declared: Names) -> bool:
    """Whether the script has said by name that each process keeps its own of what lies there."""
    names = [name for _, name in declared if "." in name]
    return bool(names) and f"{show(path)}.".startswith(
        tuple(name + end for name in names for end in ".[")
    )


def remedy(paths: Iterable[Path]) -> tuple[str, str]:
    """How to name some places, and the call that leaves them to each process."""
    names = sorted({name_of(it): it[0][1] for it in paths}.items())
    named = ", ".join(f"`{name}`" for name, _ in names[:4])
    if len(names) <= 4:
        return named, f"stencil.scratch({', '.join(repr(name) for name, _ in names)})"
    packages = sorted({module.partition(".")[0] for _, module in names})
    return f"{named} and {len(names) - 4} more", f"stencil.scratch({', '.join(packages)})"
