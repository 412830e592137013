"""Periodic output as Zarr v3.

A record goes through three steps. One launch copies each tile into a staging field, which
checkpoints keep like any other, and starts writing it in the background. The next launch makes
sure that it is on disk, writing it from the staging field if need be. Once that is committed, the
driver lengthens the time axis. Until then readers cannot see the record, whole or not.
"""

from __future__ import annotations

import secrets
import threading
from collections import deque
from collections.abc import Mapping, Sequence
from datetime import date
from functools import partial
from typing import Any

import numpy as np
from numpy.typing import ArrayLike

from stencil._driver.core import JobCore
from stencil._io import records, store
from stencil._io.axes import Labels
from stencil.errors import BadInput, Error
from stencil.fields import LocalField, TiledField
from stencil.launches import write
from stencil.task import WHOLE_TASK
from stencil.values import Value

_PUBLISH_EVERY_S = 0.1


class Output:
    """A Zarr store that grows along `time`. `Job.output` makes one.

    Readers see only complete, committed records, once each, whatever crashes. A record appears
    when the workers have got past the next `write`, after `flush`, or when the job finishes.
    """

    def __init__(
        self,
        job: JobCore,
        path: str,
        fields: Sequence[TiledField],
        dims: Sequence[str] | None,
        coords: Mapping[str, ArrayLike],
        attrs: Mapping[str, Mapping[str, Any]],
        overwrite: bool,
    ) -> None:
        grids = {getattr(field, "grid", None) for field in fields}
        if len(grids) != 1 or None in grids:
            raise BadInput("an output takes one or more fields, all tiled on the same grid")
        if any(set(field._layout.kinds[: len(field.grid.shape)]) != {"cells"} for field in fields):
            raise BadInput("an output takes fields of cells whose first axes are the grid's")
        if path.endswith((".nc", ".nc4")):
            raise BadInput("output is Zarr, not NetCDF; name it .zarr, and convert it with xarray")
        if any(other.path == path for other in job._outputs):
            raise BadInput(f"this job already writes to {path}")
        self.path: str = path
        """The store's folder."""
        self._job, self._fields, self._grid = job, fields, fields[0].grid
        if dims is None and (given := self._grid._axes.given):
            dims, coords = given.dims, {**given.coords, **coords}
        dims = dims or self._grid._axes.default_dims(tuple("uvwzyx"[-len(self._grid.shape) :]))
        labels = Labels(tuple(dims), {name: np.asarray(at) for name, at in coords.items()})
        self._grid._axes.check_output(labels)
        cluster = job._cluster
        identity = f"{cluster.id()}-{job._native.id()}" if cluster else secrets.token_hex(8)
        identity = job._recorder.identity if job._recorder else identity
        exported_owner = store.exported_owner(path, job._native.exported_fields())
        # This job's own identity, until it writes its first record after the exported job's.
        self._successor = identity if exported_owner else None
        arrays = store.describe(self._grid._tiling, fields, dims, coords, attrs)
        if job.is_catching_up:
            # It may have been resumed from an export, under a new id.
            identity = store.owner(path)
            self._declare_stages(identity)
            # A driver that has changed, or finds another job's store, is refused before it writes.
            job.wait()
            self._store = store.Store(path, identity, arrays, coords, overwrite)
        else:
            identity = exported_owner or identity
            self._store = store.Store(path, identity, arrays, coords, overwrite)
            self._declare_stages(identity)
        self._identity = identity
        self._kernels: tuple[Any, Any] | None = None
        self._written = self._settled = 0
        # Once more iterations than the first number are committed, the second is safe to publish.
        self._due: deque[tuple[int, int]] = deque()
        self._trouble: Error | None = None
        self._closing = threading.Event()
        self._publisher = threading.Thread(target=self._publish_until_closed, daemon=True)
        self._publisher.start()

    def write(self, time: Value | float | None = None) -> None:
        """Adds a record of the fields as they are now, at `time` or else at the iteration.

        Neither the driver nor the workers wait for the disk, unless it has not yet taken the
        record before.
        """
        if self._trouble:
            raise self._trouble
        if self._job._native.is_in_loop():
            raise BadInput("cannot write output inside a repeat loop or a branch; do it afterwards")
        if isinstance(time, date | np.datetime64):
            units = 'attrs={"time": {"units": "days since 2000-01-01"}}'
            raise BadInput(f"`time` is a number; xarray shows dates if the output has {units}")
        time = self._job.iteration if time is None else time
        time = time if isinstance(time, Value) else float(time)
        if self._successor:
            export_iteration, repeats_record = self._job._native.pending_export() or (0, True)
            if not repeats_record:
                # This is the script's set-up, whose records the exported job has written.
                return
            if self._job.iteration >= export_iteration:
                self._store.prepare_withdrawal(self._successor, self._written)
                self._successor = None
        for field in self._fields:
            self._job._native.checksum(field._handle, None)
        staged = [write(field) for field in (self._stamp, *self._staged)]
        self._job.launch(
            self._launches()[0], WHOLE_TASK, self._written, time, *staged, *self._fields
        )
        self._note_settled()
        self._written += 1

    def flush(self) -> None:
        """Waits until every record is on disk and can be read."""
        self._settle()
        self._job.wait()
        self._store.publish(self._settled)

    def _declare_stages(self, identity: str) -> None:
        """Their names put the store's owner and fields into the job's record."""
        prefix = f"output {len(self._job._outputs)}"
        stamp = f"{prefix} record of {identity}"
        self._stamp = LocalField(self._job, stamp, np.float64, (records.STAMP_ITEMS,), False)
        self._staged = [
            TiledField(self._grid, f"{prefix}: {field.name}", field.dtype, field._layout)
            for field in self._fields
        ]

    def _launches(self) -> tuple[Any, Any]:
        if self._kernels is None:
            sea = np.zeros(self._grid.tiles, bool)
            sea.flat[self._grid.partitions] = True
            names = tuple(field.name for field in self._fields)
            plan = records.Plan(self.path, self._store.workspace, names, self._grid._tiling, sea)
            self._kernels = (
                partial(records.write_output, plan),
                partial(records.flush_output, plan),
            )
        return self._kernels

    def _settle(self) -> None:
        if self._settled < self._written:
            self._job.launch(self._launches()[1], WHOLE_TASK, self._stamp, *self._staged)
            self._note_settled()

    def _note_settled(self) -> None:
        self._settled = self._written
        self._due.append((self._job.iteration, self._settled))

    @property
    def _counts(self) -> tuple[int, int]:
        """What a restart point saves of it."""
        return self._written, self._settled

    def _restore(self, counts: tuple[int, int] | None) -> None:
        """Goes on from a restart point. Without counts, this store is new since the export."""
        if counts is not None:
            self._written, self._settled = counts
            self._due.append((self._job.iteration, self._settled))
        self._kernels = None

    def _before_edit(self) -> None:
        """A record is written by the tiles that it was taken from."""
        self._settle()
        self._kernels = None

    def _publish_until_closed(self) -> None:
        try:
            while not self._closing.wait(_PUBLISH_EVERY_S):
                self._publish_committed()
        except Error as error:
            self._trouble = error

    def _publish_committed(self) -> None:
        committed, count = self._job.committed, 0
        while self._due and self._due[0][0] < committed:
            count = self._due.popleft()[1]
        self._store.publish(count)

    def _close(self, finished: bool) -> None:
        self._closing.set()
        self._publisher.join()
        self._publish_committed()
        if finished:
            self._store.finish(self._written)
