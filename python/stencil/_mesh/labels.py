"""The names and coordinates of a mesh's axes, and its description in an output as UGRID."""

from __future__ import annotations

from collections.abc import Collection, Mapping
from dataclasses import dataclass, field
from typing import Any, TypeAlias

import numpy as np
from numpy.typing import ArrayLike

from stencil._io.axes import Alignment, Axes
from stencil._io.cf import Attributes
from stencil._io.contents import Contents
from stencil._io.coordinates import geographic_attrs
from stencil._io.labels import Labels, attrs_of
from stencil._mesh.connectivity import NONE, Connectivity, On
from stencil.errors import BadInput
from stencil.task import Array, unmasked

Places: TypeAlias = dict[str, tuple[Array, Attributes]]
"""By name, the values and attributes of the coordinates of the nodes, the faces or the edges."""


def places(coords: Mapping[str, ArrayLike], on: On, count: int) -> Places:
    """Checks and copies some coordinates."""
    found = {}
    for name, given in coords.items():
        values = unmasked(given, f"the coordinate `{name}`").copy()
        if values.shape != (count,) or values.dtype.kind not in "iuf":
            raise BadInput(f"the coordinate `{name}` needs a number for each of the {count} {on}")
        found[name] = values, geographic_attrs(name, attrs_of(given))
    return found


@dataclass(eq=False, kw_only=True)
class MeshAxes(Axes):
    """A mesh's coordinates have no order, so rows are taken by position. Levels are matched."""

    length: int
    places: Places
    digest: str
    """That of the connectivity, by which an export knows its mesh."""
    siblings: list[MeshAxes] = field(default_factory=list)
    """Those of the mesh's other locations, with which it shares its levels."""

    def __getstate__(self) -> dict[str, Any]:
        return {name: it for name, it in super().__getstate__().items() if name != "siblings"}

    def __setstate__(self, state: dict[str, Any]) -> None:
        super().__setstate__(state | {"siblings": []})

    def _share_levels(self) -> None:
        for other in self.siblings:
            self.take_levels(other, other.extra_dims)

    def add_coords(self, lengths: Mapping[str, int], coords: Mapping[str, Any]) -> None:
        self._share_levels()
        super().add_coords(lengths, coords)

    def align(
        self,
        labels: Labels,
        own_dims: tuple[str, ...],
        what: str,
        relabelled: Collection[str] = (),
    ) -> Alignment:
        for it in labels.every:
            if it.name in self.places and it.shape == (self.length,):
                known, given = self.places[it.name][0], it.read([np.arange(self.length)])
                if not np.allclose(known, given, rtol=1e-6, atol=0, equal_nan=True):
                    raise BadInput(
                        f"the coordinate `{it.name}` of {what} is not the mesh's; reorder the "
                        "array, or go by position with its .values or with read(..., align=False)"
                    )
        coords = {dim: it for dim, it in labels.coords.items() if it.size != self.length}
        others = [it for it in labels.auxiliary if self.length not in it.shape]
        levels = labels._replace(coords=coords, auxiliary=others)
        self._share_levels()
        return super().align(levels, own_dims, what, relabelled)

    def coordinates(
        self, lengths: Mapping[str, int]
    ) -> dict[str, tuple[tuple[str, ...], Array, Attributes]]:
        self._share_levels()
        own = {name: (self.dims, *it) for name, it in self.places.items()}
        return super().coordinates(lengths) | own

    def order_along(self, dim: str) -> str:
        return f"mesh-{self.digest}" if dim in self.dims else super().order_along(dim)


def add_ugrid(contents: Contents, name: str, mesh: Connectivity, axes: dict[On, MeshAxes]) -> None:
    """Adds the variable that describes a mesh, and those that it names."""
    attrs = {"cf_role": "mesh_topology", "topology_dimension": 2, "long_name": "the mesh"}
    for on, each in axes.items():
        one, (dim,) = on[:-1], each.dims
        for coordinate, (values, its_attrs) in each.places.items():
            if coordinate not in contents.coords:
                contents.add_coordinate(coordinate, [dim], values, its_attrs)
        if each.places:
            attrs[f"{one}_coordinates"] = " ".join(each.places)
        if on != "nodes":
            role, table = f"{one}_node_connectivity", f"{name}_{one}_nodes"
            own = {"cf_role": role, "start_index": 0} | (
                {"_FillValue": NONE} if on == "faces" else {}
            )
            contents.add_coordinate(table, [dim, f"{one}_corner"], mesh.table(on, "nodes"), own)
            attrs |= {role: table, f"{one}_dimension": dim}
    contents.add_coordinate(name, [], np.array(0, np.int32), attrs)
    conventions = contents.attrs["/"].get("Conventions", "").split()
    contents.attrs["/"]["Conventions"] = " ".join(dict.fromkeys([*conventions, "UGRID-1.0"]))
