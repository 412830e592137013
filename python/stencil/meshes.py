"""Unstructured meshes, and their fields (`docs/meshes.md`)."""

from __future__ import annotations

import hashlib
from collections.abc import Callable, Mapping, Sequence
from dataclasses import replace
from functools import cached_property
from typing import Any, NoReturn

import numpy as np
from numpy.typing import ArrayLike, DTypeLike

from stencil import _native
from stencil._driver.core import JobCore
from stencil._driver.notebook import Described
from stencil._io.contents import Contents
from stencil._io.layout import Layout
from stencil._io.tiling import Numbering, Numberings, Tiling
from stencil._lints import stalls
from stencil._mesh import labels
from stencil._mesh.connectivity import LOCATIONS, Connectivity, On
from stencil._mesh.parts import Division, filled, given_parts, partition
from stencil.errors import BadInput
from stencil.fields import DERIVED, Field, TiledField, Use
from stencil.task import Array, unmasked
from stencil.topologies import Grid


class Mesh(Described):
    """Polygons, split into parts that are the job's partitions. `Job.mesh` makes one."""

    def __init__(
        self,
        job: JobCore,
        name: str,
        connectivity: Connectivity,
        parts: ArrayLike,
        halo: int,
        dims: Mapping[On, str],
        coords: Mapping[On, Mapping[str, ArrayLike]],
        cost: ArrayLike | None,
    ) -> None:
        self._job, self._connectivity = job, connectivity
        self.name = name
        """What messages and output call it."""
        self.counts = dict(connectivity.counts)
        """How many `"nodes"`, `"faces"` and `"edges"` it has."""
        self.halo = halo
        """How many rings of faces its halos have."""
        if not isinstance(halo, int | np.integer) or halo < 0:
            raise BadInput(f"a halo cannot be {halo} rings of faces deep")
        if (numbers := self._table_name("faces", "numbers")) in job._fields:
            raise BadInput(f"the job already has a mesh called `{name}`; give this one a `name`")
        self._axes = self._label(dims, coords)
        costs = None if cost is None else self._costs(cost)
        faces, self._is_auto = self.counts["faces"], isinstance(parts, str) and parts == "auto"
        if self._is_auto:
            parts = job._native.auto_parts(faces, numbers)
        if isinstance(parts, int | np.integer):
            owners = partition(connectivity, int(parts), costs)
            owners = filled(owners, int(parts)) if self._is_auto else owners
        else:
            owners = given_parts(parts, faces)
        self._division = self._asked_division = Division(connectivity, owners, halo)
        if job._recorder:
            asked = Tiling((faces,), (self._division.count,), self._is_auto)
            if (tried := job._recorder.on_grid(asked, halo, False)) != asked:
                owners = partition(connectivity, tried.tiles[0], costs)
                self._division = Division(connectivity, owners, halo)
        self.parts = self._division.count
        """How many parts it has."""
        self._locations: dict[On, Location] = {}
        is_first = not job.partitions
        self._locations["faces"] = Location(self, "faces", np.bincount(owners, costs) * is_first)

    def _facts(self) -> dict[str, object]:
        counts: dict[str, object] = {on: self.counts[on] for on in LOCATIONS}
        return {"name": self.name, **counts, "parts": self.parts, "halo": self.halo}

    def field(
        self,
        name: str,
        initial: ArrayLike | None = None,
        *,
        on: On,
        dtype: DTypeLike | None = None,
        extra: Sequence[int] = (),
        dims: Sequence[str] = (),
        scratch: bool = False,
        coords: Mapping[str, ArrayLike] | None = None,
        attrs: Mapping[str, Any] | None = None,
    ) -> TiledField:
        """Declares a global array with a row for each of the `"nodes"`, `"faces"` or `"edges"`.

        The other arguments are those of `Grid.field`. The mesh's axis comes first.
        """
        options = {"extra": extra, "dims": dims, "coords": coords, "attrs": attrs}
        field: Callable[..., TiledField] = self._location(on).field
        return field(name, initial, dtype=dtype, scratch=scratch, **options)

    def connectivity(self, of: On, to: On) -> Array:
        """For each of `of`, the global numbers of the `to` that it touches, and then -1.

        A face's nodes are in the order of `cells`. Its nth edge begins at its nth node, and its nth
        face lies across that edge, or is -1. An edge's nodes are in the order of `edges`. A node's
        nth node is the far end of its nth edge. All other rows ascend.
        """
        return self._connectivity.table(_checked(of), _checked(to)).copy()

    def table(self, of: On, to: On, given: ArrayLike | None = None, *, first: int = 0) -> Table:
        """Declares `connectivity(of, to)` for kernels, which index `halo(field)` with it.

        Args:
            given: A table of your own, such as MPAS's `edgesOnEdge`, counted and padded as `cells`.
            first: The index of a kernel's first row. With 1, as in Fortran, 0 replaces -1.
        """
        of, to, mesh = _checked(of), _checked(to), self._connectivity
        if first not in (0, 1):
            raise BadInput(f"`first` is 0 or 1, not {first!r}")
        table = mesh.table(of, to) if given is None else mesh.adopt(given, of, to)
        what = f"{to} from {first:d}" + ("" if given is None else f" {_digest(table)}")
        if isinstance(known := self._job._fields.get(self._table_name(of, what)), Table):
            return known
        rows, targets = self._location(of), self._location(to)
        pieces = rows._rows.localise(table, targets._rows, f"the table of the {to} of {of}")
        return Table(rows, what, [it + np.int32(first) for it in pieces], rows._numbers)

    def numbers(self, on: On) -> Table:
        """The global number of each row, from 0, for kernels."""
        return self._location(on)._numbers

    def _location(self, on: On) -> Location:
        if _checked(on) not in self._locations:
            self._locations[on] = Location(self, on, np.zeros(0))
        return self._locations[on]

    def _table_name(self, on: On, what: str) -> str:
        return f"{DERIVED}{self.name} {on} {what}"

    def _label(
        self, dims: Mapping[On, str], coords: Mapping[On, Mapping[str, ArrayLike]]
    ) -> dict[On, labels.MeshAxes]:
        axes, mesh = {}, self._connectivity
        for on in map(_checked, dict.fromkeys([*LOCATIONS, *dims, *coords])):
            axes[on] = labels.MeshAxes(
                count=1,
                dims=(dims.get(on, on[:-1]),),
                length=self.counts[on],
                places=labels.places(coords.get(on, {}), on, self.counts[on]),
                digest=_digest(mesh.table("edges" if on == "edges" else "faces", "nodes")),
            )
        names = [name for it in axes.values() for name in (*it.dims, *it.places)]
        if len(set(names)) < len(names):
            raise BadInput(f"a mesh's axes and coordinates need different names, not {names}")
        for each in axes.values():
            each.siblings = [it for it in axes.values() if it is not each]
        return axes

    def _costs(self, cost: ArrayLike) -> Array:
        costs, faces = unmasked(cost, "`cost`").astype(float), self.counts["faces"]
        if costs.shape != (faces,) or not (costs.min() >= 0 and 0 < costs.sum() < np.inf):
            raise BadInput(f"`cost` needs a finite, positive number for each of the {faces} faces")
        return costs


class Table(Field):
    """Row numbers in each part of a mesh, as int32. `Mesh.table` and `Mesh.numbers` make one.

    A kernel gets the rows that its part owns, or with `halo` as many as `halo(field)` has.
    """

    def __init__(
        self, location: Location, what: str, pieces: list[Array], numbers: Table | None
    ) -> None:
        super().__init__(location._job, location.mesh._table_name(location.on, what), np.int32)
        self.grid = self._topology = location
        self.shape = (*location.shape, *pieces[0].shape[1:])
        """Its global shape."""
        named, native = (self.name, location._axes.dims, False), self._job._native
        self._register(native.meshed(named, "int32", location._key(numbers), self.shape, True))
        native.upload(self._handle, [(part, it.tobytes()) for part, it in enumerate(pieces)])

    def _bind(self, launch: _native.Launch, use: Use) -> None:
        if use.writes:
            raise BadInput("a mesh's tables are read-only")
        launch.field(self._handle, False, use.through is not None, None)


class MeshField(TiledField):
    """One global array, whose rows are split among a mesh's parts. `Mesh.field` makes one."""

    grid: Location

    def _declare(self, named: tuple[str, Sequence[str], bool]) -> _native.Field:
        key = self.grid._key(self.grid._numbers)
        return self._job._native.meshed(named, self.dtype.name, key, self.shape, False)

    def _bind(self, launch: _native.Launch, use: Use) -> None:
        if use.through not in (None, self.grid):
            raise BadInput(f"the halos of `{self.name}` come from its mesh; use halo({self.name})")
        super()._bind(launch, use)

    def _row_numbers(self) -> tuple[Field, ...]:
        return (self.grid._numbers,)

    def _fetch(self, wanted: Sequence[range], land: float | None) -> Array:
        rows, *levels = (slice(it.start, it.stop, it.step) if it else slice(0) for it in wanted)
        whole, places = np.empty([*map(len, wanted)], self.dtype), np.full(self.shape[0], -1)
        places[rows] = np.arange(len(whole))
        targets = [places[self.grid._owned(part)] for part in self.grid.partitions]
        needed = [part for part, it in enumerate(targets) if (it >= 0).any()]
        stalls.note(self._job._native, stalls.AS_A_FETCH)
        for part, data in self._job._native.fetch(self._handle, needed, []):
            own = targets[part]
            piece = np.frombuffer(data, self.dtype).reshape(len(own), *self.shape[1:])
            whole[own[own >= 0]] = piece[own >= 0, *levels]
        return whole

    def map_overlap(self, function: Callable[..., Array], *arguments: Any) -> NoReturn:
        """A mesh has no such method."""
        raise BadInput("map_overlap is for grids; on a mesh, launch with write(halo(field))")


class Location(Grid):
    """A mesh's nodes, faces or edges. To its fields, it is a grid of one axis."""

    _field_type, _is_mesh = MeshField, True

    def __init__(self, mesh: Mesh, on: On, costs: Array) -> None:
        self.mesh, self.on = mesh, on
        self.shape, self.tiles, self.halo = (mesh.counts[on],), (mesh.parts,), mesh.halo
        self._job, self._axes, self._rows = mesh._job, mesh._axes[on], mesh._division.rows(on)
        self._periodic, self._has_ghosts, self._lacks_coast = (False,), False, False
        self._land, self._always_land, self._has_spare_diagonals = None, frozenset(), False
        owned, native, parts = self._rows.owned, self._job._native, range(mesh.parts)
        self._owners_digest = int(_digest(owned.order, owned.starts), 16)
        with self._job._sharing_with(self):
            self._handle = native.index_lists(np.diff(owned.starts).tolist(), self._rows.lists())
            if new := sorted({*parts} - {*self._job.partitions}):
                native.edit([], [], new, [])
        if costs.any():
            native.hint_costs([*enumerate(costs.tolist())])
        self._numbers = Table(self, "numbers", [*map(self._rows.stored, parts)], None)
        if mesh._is_auto:
            native.ship(_native.NOTE + b"automatic parts for\0" + self._numbers.name.encode())

    def forcing(self, *_: Any, **__: Any) -> NoReturn:
        """A mesh has no such method."""
        raise BadInput("forcing is for grids; on a mesh, use field.read(..., at=record)")

    @property
    def _whole(self) -> Mesh:
        return self.mesh

    def _owned(self, part: int) -> Array:
        """The global numbers of a part's own rows, in ascending order."""
        return self._rows.owned.rows(part)

    def index(self, partition: int) -> tuple[Any, ...]:
        """A part's place in a global array."""
        return self._rows.owned.index(partition)

    @cached_property
    def _asked_numbering(self) -> Numbering:
        """That of the script's own parts, in a run of `stencil run --check` that tries others."""
        return self.mesh._asked_division.rows(self.on).owned

    def _key(self, numbers: Table | None) -> tuple[_native.Topology, _native.Field | None, int]:
        return self._handle, numbers._handle if numbers else None, self._owners_digest

    def _check_thickness(self, name: str) -> None:
        """A halo may reach across any number of parts."""

    def _lay_out(self, name: str, *arguments: Any, **options: Any) -> Layout:
        layout = super()._lay_out(name, *arguments, **options)
        if layout.split != [0]:
            raise BadInput(f"the dims of `{name}` must begin with `{self._axes.dims[0]}`")
        return replace(layout, point=self.on)

    def _tiling_of(self, fields: Sequence[MeshField]) -> Numberings:
        return Numberings(self.tiles, {it.grid.on: it.grid._rows.owned for it in fields})

    def _describe_in(self, contents: Contents, fields: Sequence[MeshField]) -> None:
        mesh, axes = self.mesh, dict(self.mesh._axes)
        for field in fields:
            if contents.dims[field.name][1] != field.grid._axes.dims[0]:
                raise BadInput("an output cannot rename a mesh's axes; give `dims` to job.mesh")
            contents.attrs[field.name] |= {"mesh": mesh.name, "location": field.grid.on[:-1]}
        if all(field.grid.on != "edges" for field in fields):
            del axes["edges"]
        labels.add_ugrid(contents, mesh.name, mesh._connectivity, axes)


def _checked(on: On) -> On:
    if on not in LOCATIONS:
        raise BadInput(f'a mesh has "nodes", "faces" and "edges", but no {on!r}')
    return on


def _digest(*arrays: Array) -> str:
    return hashlib.sha256(b"".join(it.tobytes() for it in arrays)).hexdigest()[:16]
