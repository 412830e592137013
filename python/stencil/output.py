"""Periodic output as compressed, sharded Zarr v3 (`journal/zarr-output.md`), or as NetCDF.

Two launches gather a record in a few tiles, which keep it in a staging field that checkpoints hold
like any other, and start writing it in the background. Once they are committed and all its files
are there, the driver moves those into place and lengthens the time axis. Until then readers cannot
see the record, whole or not. A fault may lose the background write, so the next record's launch
makes sure of it, and writes it from the staging field if need be.
"""

from __future__ import annotations

import json
import math
import os
import sys
import threading
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from functools import cache, partial
from pathlib import Path
from typing import Any

import numpy as np

from stencil._driver import signals
from stencil._driver.core import JobCore
from stencil._io import cf, leftovers, records, store
from stencil._io.calendars import encode_time
from stencil._io.description import Options, describe
from stencil._io.disk import until_there_is_room
from stencil._io.first_mean import FirstMean
from stencil._io.manifest import UNNAMED, Export, Newcomer, Note
from stencil._io.netcdf_files import Pattern
from stencil._io.netcdf_store import NetcdfStore
from stencil._io.publisher import Due, Publisher
from stencil._io.stages import Stages, ancestors
from stencil._io.stages import parts as staged_parts
from stencil._shipping import files
from stencil.errors import BadInput, Error
from stencil.fields import LocalField, TiledField
from stencil.launches import Uncompared, halo, write
from stencil.task import WHOLE_TASK
from stencil.topologies import Gather
from stencil.values import Value, Variable

_NOTE = "stencil output"
"""The name of the label that holds an output's `Note`."""


class Output:
    """A Zarr store or NetCDF file that grows along `time`. `Job.output` makes one.

    Readers see only complete, committed records, once each, whatever crashes. A record appears
    when the workers have got past the next `write`, after `flush`, or when the job finishes.
    """

    def __init__(
        self,
        job: JobCore,
        path: str,
        fields: Sequence[TiledField],
        options: Options,
        overwrite: bool,
    ) -> None:
        grids = {it.grid._whole if isinstance(it, TiledField) else None for it in fields}
        if len(grids) != 1 or None in grids:
            raise BadInput("an output takes one or more fields, all tiled on the same grid or mesh")
        if path.endswith(".nc4"):
            raise BadInput("NetCDF output is in the classic format, not NetCDF-4; name it .nc")
        if any(other.path == path for other in job._outputs):
            raise BadInput(f"this job already writes to {path}")
        self.path: str = path
        """The Zarr store's folder, or the NetCDF file or its pattern."""
        pattern = Pattern.of(path)
        self._folder = pattern.folder if pattern else path
        files.note_output(job._native, self._folder)
        if pattern:
            files.note_output(job._native, path, pattern.matches)
        self._job, self._fields, self._grid = job, fields, fields[0].grid
        self._tiling = self._grid._tiling_of(fields)
        self._variables, contents = describe(fields, options, is_netcdf=bool(pattern))
        self._start, self._is_start_given = contents.mean_start, options.start is not None
        self._time_attrs = contents.attrs["time"]
        self._is_mean = self._start is not None
        newcomer = _newcomer(job, overwrite)
        export = newcomer.export
        stages = Stages(export.folder if export else "", self._tiling, self._variables)
        try:
            self._store = (
                NetcdfStore(pattern, newcomer, contents, self._variables)
                if pattern
                else store.Store(path, newcomer, contents, stages.staged)
            )
        except Error:
            if newcomer.is_in_own_record:
                # The job is sound, and can go on once its folder is back.
                job._native.leave(None)
            raise
        # An export holds its staged record as bare bytes, in the order of the exported script.
        names = [it.name for it in fields]
        order = [*map(names.index, self._store.in_order(names))]
        self._fields = [fields[it] for it in order]
        self._variables = [self._variables[it] for it in order]
        self._id = self._store.manifest.id
        self._is_resumed = newcomer.has_exported(self._store.manifest)
        self._is_loading = self._is_resumed and export is not None and not export.is_loaded
        self._tenure, self._closing = Uncompared(newcomer.early_tenure), threading.Event()
        self._publisher = Publisher(job._native, self._store, self._closing)
        self._first_start: float | None = None
        """When the first mean begins, if not at `start`. The store is told once it is taken."""
        heir, is_anothers = self._store.heir, self._store.is_inherited or self._store.is_replacing
        if is_anothers and export and not export.is_loaded and _is_repeating(job):
            # A resume that is refused must leave the store to the job that has it.
            self._declare_stages()
            job._heirs.append(self)
        elif newcomer.is_repeated:
            self._declare_stages()
            # A driver that has changed is refused before it writes.
            job._native.wait()
            self._take_over()
        else:
            self._take_over()
            self._declare_stages()
        self._skips_set_up = newcomer.skips_set_up
        earlier = export.notes.get(self._id) if export else None
        self._exported = {*export.outputs} if export else set()
        is_added = bool(earlier and earlier.is_added)
        self._tell_exports(Note(path, newcomer.skips_set_up, heir.parent, heir.parted, is_added))
        self._choose_writers()
        self._written = self._settled = 0
        self._may_lack_samples = False
        """Whether the next mean's samples may all be from before the export."""
        self._has_sample = self._has_begun = self._has_left_out = self._is_torn = False
        self._time_left_out: float | None = None
        self._is_sample_left_out = False
        """The last record from before a new store's export, and whether samples have followed."""
        is_assumed = self._is_mean and contents.has_dates and not (self._is_start_given or export)
        self._first_mean = FirstMean(path, self._store.first_start) if is_assumed else None
        self._publisher.start()

    def sample(self, weight: Value | float = 1.0) -> None:
        """Adds the fields as they are now to the next record, in an output of means.

        Give the time step as the `weight` if that varies.
        """
        if not self._is_mean:
            raise BadInput(f"only an output with mean=True is sampled, and {self.path} has not")
        if self._is_in_skipped_set_up and self._store.manifest.lacks_set_up:
            return
        if not isinstance(weight, Value) and np.size(weight) != 1:
            raise BadInput(f"the weight of a sample of {self.path} is one number or value")
        sums = map(write, self._sums)
        self._launch(records.sample_output, weight, *sums, *self._fields)
        self._has_sample = True
        if self._first_mean:
            # The driver sees only one round of a loop, and none of its values.
            is_hidden = isinstance(weight, Value) and self._job._native.is_in_loop()
            self._first_mean.sample(math.nan if is_hidden else _as_now(weight))
        self._is_sample_left_out |= self._is_left_out and self._job._native.is_catching_up()

    def write(self, time: Value | cf.Time | None = None) -> None:
        """Adds a record, at `time` or else at the iteration.

        A date or a duration is converted to the units in the output's attributes for `time`.

        It holds the fields as they are now, or with `mean=True` the mean of the samples since the
        record before. Neither the driver nor the workers wait for the disk, unless it has not yet
        taken the record before.
        """
        if self._publisher.trouble:
            raise self._publisher.trouble
        if self._is_torn:
            self._job._native.wait_for_issued()  # This raises if it is the job that has ended.
            raise BadInput(f"an earlier write to {self.path} was cut short; name a new output")
        if self._job._native.is_in_loop():
            raise BadInput("cannot write output inside a repeat loop or a branch; do it afterwards")
        time = self._job.iteration if time is None else time
        time = time if isinstance(time, Value) else encode_time(time, self._time_attrs, "`time`")
        if isinstance(held := time._peek() if isinstance(time, Variable) else time, Value):
            # This refuses a value that the second launch would, such as another job's.
            self._job._native.is_known(held._operand())
        if self._is_in_skipped_set_up and (self._is_resumed or self._store.manifest.lacks_set_up):
            return
        if self._is_mean and not self._has_sample:
            if self._may_lack_samples and not self._written:
                return self._start_at(math.nan if isinstance(time, Value) else time)
            raise BadInput(f"a record of {self.path} would be the mean of nothing; call sample()")
        self._check_first_mean(time)
        self._begin()
        if self._is_left_out:
            # To wait for a value would change the job's record.
            self._time_left_out = math.nan if isinstance(time, Value) else time
            self._is_sample_left_out = False
        elif self._is_mean and not self._written:
            self._start_after_left_out()
        checksum = None
        for field in () if self._is_unrecorded() else self._sums[1:] or self._fields:
            checksum = self._job._native.checksum(field._handle, None)
        with signals.held():
            self._stage(time, checksum)

    def _check_first_mean(self, time: Value | float) -> None:
        if first := self._first_mean:
            first.write(_as_now(time))
            # What an earlier driver has launched stands.
            if self._written and self._job._native.is_next_recorded():
                self._first_mean = None
            else:
                self._judge_first_mean(has_waited=False)

    def _judge_first_mean(self, has_waited: bool) -> None:
        def read(value: Value) -> float | None:
            # To wait for a value, or even to read one of the newest, would change the job's record.
            native, handle = self._job._native, value._handle
            with suppress(BadInput):  # A notebook's interrupt may have withdrawn it.
                is_known = native.is_known(handle) if self._job._cluster else has_waited
                if is_known and (has_waited or not native.would_stall(handle)):
                    return float(native.read(handle)[0])
            return None

        if self._first_mean and self._first_mean.judge(read):
            self._first_mean = None

    def _is_unrecorded(self) -> bool:
        """Whether this write is from before an export whose job made none like it. A new output
        stands in for one that the script has dropped, if there is any."""
        if self._is_left_out and not self._is_resumed and not self._note.is_added:
            is_added = self._exported <= {it._id for it in self._job._outputs}
            self._tell_exports(self._note._replace(is_added=is_added))
        return self._is_left_out and self._note.is_added

    def _tell_exports(self, note: Note) -> None:
        self._note = note
        self._job._native.label(self._staged._handle, [(_NOTE, json.dumps(note._asdict()))])

    def _stage(self, time: Value | float, checksum: Any) -> None:
        """Makes a record's two launches. The first alone would spoil the next record."""
        if self._is_mean:
            self._launch(records.send_mean, write(self._parts), *map(write, self._sums))
        else:
            self._launch(records.send_output, write(self._parts), *self._fields)
        self._is_torn, self._has_sample = True, False
        inbox, staged = halo(self._parts), write(self._staged)
        # A script that repeats an export's record must make its launches, even for a new store.
        self._has_left_out = self._is_left_out
        record = records.LEFT_OUT if self._has_left_out else self._written
        self._launch(records.write_output, record, time, inbox, staged, self._tenure)
        self._note_settled()
        if not self._has_left_out:
            tenure = self._tenure if self._has_begun else None
            self._publisher.add(Due(self._job.iteration, self._written, True, tenure, checksum))
            self._written += 1
        self._is_torn = False

    def flush(self) -> None:
        """Waits until every record is on disk and can be read."""
        until_there_is_room(self._flush)

    def _flush(self) -> None:
        self._settle()
        self._job._native.wait()
        # A script that repeats its export's record may read what that has flushed.
        if self._publisher.is_owner or self._store.manifest.shown < self._settled:
            self._take_over()
            self._store.publish(self._settled)
        self._publisher.trouble = None

    @property
    def _is_left_out(self) -> bool:
        return self._job.iteration < self._store.manifest.first_iteration

    @property
    def _is_in_skipped_set_up(self) -> bool:
        """Whether the script is setting up a resumed job, whose export is from after that."""
        return self._skips_set_up and self._job._native.is_before_exported_loop()

    def _take_over(self) -> None:
        if not self._publisher.is_owner:
            # Another store may yet refuse the resume, and then nothing must have been deleted.
            for other in self._job._outputs if self._store.is_replacing else ():
                if other._is_resumed:
                    other._begin()
            until_there_is_room(self._store.take_over)
            self._publisher.is_owner, self._tenure = True, Uncompared(self._store.manifest.tenure)
            if self._first_start is not None:
                self._start_at(self._first_start)

    def _start_after_left_out(self) -> None:
        """Finds when the first mean begins, if the script has sampled before its store's export."""
        before = self._time_left_out
        if before is not None and self._is_start_given and before < (self._start or 0):
            return
        if self._is_sample_left_out:
            self._start_at(math.nan)
        elif before is not None:
            self._start_at(before)

    def _start_at(self, time: float) -> None:
        self._first_start, manifest = time, self._store.manifest
        if self._publisher.is_owner and manifest.start in (None, "nan") and not manifest.shown:
            if math.isnan(time) and manifest.start is None:
                print(
                    f"the first mean in {self.path} covers only the time since the export, which "
                    "is not known, so its lower bound is NaN, or among dates its upper one",
                    file=sys.stderr,
                )
            self._store.start_at(time)

    def _declare_stages(self) -> None:
        """Their names tie the job's record and its exports to the store."""
        job, prefix = self._job, self._store.manifest.prefix
        self._gather = Gather(job)
        self._parts = self._gather.messages(f"{prefix}: parts", np.uint8)
        self._staged = LocalField(job, self._id, np.uint8, None)
        # For means: the sum of the weights, and then the weighted sum of each field.
        self._sums: list[LocalField | TiledField] = []
        if self._is_mean:
            self._sums.append(LocalField(job, f"{prefix}: weight", np.float64, (1,)))
            for field, each in zip(self._fields, self._variables, strict=True):
                name = f"{prefix}: sum of {each.name}"
                self._sums.append(field.grid._field_type(field.grid, name, np.float64, each.layout))
        if self._store.manifest.first_iteration:
            for stage in (self._parts, self._staged, *self._sums):
                job._native.begin_after_export(stage.name)

    def _choose_writers(self) -> None:
        """Call it whenever the job's tiles may have changed, with no record staged."""
        tiling, tiles = self._tiling, self._grid.partitions
        writers, edges = records.choose_writers(tiling, tiles, self._variables)
        self._gather.rewire(edges)
        workspace, first = self._store.workspace, min(tiles, default=0)
        plan = records.Plan(self._folder, workspace, tiling, self._variables, writers, first)
        self._plan = plan
        # A kernel is shipped again unless it is the same object.
        self._kernel = cache(lambda function: partial(function, plan))

    def _launch(self, function: Callable[..., None], *arguments: Any) -> None:
        self._job.launch(self._kernel(function), WHOLE_TASK, *arguments)

    def _begin(self) -> None:
        """Tells the store, once, that the records from here on are this driver's to launch."""
        if not self._has_begun and not self._job._native.is_next_recorded():
            if self._is_loading and self._settled < self._written:
                self._check_writers()
            self._store.check_count(self._written)
            if self._is_loading:
                self._store.check_whole(self._settled)
            self._take_over()
            self._store.begin_at(self._settled)
            self._has_begun = True

    def _check_writers(self) -> None:
        """An export's staged record can be written only by the tiles that it was sent to."""
        tiling, tiles = self._tiling, self._grid.partitions
        exported = self._grid._among(self._job._native.exported_partitions())
        ours, theirs = (
            [it[:1], *records.choose_writers(tiling, it, self._variables)[0]]
            for it in (tiles, exported)
        )
        if any(np.any(mine != other) for mine, other in zip(ours, theirs, strict=True)):
            raise BadInput(
                f"the export holds a record of {self.path} that needs the exported job's tiles, "
                f"and only one of the two has tile {min({*tiles} ^ {*exported})}; name a new "
                "folder, or let the mask leave out the same whole tiles"
            )

    def _settle(self) -> None:
        if self._settled < self._written or self._has_left_out:
            self._has_left_out = False
            self._begin()
            self._launch(records.flush_output, write(self._staged), self._tenure)
            self._note_settled()

    def _note_settled(self) -> None:
        # An export's record may have ended within the launches since the last call.
        if not self._job._native.is_open_block_recorded():
            self._begin()
        self._settled = self._written
        self._publisher.add(Due(self._job.iteration, self._settled))

    @property
    def _counts(self) -> tuple[int, ...]:
        """What a restart point saves of it."""
        return self._written, self._settled, self._may_lack_samples and not self._has_sample

    def _restore(self, saved: Mapping[str, tuple[int, ...]], starts: Sequence[float]) -> None:
        """Goes on from a restart point, given its outputs' counts by id, and its means' starts."""
        counts = self._store.manifest.counts_in(saved)
        if self._job.iteration:
            self._first_mean = None
        self._may_lack_samples = counts is None or (any(counts[2:]) and not counts[0])
        if counts is not None:
            self._written, self._settled = counts[:2]
            self._has_sample = not self._may_lack_samples  # As far as this driver can tell.
            self._publisher.add(
                Due(self._job.iteration, self._settled, self._settled < self._written)
            )
        elif self._is_resumed:
            raise BadInput(
                f"the saved state does not say how many records {self.path} had; call "
                "job.output where the exported script did, or name a new folder"
            )
        elif (
            self._is_mean
            and self._job.iteration
            and (not self._is_start_given or self._start in starts)
        ):
            self._start_at(math.nan)
        self._choose_writers()

    def _on_waited(self) -> None:
        if self._has_begun:
            self._publisher.on_waited()

    def _salvage(self) -> Due | None:
        """Shows all that is committed, before a job that does not finish gives up its workers.

        It launches nothing, since a driver that continues the job would not repeat that.
        Returns the record whose background write was lost, if there is one.
        """
        return self._publisher.drain()

    def _write_from(self, export: Path, lost: Due) -> None:
        """Does the background write of a `lost` record, if the job's `export` has that staged."""
        for writer, staged in staged_parts(export, self._id):
            if lost.tenure is not None and staged[:8].view(np.float64)[0] == lost.settled:
                records.settle(self._plan, int(lost.tenure), writer, staged)

    def _finish(self) -> None:
        """Leaves the flushed store as it is to stay, while trouble can still fail the job."""
        if self._may_end():
            self._store.end_at(self._written)

    def _draft_finish(self) -> list[tuple[Path, list[tuple[Path, Path]]]]:
        """Prepares `_finish`, for when the process knows its exit code."""
        return [self._store.draft_end_at(self._written)] if self._may_end() else []

    def _may_end(self) -> bool:
        if _is_repeating(self._job):
            return False
        self._judge_first_mean(has_waited=True)
        self._begin()
        return True

    def _close(self, finished: bool) -> None:
        self._publisher.stop()
        self._publisher.publish()
        if self._publisher.is_owner:
            self._store.release()
            if finished:
                self._store.tidy()


class Dropped:
    """Stands among a resumed job's heirs for the exported outputs that it does not declare."""

    def __init__(self, job: JobCore) -> None:
        self._job = job

    def _take_over(self) -> None:
        newcomer = _newcomer(self._job, False)
        if export := newcomer.export:
            for id in sorted(export.notes.keys() - {*newcomer.others}):
                leftovers.publish(export, id)


def take_inheritance(job: JobCore) -> None:
    """Takes over the exported job's stores, if the driver has got past its export."""
    if not job._native.is_in_loop() and not _is_repeating(job):
        while job._heirs:
            job._heirs.pop()._take_over()


def _as_now(number: Any) -> Value | float:
    """A float, or a value that no later assignment changes."""
    held = number._peek() if isinstance(number, Variable) else number
    return held if isinstance(held, Value) else float(np.ravel(held).item())


def _is_repeating(job: JobCore) -> bool:
    """Whether the driver only does what an earlier one, or its export's, has done."""
    return job._native.is_open_block_recorded() or job._native.is_before_restart_point()


def _newcomer(job: JobCore, overwrite: bool) -> Newcomer:
    """What a store must know of a driver that comes to write to it."""
    native, export = job._native, None
    is_repeated = native.is_next_recorded()
    if exported := native.exported():
        author = exported[0]
        name, series = (f"{author[0]:016x}", author[1]) if author else (UNNAMED, 0)
        labels = native.exported_labels()
        notes = {id: Note(**json.loads(it)) for id, label, it in labels if label == _NOTE}
        export = Export(name, series, *exported[1:], job.committed <= exported[1], notes)
        if overwrite:
            with files.unobserved():
                export = export._replace(ancestors=ancestors(Path(export.folder)))
    # If the exported job left out its set-up's writes, so must a script that repeats its record.
    was_skipped = export and any(it.skips_set_up for it in export.notes.values())
    is_skipped = bool(was_skipped) or native.is_before_restart_point()
    others = [output._id for output in job._outputs]
    return Newcomer(
        job._identity,
        native.driver_number(),
        overwrite,
        export,
        others,
        is_repeated,
        native.confirm_driver,
        is_skipped and native.is_before_exported_loop(),
        _other_accounts(job),
    )


def _other_accounts(job: JobCore) -> set[int]:
    # A job outlasts an outage of every controller, and this question does not.
    with suppress(Error):
        return job._cluster.accounts() - {os.geteuid()} if job._cluster else set()
    return set()
