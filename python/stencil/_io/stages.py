"""Reads the records that an export holds in its outputs' staging fields."""

from __future__ import annotations

import json
from collections.abc import Iterator, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any

import numpy as np

from stencil._io import records
from stencil._io.manifest import Manifest
from stencil._io.ownership import Staged
from stencil._io.tiling import Numberings, Tiling
from stencil._io.variables import Variable
from stencil.errors import BadInput, Error
from stencil.task import Array

_CRC_BYTES = 4


class Stages:
    """Reads an export from before manifests, for an output of these variables.

    Its stores do not say whose records they have. So a store must at least have the record that the
    export has staged for it.
    """

    def __init__(self, folder: str, tiling: Tiling | Numberings, variables: list[Variable]) -> None:
        self._folder, self._tiling, self._variables = Path(folder), tiling, variables

    def staged(self, position: Manifest) -> Staged | None:
        """The record that the output at this position had staged, if any."""
        description = _description(self._folder)
        partitions = description["graph"]["partitions"]
        # Other tiles are refused when the export is loaded.
        if all(it["tiles"] != [*self._tiling.tiles] for it in description["fields"]):
            return None
        if (first := next(parts(self._folder, position.id), None)) is None:
            return None
        record, time, iteration = first[1][:24].view(np.float64)
        shards = self._shards(position.id, partitions, int(record))
        return Staged(int(record), time, int(iteration), shards)

    def _shards(
        self, name: str, partitions: Sequence[int], record: int
    ) -> Iterator[tuple[str, bytes]]:
        """Raises a ValueError if the record is not one of these variables."""
        tiling, variables = self._tiling, self._variables
        tiles = [it for it in partitions if it < np.prod(tiling.tiles)]
        writers, _ = records.choose_writers(tiling, tiles, variables)
        plan = records.Plan("", "", tiling, variables, writers, min(tiles))
        for writer, staged in parts(self._folder, name):
            yield from records.assemble(plan, writer, record, staged)


def parts(folder: Path, name: str) -> Iterator[tuple[int, Array]]:
    """What each writer holds in the staging field `name` of the export in `folder`."""
    description = _description(folder)
    if not any(it["name"] == name and it["is_stored"] for it in description["fields"]):
        return
    counts = np.frombuffer(_read(folder / f"{name}_count/c.0")[:-_CRC_BYTES], np.int64)
    ahead, number = bytearray(), 0
    for partition, count in zip(description["graph"]["partitions"], counts.tolist(), strict=True):
        while len(ahead) < count:
            ahead += _read(folder / f"{name}/c.{number}")[:-_CRC_BYTES]
            number += 1
        if count:
            yield partition, np.frombuffer(ahead[:count], np.uint8)
            del ahead[:count]


def ancestors(export: Path) -> dict[str, int]:
    """The runs that led to this export, each with the iteration at which the next one left it.

    A job's first run has that job's identity.
    """
    with suppress(Error, OSError):
        ids = (it for it in _description(export).get("ancestors", ()) if "random" in it["run"])
        return {f"{it['run']['random']:016x}": it["iteration"] for it in ids}
    return {}


def _description(folder: Path) -> Any:
    return json.loads(_read(folder / "stencil.json"))["description"]


def _read(path: Path) -> bytes:
    try:
        return path.read_bytes()
    except OSError as error:
        raise BadInput(f"cannot read {path}: {error.strerror}") from None
