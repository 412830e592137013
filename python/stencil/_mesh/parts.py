"""Divides a mesh into parts, finds their halos, and numbers the rows that each part stores."""

from __future__ import annotations

from itertools import pairwise

import numpy as np
from numpy.typing import ArrayLike

from stencil import _native
from stencil._io.tiling import Numbering
from stencil._mesh.connectivity import NONE, Connectivity, On
from stencil.errors import BadInput
from stencil.task import Array, unmasked

_WEIGHT_TOTAL = 1 << 28
"""METIS adds up weights in 32 bits."""


def partition(mesh: Connectivity, parts: int, cost: Array | None) -> Array:
    """The part of each face. A mesh with very few faces for each part may get fewer parts."""
    faces = mesh.counts["faces"]
    if not 0 < parts <= faces:
        raise BadInput(f"{faces} faces cannot be split into {parts} parts")
    if parts == 1:
        return np.zeros(faces, np.int32)
    near = np.sort(mesh.table("faces", "faces"), axis=1)
    is_link = np.diff(near, axis=1, prepend=np.int32(NONE)) != 0
    starts = np.concatenate([[0], np.cumsum(is_link.sum(axis=1))])
    weights = np.ones(faces) if cost is None else 1 + cost / cost.sum() * _WEIGHT_TOTAL
    arrays = (it.astype(np.int32).tobytes() for it in (starts, near[is_link], weights))
    return given_parts(np.frombuffer(_native.partition_graph(parts, *arrays), np.int32), faces)


def filled(owners: Array, parts: int) -> Array:
    """Halves the largest parts until there are so many. A rerun asks for as many as there were."""
    owners = owners.copy()
    for new in range(int(owners.max()) + 1, parts):
        largest = np.flatnonzero(owners == np.bincount(owners).argmax())
        owners[largest[len(largest) // 2 :]] = new
    return owners


def given_parts(parts: ArrayLike, faces: int) -> Array:
    """The part of each face, renumbered from 0 with none empty."""
    given = unmasked(parts, "`parts`")
    if given.shape != (faces,) or given.dtype.kind not in "iu":
        raise BadInput(f'`parts` is "auto", a count, or an integer for each of the {faces} faces')
    return np.searchsorted(np.unique(given), given).astype(np.int32)


class Division:
    """A mesh whose faces have parts. Each halo has `depth` rings of faces, with all their nodes
    and edges. A ring is the faces that share a node with those inside it."""

    def __init__(self, mesh: Connectivity, parts: Array, depth: int) -> None:
        self._mesh, self._parts, self.count = mesh, parts, int(parts.max()) + 1
        corners, around = mesh.table("faces", "nodes"), mesh.table("nodes", "faces")
        is_cut = ((parts[around] != parts[around[:, :1]]) & (around != NONE)).any(axis=1)
        faces = np.flatnonzero((is_cut[corners] & (corners != NONE)).any(axis=1))
        self._border = parts[faces], faces
        """Pairs of a part and a face, which cover its halo and its own faces next to that."""
        for _ in range(depth):
            self._border = _follow(*_follow(*self._border, corners), around)

    def rows(self, on: On) -> Rows:
        """A node or an edge belongs to the part of its first face."""
        if on == "faces":
            return Rows(self._parts, self.count, *self._border)
        owners = self._parts[self._mesh.table(on, "faces")[:, 0]]
        return Rows(owners, self.count, *_follow(*self._border, self._mesh.table("faces", on)))


def _follow(parts: Array, rows: Array, table: Array) -> tuple[Array, Array]:
    """The distinct pairs of each of `parts` and a number in its row of `table`."""
    numbers = table[rows]
    pairs = np.unique((parts.astype(np.int64)[:, None] << 32 | numbers)[numbers != NONE])
    return pairs >> 32, pairs & 0xFFFFFFFF


class Rows:
    """The nodes, faces or edges that each part stores, as in the model's `MeshPiece`."""

    def __init__(self, owners: Array, count: int, readers: Array, wanted: Array) -> None:
        self.owned = Numbering.of_owners(owners, count)
        is_halo = owners[wanted] != readers
        readers, wanted = readers[is_halo], wanted[is_halo]
        order = np.lexsort((wanted, owners[wanted], readers))
        self._readers, self._halos = readers[order], wanted[order].astype(np.int32)
        self._senders = owners[self._halos]

    def lists(self) -> list[tuple[int, int, bytes]]:
        """Each sender and reader, with the sender's rows that are in the reader's halo."""
        order, senders, readers = self.owned.order, self._senders, self._readers
        places = np.empty_like(order)
        places[order] = np.arange(len(order))
        sent = (places[self._halos] - self.owned.starts[senders]).astype(np.uint32)
        starts = np.flatnonzero(np.diff(readers << 32 | senders, prepend=-1, append=-1))
        return [
            (int(senders[a]), int(readers[a]), sent[a:b].tobytes()) for a, b in pairwise(starts)
        ]

    def stored(self, part: int) -> Array:
        """The global number of each row that a part stores. The last two have none."""
        start, stop = np.searchsorted(self._readers, [part, part + 1])
        rows = self.owned.rows(part), self._halos[start:stop], np.full(2, NONE, np.int32)
        return np.concatenate(rows)

    def localise(self, table: Array, targets: Rows, what: str) -> list[Array]:
        """Each part's rows of `table`, with its own row numbers for the `targets` in them."""
        pieces, local = [], np.full(len(targets.owned.order), NONE, np.int32)
        for part in range(*self.owned.tiles):
            known, numbers = targets.stored(part)[:-2], table[self.stored(part)]
            local[known] = np.arange(blank := len(known))
            piece = np.where(local[numbers] == NONE, blank, local[numbers])
            local[known] = piece[numbers == NONE] = NONE
            piece[-2:] = [[blank], [NONE]]
            if (piece[: len(self.owned.rows(part))] == blank).any():
                raise BadInput(
                    f"{what} reaches beyond the halo; give job.mesh a deeper `halo`, and the "
                    "`edges` if the table has its own numbers for those"
                )
            pieces.append(piece)
        return pieces
