"""A store whose records are shown in NetCDF files (`journal/netcdf-output.md`).

Whose the store is, and which records it shows, is decided by `Store`, in a folder beside the files.
Only the last step differs: a record's shards are copied into a file, and not moved into place.
"""

from __future__ import annotations

from collections.abc import Iterator
from datetime import timedelta
from functools import cached_property

import numpy as np

from stencil._io import netcdf
from stencil._io.calendars import Clock, calendar_named
from stencil._io.contents import Contents
from stencil._io.disk import read_file
from stencil._io.manifest import Manifest, Newcomer
from stencil._io.netcdf import Piece, Template
from stencil._io.netcdf_files import CUTTING, Files, Index, Pattern
from stencil._io.store import Record, Store
from stencil._io.variables import Variable
from stencil.errors import BadInput


class NetcdfStore(Store):
    """The files never show a record that the manifest does not, unless that is being withdrawn."""

    def __init__(
        self, pattern: Pattern, newcomer: Newcomer, contents: Contents, variables: list[Variable]
    ) -> None:
        self._pattern, self._variables = pattern, sorted(variables, key=lambda it: it.name)
        self._is_cutting = True
        """Whether the mark of a withdrawal may exist. An earlier driver may have left one."""
        if pattern.parts:
            if not contents.has_dates:
                example = 'attrs={"time": {"units": "days since 2000-01-01"}}'
                raise BadInput(f"{pattern.path} is split by dates, so it needs {example}")
            time = contents.attrs["time"]
            calendar = calendar_named(str(time.get("calendar", "standard")), str(pattern.path))
            self._clock = Clock.of(time["units"], calendar)
            self._clock.date(0)
        super().__init__(pattern.folder, newcomer, contents)

    @cached_property
    def _template(self) -> Template:
        return Template.of(self._contents, self.manifest.id)

    def is_behind(self) -> bool:
        """Whether a driver has stopped between changing the manifest and the files."""
        with self._explained():
            index = Index(self._pattern, self._template, self.workspace)
            return index.is_behind(self.manifest.shown)

    def _inspect(self) -> bytes | None:
        root = super()._inspect()
        index, shown = Index(self._pattern, self._template, self.workspace), self.manifest.shown
        index.check(shown)
        surplus, export = self.manifest.jobs and index.surplus(shown), self._newcomer.export
        # A live driver may have added them since, and a resume writes those after its export again.
        if (
            surplus
            and read_file(self._root / "zarr.json") == root
            and not (export and self.is_inherited and surplus[1] >= export.next_iteration)
        ):
            raise BadInput(
                f"{surplus[0]} has records that {self._root} does not know of, so that folder is "
                "an older copy; put back one that is as new as the file, or name a new output"
            )
        return root

    def _evict(self) -> None:
        super()._evict()
        self._files = Files(self._pattern, self._template, self.workspace, self._drafts)

    def _is_in_place(self, record: int, found: Record) -> bool:
        return not found.times and self._files.has(record, self._pieces(record, found))

    def _check_files(self, records: int) -> None:
        Index(self._pattern, self._template, self.workspace).check_whole(records)

    def _mend(self, record: int, found: Record) -> None:
        self._files.refill(record, self._pieces(record, found), self.manifest.shown)

    def _check_comparable(self, record: int) -> None:
        self._files.check_comparable(record)

    def _place(self, record: int, found: Record) -> None:
        super()._place(record, found._replace(shards={}))
        self._files.append(record, self._date(record), self._pieces(record, found))

    def _withdraw(self, records: int) -> None:
        self._files.end_refills(records)
        self._files.check_cut(records)
        super()._withdraw(records)

    def _write_metadata(self, manifest: Manifest) -> None:
        mark = f"{self.workspace}/{CUTTING}"
        if manifest.shown < self.manifest.shown or not self.manifest.jobs:
            self._drafts.write(mark, b"")
            self._is_cutting = True
        super()._write_metadata(manifest)
        self._files.show(manifest.shown)
        if self._is_cutting:
            self._drafts.delete(self._root / mark)
            self._is_cutting = False

    def _date(self, record: int) -> dict[str, int]:
        """What chooses a record's file. A mean goes by the middle of the time that it covers."""
        if not self._pattern.parts:
            return {}
        axis = "time" if self._contents.mean_start is None else "time_bounds"
        date = self._clock.date(float(np.mean(times := self._item(axis, record))))
        if axis == "time_bounds" and not record and self.first_start(times[1]) is None:
            # All that is known is that its samples came before its end.
            date -= timedelta(seconds=1)
        return {part: getattr(date, part) for part in self._pattern.parts}

    def _pieces(self, record: int, found: Record) -> Iterator[Piece]:
        """All of a record, one shard at a time. Its times are on the store's axis already."""
        for name, offset in self._template.offsets.items():
            if name not in self._contents.fields:
                yield Piece(offset, netcdf.encode(np.ravel(self._item(name, record))))
        for it in self._variables:
            shape, axis = it.layout.shape, it.layout.split[0]
            for nth, start in enumerate(range(0, shape[axis], it.shard[axis])):
                key = it.key(record, [nth * (each == axis) for each in range(len(shape))])
                if (deposit := found.shards.get(self._root / key)) is None:
                    content: bytes | None = it.encode(np.full(it.shard, it.land_value, it.dtype))
                else:
                    content = read_file(deposit)
                if content is None:
                    raise self._missing(record)
                band = np.frombuffer(content, it.dtype).reshape(it.shard)
                yield from self._template.pieces(it.name, shape, axis, start, band)
