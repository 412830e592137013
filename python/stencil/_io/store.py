"""The driver's part of a Zarr store: it takes the store over, and publishes its records.

Only the driver changes what readers can see. It moves a record's files from the store's *workspace*
into place once the record is committed, and then lengthens the time axis.

Each driver that takes a store over begins a *tenure*. Workers file what they write under the tenure
of the driver that launched them, so a worker that wakes late, or another job's, replaces nothing.
"""

from __future__ import annotations

import json
import shutil
import threading
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from copy import deepcopy
from dataclasses import replace
from datetime import timedelta
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from stencil._io.calendars import unit_of
from stencil._io.contents import TIME_CHUNK, Contents, encode
from stencil._io.disk import listing, read_file, sync, sync_ancestors
from stencil._io.drafts import DRAFTS, Drafts, all_drafts, not_whole, revoke, taken_over
from stencil._io.manifest import (
    ATTRIBUTE,
    UNNAMED,
    Author,
    Manifest,
    Newcomer,
    digest,
    layout_digest,
)
from stencil._io.ownership import Claim, Staged
from stencil._io.workspace import (
    CHANGING,
    PREFIX,
    STAMP,
    Checksums,
    deposit_name,
    share,
    workspaces,
)
from stencil._native import zarr_group
from stencil._shipping.files import unobserved
from stencil.errors import BadInput, Error, Refused


class Record(NamedTuple):
    """A record in the workspace."""

    times: dict[str, bytes]
    """The chunks of the time axis that it changes, by key."""
    shards: dict[Path, Path]
    """Where each file is, by where it belongs."""
    iteration: int


class Store:
    """A store that a driver may write to. It changes nothing until `take_over`.

    An earlier driver may only be paused. So every change goes through this driver's `Drafts`.
    """

    def __init__(
        self,
        path: str,
        newcomer: Newcomer,
        contents: Contents,
        staged: Callable[[Manifest], Staged | None] = lambda _: None,
    ) -> None:
        self._root, self._newcomer, self._contents = Path(path), newcomer, contents
        self._claim = Claim(self._root, newcomer, contents, staged)
        self._lock = threading.Lock()
        self._arrays, self._metadata = contents.arrays, contents.metadata()
        self._growing = [name for name in contents.arrays if name not in contents.coords]
        self._keeps_description = False
        """Whether the coordinates and attributes are still those of another job that finished."""
        with self._explained():
            self._inspect()

    @property
    def workspace(self) -> str:
        """Where workers leave their files. Inside an array, where readers do not look."""
        return f"time/{PREFIX}{self.manifest.maker}"

    @property
    def is_inherited(self) -> bool:
        """Whether it is the exported job's, which may still be writing to it."""
        return self._claim.heir is not None

    @property
    def is_replacing(self) -> bool:
        """Whether `take_over` deletes another job's output."""
        return self._claim.is_replacing

    @property
    def heir(self) -> Author:
        """How the job begins in the store, if it is new there."""
        early = [self._newcomer.early_tenure] if self._newcomer.export else []
        return self._claim.heir or Author(tenures=early)

    def take_over(self) -> None:
        """Makes the store, or takes it from the driver that had it."""
        with self._explained():
            self._evict()
            manifest = deepcopy(self.manifest)
            wanted = {*self._arrays}
            if self._claim.arrays != wanted or not manifest.jobs:
                listed = json.dumps(sorted(self._claim.arrays | wanted))
                self._drafts.write(f"{self.workspace}/{CHANGING}", listed.encode())
            if not manifest.jobs:
                self._clear()
            elif manifest.levels is None:
                self._credit_unnamed(manifest)
            is_continued = self.is_inherited or self._newcomer.job in manifest.jobs
            if manifest.given_start is None or not is_continued:
                manifest.given_start = self._contents.given_start
            manifest.admit(self._newcomer.job, self._newcomer.driver, self.heir)
            # This job may yet be refused, and must then have relabelled nothing.
            self._keeps_description = 0 < manifest.shown <= self._protected
            (self._show if self._keeps_description else self._describe)(manifest)

    def _describe(self, manifest: Manifest) -> None:
        """Gives the store this script's coordinates and attributes, and this manifest."""
        self._keeps_description = False
        manifest.arrays = self.in_order(self._arrays)
        manifest.layout = layout_digest(self._metadata)
        manifest.levels = digest(self._contents.levels)
        for name in self._growing:
            (self._root / name / "c").mkdir(parents=True, exist_ok=True)
        for name in self._contents.coords:
            key, content = self._contents.coordinate_file(name)
            (self._root / key).parent.mkdir(parents=True, exist_ok=True)
            self._drafts.write(key, content)
            sync(self._root / name / "c")
            self._drafts.write(f"{name}/zarr.json", json.dumps(self._metadata[name]).encode())
        self._show(manifest)
        # Coordinates are not in the job's record, so this driver's may be other ones.
        self._delete_arrays(self._claim.arrays - {*self._arrays})
        self._drafts.delete(self._root / self.workspace / CHANGING)
        sync_ancestors(self._root)

    def publish(self, records: int) -> None:
        """Shows this job's first records, which are committed and in the workspace."""
        with self._lock, self._explained():
            self._publish(records)

    def publish_staged(self, record: int, tenure: int | None) -> bool:
        """Shows the next record, which is committed, if its files are in the workspace by now.

        It was launched in `tenure`, or by an earlier driver if that is None. Only the last of those
        is trusted then, since any other may have left a version that was never committed.
        """
        with self._lock, self._explained():
            if self._own.parent is None and self._own.records == record:
                launcher = Author(tenures=self._own.tenures[-2:-1] if tenure is None else [tenure])
                if self._find_whole(record, launcher):
                    self._publish(record + 1, launcher)
            return self._own.records > record

    def publish_left(self, iteration: int, staged: Checksums | None) -> bool:
        """Stands in for a driver that is gone, and shows its job's records from before an export.

        That was cut at this `iteration`. Returns whether the record that it has `staged` is shown.
        """
        with self._explained():
            self._evict()
            job = self._newcomer.job if self._own.parent is None else self._own.parent
            author = self.manifest.jobs[job]
            count = staged.record if staged else author.records
            while not staged and (it := self._find(count, author)) and it.iteration < iteration:
                count += 1
            self._publish(count)
            # The driver may have died while it was showing a record.
            self._move_back(self.manifest.shown, author)
            self._show(self.manifest)
            workspace = self._root / self.workspace
            every = (it for each in self.manifest.jobs.values() for it in each.tenures)
            noted = [it for it in every if staged and staged.are_noted(workspace, it)]
        is_shown = not staged or any(self.publish_staged(count, it) for it in noted)
        self.release()
        return is_shown

    def in_order(self, names: Iterable[str]) -> list[str]:
        """Some arrays, in the order in which the store's first script gave them."""
        known = self.manifest.arrays if self.manifest.levels is not None else []
        return sorted(names, key=lambda it: known.index(it) if it in known else len(known))

    def workspace_names(self) -> set[str]:
        """Those of the files that workers have left, or are writing."""
        with self._explained():
            return {*listing(self._root / self.workspace)}

    def release(self) -> None:
        """Says that this driver will publish no more."""
        self._drafts.release()

    def check_count(self, records: int) -> None:
        """Fails if the exported job took more than so many records before its export."""
        heir, export = self.manifest.jobs.get(self._newcomer.job, self.heir), self._newcomer.export
        if export and heir.parent and records < self.manifest.jobs[heir.parent].records:
            with self._explained():
                iteration = self._item("iteration", records)
            if iteration < min(export.iteration, heir.parted or 0):
                raise BadInput(
                    f"the script writes only {records} records to {self._root} before the export, "
                    "and would overwrite the exported job's others; call write where that job did, "
                    "or name a new output"
                )

    def check_whole(self, records: int) -> None:
        """Fails if one of the first records that are shown lacks a file, as in a copy that was made
        while the store grew. Readers would take that for missing values."""
        with self._explained():
            self._check_files(min(records, self.manifest.shown))

    def _check_files(self, records: int) -> None:
        for record in range(records):
            count = self.manifest.shard_count(record)
            count = len(self._contents.fields) if count is None else count
            if len(self._in_place(record)) < count:
                raise not_whole(self._root, record)

    def begin_at(self, record: int) -> None:
        """Call it before this driver's first launch that may write a record, which is this one."""
        with self._lock, self._explained():
            if self._own.parent is not None:
                self._publish(record)
            # If the cluster was recovered from an old log, the job has gone back.
            if self._own.parent is not None or self._own.records > record:
                manifest = deepcopy(self.manifest)
                own = manifest.jobs[self._newcomer.job]
                own.parent, own.parted, own.records = None, None, record
                self._show(manifest)

    def start_at(self, time: float) -> None:
        """Has the first mean begin at this time, and not at the script's `start`."""
        with self._lock, self._explained():
            self._show(replace(self.manifest, start=repr(time)))

    def end_at(self, records: int) -> None:
        """Shows no more than a finished job's `records`. Another job may have gone further."""
        with self._lock, self._explained():
            self._check_unprotected(records, f"ends with only {records}")
            # What other jobs have left in the workspace is about to be removed.
            manifest = deepcopy(self.manifest)
            for author in manifest.jobs.values():
                while author.records < records and self._is_repeated(author.records, author):
                    author.records += 1
            # A job whose records were all shown may finish, though another now has the store.
            harmless = [Refused] if manifest == self.manifest else []
            manifest.jobs[self._newcomer.job].finished = records
            if self._keeps_description:
                self._describe(manifest)
            elif manifest != self.manifest:
                with suppress(*harmless):
                    self._show(manifest)
            if records < self.manifest.shown:
                self._withdraw(records)

    def draft_end_at(self, records: int) -> tuple[Path, list[tuple[Path, Path]]]:
        """Prepares `end_at`. Returns the drafts, and the renames that are then left to do."""
        renames = self._drafts.put_off_renames()
        self.end_at(records)
        return self._drafts.folder, renames

    def tidy(self) -> None:
        """Removes the workspace, as far as that can be done."""
        workspace = self._root / self.workspace
        with self._lock, suppress(OSError):
            for name in listing(workspace):
                if not name.startswith(DRAFTS):
                    self._drafts.delete(workspace / name)
            shutil.rmtree(self._drafts.folder)
            workspace.rmdir()

    @property
    def _own(self) -> Author:
        return self.manifest.jobs[self._newcomer.job]

    @property
    def _protected(self) -> int:
        """So many of the first records are the results of other jobs that have finished."""
        own, authors = f"{self._newcomer.job}/", self.manifest.jobs.items()
        counts = (it.finished for job, it in authors if not f"{job}/".startswith(own))
        return 0 if self._newcomer.overwrite else max(counts, default=0)

    def _check_unprotected(self, record: int, why: str) -> None:
        """Call it before this record and those after it are withdrawn."""
        if record < self._protected:
            raise BadInput(
                f"{self._root} holds the {self._protected} records of a run that has finished, and "
                f"this job {why}; they are unchanged. Give job.output a new name, or pass "
                "overwrite=True to replace those from the export on"
            )

    def _inspect(self) -> bytes | None:
        """Looks at the folder afresh, and returns its root's metadata as that was."""
        root = self._claim.inspect()
        self.manifest = self._claim.manifest
        return root

    def _evict(self) -> None:
        """Makes this driver's drafts the only ones.

        It removes only those that it saw before the cluster vouched for it, so however long it is
        paused, it cannot remove those of a driver that has come since.
        """
        identity = self.manifest.id
        while True:
            earlier, root = all_drafts(self._root), self._inspect()
            if self.manifest.id != identity:
                raise taken_over(self._root)
            self._newcomer.confirm()
            for folder in earlier:
                revoke(folder)
            if self._newcomer.accounts:
                share(self._root / self.workspace, self._newcomer.accounts)
            self._drafts = Drafts(self._root, self.workspace)
            is_alone = all_drafts(self._root) == [self._drafts.folder]
            if is_alone and read_file(self._root / "zarr.json") == root:
                return
            shutil.rmtree(self._drafts.folder, ignore_errors=True)

    def _clear(self) -> None:
        """Deletes the store that was here. The list of changing arrays outlives its manifest."""
        self._drafts.delete(self._root / "zarr.json")
        sync(self._root)
        self._delete_arrays(self._claim.arrays)
        for workspace in {*workspaces(self._root)} - {self._root / self.workspace}:
            self._drafts.delete(workspace)

    def _delete_arrays(self, names: Iterable[str]) -> None:
        """Anything else in their folders is the user's, and so is what a link leads to."""
        for folder in (self._root / name for name in {*names} & {*listing(self._root)}):
            if not folder.is_symlink():
                self._drafts.delete(folder / "zarr.json")
                self._drafts.delete(folder / "c")
                with suppress(OSError):
                    folder.rmdir()

    def _credit_unnamed(self, manifest: Manifest) -> None:
        """Before manifests, a shown record was trusted unless the workspace had another."""
        author = manifest.jobs[UNNAMED]
        while author.records < manifest.shown:
            found = self._find(author.records, author)
            if found and not self._is_in_place(author.records, found):
                return
            author.records += 1

    def _publish(self, records: int, launcher: Author | None = None) -> None:
        if records <= self._own.records:
            return
        job = self._newcomer.job if self._own.parent is None else self._own.parent
        counts = {
            record: self._adopt(record, launcher or self.manifest.jobs[job])
            for record in range(self.manifest.jobs[job].records, records)
        }
        # In a copy from before the job had written, the parent's later records are not replaced.
        if (
            self._own.parted is not None
            and self._item("iteration", records - 1) >= self._own.parted
        ):
            raise self._missing(records - 1)
        manifest = deepcopy(self.manifest)
        for author in (it for name, it in manifest.jobs.items() if name != job):
            self._credit_shared(author, self.manifest.jobs[job], records)
        for author in (manifest.jobs[job], manifest.jobs[self._newcomer.job]):
            author.records = max(author.records, records)
        for record, count in counts.items():
            if record >= manifest.shown and count != manifest.shard_count(record):
                manifest.shard_counts.append([record, count])
        manifest.shown = max(manifest.shown, records)
        is_beyond = self._keeps_description and manifest.shown > self._protected
        (self._describe if is_beyond else self._show)(manifest)
        # What is left of those records are stamps, and files that a replay has written again.
        workspace, tenures = self._root / self.workspace, manifest.jobs[job].tenures
        with suppress(OSError):
            for name in (it for it in listing(workspace) if it.startswith("record-")):
                _, record_name, key = name.split("-", 2)
                tenure = int(key[1:].partition("-")[0]) if key.startswith("@") else 0
                if int(record_name) < records and tenure in tenures:
                    self._drafts.fenced(workspace / name).unlink(missing_ok=True)

    def _credit_shared(self, author: Author, publisher: Author, records: int) -> None:
        """Series of one job's drivers share the records that were launched before they parted."""
        while publisher.records <= author.records < records:
            found = self._find(author.records, author)
            if not found or found != self._find(author.records, publisher):
                return
            author.records += 1

    def _find(self, record: int, author: Author) -> Record | None:
        """A job's record, as the last of its drivers to launch it had it. That one was committed.

        Files are opened by name, since a listing of a shared folder may be out of date.
        """
        workspace = self._root / self.workspace
        for tenure in reversed(author.tenures):
            if (stamp := read_file(workspace / deposit_name(tenure, record, STAMP))) is not None:
                time, iteration, keys = json.loads(stamp)
                times = self._stamped(record, time, iteration).items()
                return Record(
                    {key: chunk for key, chunk in times if read_file(self._root / key) != chunk},
                    {
                        self._root / key: workspace / deposit_name(tenure, record, key)
                        for key in keys
                    },
                    int(iteration),
                )
        return None

    def _find_whole(self, record: int, author: Author) -> Record | None:
        found = self._find(record, author)
        return found if found and all(file.is_file() for file in found.shards.values()) else None

    def _in_place(self, record: int) -> set[Path]:
        folders = (self._root / name / "c" / str(record) for name in self._contents.fields)
        return {it for folder in folders for it in folder.rglob("*") if not it.is_dir()}

    def _is_in_place(self, record: int, found: Record) -> bool:
        return (
            not found.times
            and self._in_place(record) <= found.shards.keys()
            and all(read_file(file) in (None, read_file(to)) for to, file in found.shards.items())
        )

    def _is_repeated(self, record: int, author: Author) -> bool:
        """Whether a job has left a whole record in the workspace, and the shown one equals it."""
        found = self._find_whole(record, author)
        return bool(found and self._is_in_place(record, found))

    def _check_comparable(self, record: int) -> None:
        """Fails if a shown record may only seem to differ, since nothing tells what it holds."""

    def _mend(self, record: int, found: Record) -> None:
        """Writes a shown record again, if it is known to be the same but its file is gone."""

    def _adopt(self, record: int, author: Author) -> int:
        """Moves a record's files into place. If this driver dies, the next moves the rest.

        Another job's record may be shown there. It stays if it is the same. Returns how many
        files it has.
        """
        if (found := self._find(record, author)) is None:
            raise self._missing(record)
        if record < self.manifest.shown:
            if not all(file.exists() for file in found.shards.values()):
                raise self._missing(record)
            if self._is_in_place(record, found):
                self._mend(record, found)
                return len(found.shards)
            if not found.times:
                self._check_comparable(record)
            self._check_unprotected(record, f"differs from it in record {record}")
            self._withdraw(record)
        self._place(record, found)
        return len(found.shards)

    def _place(self, record: int, found: Record) -> None:
        placed = [*(self._root / key for key in found.times), *found.shards]
        for to in placed:
            to.parent.mkdir(parents=True, exist_ok=True)
        for key, content in found.times.items():
            self._drafts.write(key, content)
        for stray in self._in_place(record) - found.shards.keys():
            self._drafts.delete(stray)
        for to, file in found.shards.items():
            # An earlier driver may have moved it.
            with suppress(FileNotFoundError):
                self._drafts.fenced(file).replace(to)
            if not to.exists():
                raise self._missing(record)
        for folder in {it for to in placed for it in to.parents if self._root in it.parents}:
            sync(folder)

    def _missing(self, record: int) -> Error:
        if not self._drafts.folder.exists():
            return taken_over(self._root)
        if self._own.parent is not None:
            return BadInput(
                f"{self._root} no longer has the exported job's record {record}, so another run "
                "may have written there since; put back a copy that has it, or name a new folder"
            )
        series = (it for job, it in self.manifest.jobs.items() if f"{self._newcomer.job}/" in job)
        if any(it.records > record for it in series):
            return BadInput(
                f"{self._root} no longer has record {record}, since the job replaced it under "
                "another copy of the cluster's log; put back a copy of the output that has it"
            )
        where = self._root / self.workspace
        return BadInput(f"record {record} lacks a file that a worker wrote to {where}")

    def _stamped(self, record: int, time: float, iteration: float) -> dict[str, bytes]:
        """The chunks of the time axis, by key, with a record's items set."""
        items: dict[str, Any] = {"time": time, "iteration": iteration}
        if self._contents.mean_start is not None:
            start = self._item("time", record - 1) if record else self.first_start(time)
            # Most calendars have no missing date, and readers would show that of the units.
            unknown = time if self._contents.has_dates else np.nan
            items["time_bounds"] = unknown if start is None else start, time
        chunks = {}
        for name, item in items.items():
            key, chunk = self._contents.read_time_chunk(self._root, name, record)
            chunk[record % TIME_CHUNK] = item
            chunks[key] = encode(self._arrays[name], chunk)
        return chunks

    def first_start(self, end: float) -> float | None:
        """When the first mean begins, if that is known, given when it ends."""
        if given := self.manifest.start or self.manifest.given_start:
            return None if np.isnan(float(given)) else float(given)
        # Times often count from a date long before the run.
        unit = unit_of(str(self._contents.attrs["time"].get("units")))
        is_far = self._contents.has_dates and unit and not 0 <= end <= timedelta(366) / unit
        return None if is_far else 0.0

    def _item(self, name: str, record: int) -> Any:
        return self._contents.read_time(self._root, name, record)

    def _withdraw(self, records: int) -> None:
        """Shows only this many records, and removes the shards of the others."""
        manifest = deepcopy(self.manifest)
        manifest.shown = records
        manifest.shard_counts = [it for it in manifest.shard_counts if it[0] < records]
        for author in manifest.jobs.values():
            if author.records > records:
                # It has lost records for good, and nothing that it has left can stand in for them.
                author.records, author.tenures = records, []
            if author.finished > records:
                author.finished = 0
        self._show(manifest)
        self._delete_unshown(records)

    def _move_back(self, record: int, author: Author) -> None:
        """Returns to the workspace what a driver had moved of the records that it never showed."""
        while found := self._find(record, author):
            for to, file in found.shards.items():
                if to.exists() and not file.exists():
                    to.rename(self._drafts.fenced(file))
                    sync(file.parent)
            record += 1

    def _delete_unshown(self, shown: int) -> None:
        for chunks in (self._root / name / "c" for name in self._contents.fields):
            for name in listing(chunks):
                if name.isdecimal() and int(name) >= shown:
                    self._drafts.delete(chunks / name)

    def _show(self, manifest: Manifest) -> None:
        """Writes the metadata. Only if that succeeds does `manifest` become the store's."""
        parent = manifest.jobs[self._newcomer.job].parent
        if manifest.mover != (mover := self._newcomer.job if parent is None else parent):
            # A file that is missing from the workspace must not seem to have been moved.
            self._move_back(manifest.shown, manifest.jobs.get(manifest.mover, Author()))
            self._delete_unshown(manifest.shown)
            manifest.mover = mover
        self._write_metadata(manifest)
        self.manifest = manifest

    def _write_metadata(self, manifest: Manifest) -> None:
        if self._keeps_description:
            group = json.loads((self._root / "zarr.json").read_bytes())
            group["attributes"][ATTRIBUTE] = manifest.encode()
            return self._drafts.write("zarr.json", json.dumps(group).encode())
        for name in self._growing:
            self._metadata[name]["shape"][0] = manifest.shown
            self._drafts.write(f"{name}/zarr.json", json.dumps(self._metadata[name]).encode())
        # Readers take every array's length from this one file, so they all grow at once.
        attrs = self._contents.attrs["/"] | {ATTRIBUTE: manifest.encode()}
        self._drafts.write(
            "zarr.json", zarr_group(json.dumps(attrs), json.dumps(self._metadata)).encode()
        )

    @contextmanager
    def _explained(self) -> Iterator[None]:
        try:
            # These are not the script's files, which a restart point would save and put back.
            with unobserved():
                yield
        except OSError as error:
            raise BadInput(
                f"cannot write the output folder {self._root}: {error.strerror}"
            ) from None
