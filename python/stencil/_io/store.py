"""The driver's part of a Zarr store: its metadata, and the records that it shows.

Only the driver changes what readers can see. It moves a record's files from the store's *workspace*
into place once the record is committed, and then lengthens the time axis.

Each driver that takes a store over begins a *tenure*. Workers file what they write under the tenure
of the driver that launched them, so a worker that wakes late, or another job's, replaces nothing.
"""

from __future__ import annotations

import base64
import json
import os
import secrets
import shutil
import struct
import threading
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from copy import deepcopy
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple, TypeAlias
from urllib.parse import quote

import numpy as np

from stencil._io.input import no_data
from stencil._io.manifest import (
    ATTRIBUTE,
    UNNAMED,
    Author,
    Manifest,
    Newcomer,
    digest,
    layout_digest,
)
from stencil._native import ZarrArray as ZarrArray
from stencil._native import zarr_group
from stencil.errors import BadInput, Error, Refused
from stencil.task import Array

Attributes: TypeAlias = Mapping[str, Any]

TIME_CHUNK = 1024
STAMP = "stamp"
"""The key of the file with a record's time and iteration, and the keys of its shards."""
_WORKSPACE = ".job-"
_CHANGING = "arrays"
"""A file in the workspace. While arrays are made or deleted, it lists all that may exist."""


def describe_array(
    shape: Sequence[int], chunk: Sequence[int], dtype: str, subchunk: Sequence[int] | None = None
) -> str:
    """What a `ZarrArray` is made from. With `subchunk`, it is sharded and compressed."""
    return json.dumps(
        {"shape": shape, "chunk_shape": chunk, "subchunk_shape": subchunk, "dtype": dtype}
    )


def encode(array: ZarrArray, items: Array) -> bytes:
    """The file of a chunk with these items."""
    return array.encode(items.ravel().view(np.uint8))


def deposit(workspace: Path, tenure: int, record: int, key: str, content: bytes) -> None:
    """Leaves a file of a record in the workspace, for the driver to move to `key`."""
    draft = workspace / f"draft-{secrets.token_hex(8)}"
    _replace(workspace / _deposited(tenure, record, key), content, draft)


def note_name(tenure: int, writer: int) -> str:
    """The file in the workspace that says which records a writer has deposited."""
    return f"note-{_mark(tenure)}{writer}"


def _deposited(tenure: int, record: int, key: str) -> str:
    return f"record-{record}-{_mark(tenure)}{quote(key, safe='')}"


def _mark(tenure: int) -> str:
    """The first has none, like the files from before there were tenures. No quoted key has an @."""
    return f"@{tenure}-" if tenure else ""


class Contents:
    """What a store holds besides its records."""

    def __init__(self, mean_start: float | None) -> None:
        self.mean_start = mean_start
        """If its records are means, when the first begins."""
        self.arrays: dict[str, ZarrArray] = {}
        self.dims: dict[str, Sequence[str]] = {}
        self.attrs: dict[str, dict[str, Any]] = {"/": {"Conventions": "CF-1.11"}}
        """By the name of an array, or `/` for the store's own."""
        self.coords: dict[str, Array] = {}
        self.fields: list[str] = []
        self.levels: dict[str, dict[int, list[int]]] = {}
        """The indices that are kept, by field and axis, unless all are."""
        self._lengths: dict[str, int] = {}
        series = partial(describe_array, [0], [TIME_CHUNK])
        self._add("time", series("float64"), ["time"], {"standard_name": "time", "axis": "T"})
        self._add("iteration", series("int64"), ["time"], {"long_name": "iterations ended"})
        if mean_start is not None:
            self.attrs["time"]["bounds"] = "time_bounds"
            bounds = describe_array([0, 2], [TIME_CHUNK, 2], "float64")
            self._add("time_bounds", bounds, ["time", "bounds"], {})

    def add(self, name: str, description: str, dims: Sequence[str], attrs: Attributes) -> None:
        """Adds a field."""
        if "time" in dims:
            raise BadInput(f"`{name}` has an axis `time`, which an output adds itself; rename it")
        method = "time: point" if self.mean_start is None else "time: mean"
        own = {"coordinates": "iteration", "cell_methods": method}
        self._add(name, description, ["time", *dims], {"long_name": name, **attrs, **own})
        self.fields.append(name)

    def add_coordinate(self, name: str, values: Array, attrs: Attributes) -> None:
        """Adds the coordinates along an axis."""
        self.coords[name] = np.array(values, values.dtype.name)
        description = describe_array(values.shape, values.shape, values.dtype.name)
        self._add(name, description, [name], attrs)

    def annotate(self, attrs: Mapping[str, Attributes]) -> None:
        """Adds the user's attributes."""
        for name, attributes in attrs.items():
            if name not in self.attrs:
                raise BadInput(
                    f"there are attrs for `{name}`, but the output holds {[*self.arrays]}"
                )
            self.attrs[name].update(attributes)

    def metadata(self) -> dict[str, Any]:
        """That of each array, with no records."""
        found = {}
        for name, array in self.arrays.items():
            found[name] = json.loads(array.metadata(self.dims[name], _json(self.attrs[name])))
            if "_FillValue" in (attrs := found[name]["attributes"]):
                attrs["_FillValue"] = _fill_value(
                    name, found[name]["data_type"], attrs["_FillValue"]
                )
        return found

    def _add(self, name: str, description: str, dims: Sequence[str], attrs: Attributes) -> None:
        if name in (*self.arrays, "zarr.json") or {*name} & {*"/\\\0"} or name[:1] in ".":
            names = [*self.arrays, name]
            raise BadInput(
                f"an output's arrays need distinct names that suit a folder, not {names}"
            )
        for dim, length in zip(dims, json.loads(description)["shape"], strict=True):
            if self._lengths.setdefault(dim, length) != length:
                raise BadInput(f"the axis `{dim}` has two lengths in this output; rename one")
        self.arrays[name] = ZarrArray(description)
        self.dims[name], self.attrs[name] = dims, dict(attrs)


def _fill_value(name: str, dtype: str, value: Any) -> Any:
    """The attribute `_FillValue` as xarray wants it: for floats, a double's bytes in base 64."""
    try:
        number = np.asarray(value).item()
        if np.dtype(dtype).kind != "f":
            return int(number)
        if isinstance(number, str) and number.endswith("="):
            return number
        return base64.b64encode(struct.pack("<d", float(number))).decode()
    except (TypeError, ValueError):
        raise BadInput(f"`{name}` holds {dtype}, so its _FillValue cannot be {value}") from None


class _Record(NamedTuple):
    """A record in the workspace."""

    times: dict[str, bytes]
    """The chunks of the time axis that it changes, by key."""
    shards: dict[Path, Path]
    """Where each file is, by where it belongs."""


class Staged(NamedTuple):
    """A record that an export holds."""

    record: int
    time: float
    iteration: int
    shards: Iterator[tuple[str, bytes]]
    """By key. It raises a ValueError if they do not have the store's shapes."""


class Store:
    """A store that a driver may write to. It changes nothing until `take_over`.

    An earlier driver may only be paused. So every change goes through a folder of *drafts*, which
    is this driver's own, and which its successor removes.
    """

    def __init__(
        self,
        path: str,
        newcomer: Newcomer,
        contents: Contents,
        staged: Callable[[Manifest], Staged | None] = lambda _: None,
    ) -> None:
        self._root, self._newcomer, self._contents = Path(path), newcomer, contents
        self._staged = staged
        self._has_stages: dict[int, bool | None] = {}
        self._renames: list[tuple[Path, Path]] | None = None
        """While this is a list, changes are only drafted, and are noted here."""
        self._lock = threading.Lock()
        self._arrays, self._metadata = contents.arrays, contents.metadata()
        self._growing = [name for name in contents.arrays if name not in contents.coords]
        with self._explained():
            self._inspect()

    @property
    def workspace(self) -> str:
        """Where workers leave their files. Inside an array, where readers do not look."""
        return f"time/{_WORKSPACE}{self.manifest.maker}"

    @property
    def is_inherited(self) -> bool:
        """Whether it is the exported job's, which may still be writing to it."""
        return self._heir is not None

    def take_over(self) -> None:
        """Makes the store, or takes it from the driver that had it."""
        with self._explained():
            self._evict()
            manifest = deepcopy(self.manifest)
            wanted = {*self._arrays}
            if self._has_arrays != wanted or not manifest.jobs:
                listed = json.dumps(sorted(self._has_arrays | wanted))
                self._write(f"{self.workspace}/{_CHANGING}", listed.encode())
            if not manifest.jobs:
                self._clear()
            elif manifest.levels is None:
                self._credit_unnamed(manifest)
            manifest.admit(self._newcomer.job, self._newcomer.driver, self._heir)
            manifest.arrays, manifest.layout = [*self._arrays], layout_digest(self._metadata)
            manifest.levels = digest(self._contents.levels)
            for name in self._arrays:
                (self._root / name / "c").mkdir(parents=True, exist_ok=True)
            for name, values in self._contents.coords.items():
                array = self._arrays[name]
                self._write(f"{name}/{array.key([0])}", encode(array, values))
                self._write(f"{name}/zarr.json", _json(self._metadata[name]).encode())
            self._show(manifest)
            # Coordinates are not in the job's record, so this driver's may be other ones.
            self._delete_arrays(self._has_arrays - wanted)
            self._delete(self._root / self.workspace / _CHANGING)
            _sync_ancestors(self._root)

    def publish(self, records: int) -> None:
        """Shows this job's first records, which are committed and in the workspace."""
        with self._lock, self._explained():
            self._publish(records)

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
            # What other jobs have left in the workspace is about to be removed.
            manifest = deepcopy(self.manifest)
            for author in manifest.jobs.values():
                while author.records < records and self._is_repeated(author.records, author):
                    author.records += 1
            if manifest != self.manifest:
                self._show(manifest)
            if records < self.manifest.shown:
                self._withdraw(records)

    def draft_end_at(self, records: int) -> tuple[Path, list[tuple[Path, Path]]]:
        """Prepares `end_at`. Returns the drafts, and the renames that are then left to do."""
        self._renames = []
        self.end_at(records)
        return self._drafts, self._renames

    def tidy(self) -> None:
        """Removes the workspace, as far as that can be done."""
        workspace = self._root / self.workspace
        with self._lock, suppress(OSError):
            for name in _listing(workspace):
                if not name.startswith("driver-"):
                    self._delete(workspace / name)
            shutil.rmtree(self._drafts)
            workspace.rmdir()

    @property
    def _own(self) -> Author:
        return self.manifest.jobs[self._newcomer.job]

    def _inspect(self) -> bytes | None:
        """Decides whether to carry on, to begin afresh or to refuse. Returns the root as it was."""
        root, newcomer = _read(self._root / "zarr.json"), self._newcomer
        try:
            found = None if root is None else Manifest.decode(json.loads(root))
        except (ValueError, LookupError, TypeError, AttributeError):
            raise BadInput(
                f"{self._root}/zarr.json is damaged, or from a later release; put a sound one "
                "back, or name a new folder"
            ) from None
        workspaces = self._workspaces()
        if not found and (root is not None or (_listing(self._root) and not workspaces)):
            raise BadInput(
                f"{self._root} holds files that Stencil did not write; choose another folder"
            )
        self._heir: Author | None = None
        is_foreign = found or {it.name for it in workspaces} - {_WORKSPACE + newcomer.job}
        own = None
        if found:
            own = newcomer.recognise(found, self._root, self._has_stage)
        if own and self._is_own(own):
            self._check_own(own)
            self.manifest = own
        elif newcomer.is_repeated and is_foreign:
            raise Refused(
                f"{self._root} holds another job's output; put back the one that this job wrote"
                + ("" if newcomer.is_in_own_record else ", or name a new folder")
            )
        elif newcomer.is_in_own_record:
            raise BadInput(f"this job wrote output to {self._root} before; put that folder back")
        else:
            self.manifest = newcomer.new_manifest()
            if is_foreign and not newcomer.overwrite:
                raise BadInput(
                    f"{self._root} holds another job's output; move it, or pass overwrite=True"
                )
        self._has_arrays = {*found.arrays} if found else set()
        for workspace in workspaces:
            self._has_arrays.update(json.loads(_read(workspace / _CHANGING) or "[]"))
        for name in self._arrays:
            folder = self._root / name
            is_ours = name in self._has_arrays and (self.manifest.jobs or not folder.is_symlink())
            if not is_ours and {"zarr.json", "c"} & {*_listing(folder)}:
                raise BadInput(
                    f"{folder} is not known to be Stencil's, and the output needs that name; "
                    "move it, or choose another folder"
                )
        return root

    def _has_stage(self, found: Manifest) -> bool | None:
        """Whether it has the record that is staged under this number, or None if that is moot."""
        if found.number not in self._has_stages:
            is_alike = found.layout == layout_digest(self._metadata)
            staged = self._staged(found) if is_alike else None
            self._has_stages[found.number] = staged and self._has_record(found, staged)
        return self._has_stages[found.number]

    def _has_record(self, found: Manifest, staged: Staged) -> bool | None:
        record, author = staged.record, found.jobs[UNNAMED]
        workspace = self._root / "time" / f"{_WORKSPACE}{found.maker}"

        def deposited(record: int, key: str) -> bytes | None:
            return _read(workspace / _deposited(0, record, key)) if author.tenures else None

        if record > found.shown and deposited(record - 1, STAMP) is None:
            return False
        stamp, is_shown, has_any = deposited(record, STAMP), record < found.shown, False
        times = json.loads(stamp)[:2] if stamp else None
        if is_shown and not stamp:
            times = [self._item(name, record) for name in ("time", "iteration")]
        # A record that the last job to write had not published may be its predecessor's.
        otherwise = False if stamp or record < author.records or not is_shown else None
        if times and not np.array_equal(times, [staged.time, staged.iteration], equal_nan=True):
            return otherwise
        try:
            for key, content in staged.shards:
                if (held := deposited(record, key)) is None and record < author.records:
                    held = _read(self._root / key)
                if held not in (None, content):
                    return False
                has_any = has_any or content == (held or _read(self._root / key))
        except ValueError:
            return False
        return has_any or None

    def _is_own(self, found: Manifest) -> bool:
        """Whether the job is to carry on in this store. It also finds whose records it inherits."""
        newcomer = self._newcomer
        if newcomer.job in found.jobs:
            return True
        if newcomer.export and newcomer.has_exported(found):
            self._heir = found.heir_of(newcomer.export)
            # A driver takes the store over just after it has loaded the export.
            is_late = newcomer.is_in_own_record and not newcomer.export.is_just_loaded
            if self._heir is None or is_late:
                raise BadInput(
                    f"{self._root} is a copy from before this job, or its export's, wrote to it; "
                    "put back a later one, or resume from an earlier export"
                )
            self._heir.tenures = [newcomer.early_tenure]
            return True
        if not newcomer.export or newcomer.is_repeated or not newcomer.is_related(found):
            return False
        # It may have been made after the export, and then its records are all written again.
        return not found.shown or self._item("iteration", 0) >= newcomer.export.iteration

    def _check_own(self, found: Manifest) -> None:
        if found.id in self._newcomer.others:
            raise BadInput(f"this job already writes to {self._root}, or to a copy of it")
        series, number = self._newcomer.driver
        newest = found.jobs.get(self._newcomer.job, Author()).driver
        if newest[0] == series and newest[1] > number:
            raise self._taken_over()
        contents = self._contents
        if found.levels is not None:
            has_same_levels = found.levels == digest(contents.levels)
        else:
            # A store from before manifests tells its levels only by their coordinates.
            cut = {contents.dims[it][1 + at] for it, axes in contents.levels.items() for at in axes}
            has_same_levels = all(
                _read(self._root / dim / array.key([0]))
                in (None, encode(array, contents.coords[dim]))
                for dim, array in self._arrays.items()
                if dim in cut
            )
        if found.layout != layout_digest(self._metadata) or not has_same_levels:
            raise BadInput(
                f"{self._root} holds this job's earlier records with other fields, types or "
                "levels, or from an earlier release; keep those as they were, or name a new folder"
            )

    def _evict(self) -> None:
        """Makes this driver's drafts the only ones.

        It removes only those that it saw before the cluster vouched for it, so however long it is
        paused, it cannot remove those of a driver that has come since.
        """
        identity = self.manifest.id
        while True:
            earlier, root = self._all_drafts(), self._inspect()
            if self.manifest.id != identity:
                raise self._taken_over()
            self._newcomer.confirm()
            for drafts in earlier:
                with suppress(FileNotFoundError):
                    old = drafts.rename(drafts.with_name(f"old-{drafts.name}"))
                    shutil.rmtree(old, ignore_errors=True)
            self._drafts = self._root / self.workspace / f"driver-{secrets.token_hex(8)}"
            self._drafts.mkdir(parents=True)
            if self._all_drafts() == [self._drafts] and _read(self._root / "zarr.json") == root:
                return
            shutil.rmtree(self._drafts, ignore_errors=True)

    def _workspaces(self) -> list[Path]:
        time = self._root / "time"
        return [time / name for name in _listing(time) if name.startswith(_WORKSPACE)]

    def _all_drafts(self) -> list[Path]:
        found = (it / name for it in self._workspaces() for name in _listing(it))
        return [it for it in found if it.name.startswith("driver-")]

    def _clear(self) -> None:
        """Deletes the store that was here. The list of changing arrays outlives its manifest."""
        self._delete(self._root / "zarr.json")
        _sync(self._root)
        self._delete_arrays(self._has_arrays)
        for workspace in {*self._workspaces()} - {self._root / self.workspace}:
            self._delete(workspace)

    def _delete_arrays(self, names: Iterable[str]) -> None:
        """Anything else in their folders is the user's, and so is what a link leads to."""
        for folder in (self._root / name for name in {*names} & {*_listing(self._root)}):
            if not folder.is_symlink():
                self._delete(folder / "zarr.json")
                self._delete(folder / "c")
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

    def _publish(self, records: int) -> None:
        if records <= self._own.records:
            return
        job = self._newcomer.job if self._own.parent is None else self._own.parent
        for record in range(self.manifest.jobs[job].records, records):
            self._adopt(record, self.manifest.jobs[job])
        # In a copy from before the job had written, the parent's later records are not replaced.
        if (
            self._own.parted is not None
            and self._item("iteration", records - 1) >= self._own.parted
        ):
            raise self._missing(records - 1)
        manifest = deepcopy(self.manifest)
        for author in (manifest.jobs[job], manifest.jobs[self._newcomer.job]):
            author.records = max(author.records, records)
        manifest.shown = max(manifest.shown, records)
        self._show(manifest)
        # What is left of those records are stamps, and files that a replay has written again.
        workspace, tenures = self._root / self.workspace, manifest.jobs[job].tenures
        with suppress(OSError):
            for name in (it for it in _listing(workspace) if it.startswith("record-")):
                _, record_name, key = name.split("-", 2)
                tenure = int(key[1:].partition("-")[0]) if key.startswith("@") else 0
                if int(record_name) < records and tenure in tenures:
                    self._fenced(workspace / name).unlink(missing_ok=True)

    def _find(self, record: int, author: Author) -> _Record | None:
        """A job's record, as the last of its drivers to launch it had it. That one was committed.

        Files are opened by name, since a listing of a shared folder may be out of date.
        """
        workspace = self._root / self.workspace
        for tenure in reversed(author.tenures):
            if (stamp := _read(workspace / _deposited(tenure, record, STAMP))) is not None:
                time, iteration, keys = json.loads(stamp)
                times = self._stamped(record, time, iteration).items()
                return _Record(
                    {key: chunk for key, chunk in times if _read(self._root / key) != chunk},
                    {self._root / key: workspace / _deposited(tenure, record, key) for key in keys},
                )
        return None

    def _in_place(self, record: int) -> set[Path]:
        folders = (self._root / name / "c" / str(record) for name in self._contents.fields)
        return {it for folder in folders for it in folder.rglob("*") if not it.is_dir()}

    def _is_in_place(self, record: int, found: _Record) -> bool:
        return (
            not found.times
            and self._in_place(record) <= found.shards.keys()
            and all(_read(file) in (None, _read(to)) for to, file in found.shards.items())
        )

    def _is_repeated(self, record: int, author: Author) -> bool:
        """Whether a job has left a whole record in the workspace, and the shown one equals it."""
        found = self._find(record, author)
        is_whole = found and all(file.exists() for file in found.shards.values())
        return bool(found and is_whole and self._is_in_place(record, found))

    def _adopt(self, record: int, author: Author) -> None:
        """Moves a record's files into place. If this driver dies, the next moves the rest.

        Another job's record may be shown there. It stays if it is the same.
        """
        if (found := self._find(record, author)) is None:
            raise self._missing(record)
        if record < self.manifest.shown:
            if not all(file.exists() for file in found.shards.values()):
                raise self._missing(record)
            if self._is_in_place(record, found):
                return
            self._withdraw(record)
        placed = [*(self._root / key for key in found.times), *found.shards]
        for to in placed:
            to.parent.mkdir(parents=True, exist_ok=True)
        for key, content in found.times.items():
            self._write(key, content)
        for stray in self._in_place(record) - found.shards.keys():
            self._delete(stray)
        for to, file in found.shards.items():
            # An earlier driver may have moved it.
            with suppress(FileNotFoundError):
                self._fenced(file).replace(to)
            if not to.exists():
                raise self._missing(record)
        for folder in {it for to in placed for it in to.parents if self._root in it.parents}:
            _sync(folder)

    def _missing(self, record: int) -> Error:
        if not self._drafts.exists():
            return self._taken_over()
        if self._own.parent is not None:
            return BadInput(
                f"{self._root} no longer has the exported job's record {record}, so another run "
                "may have written there since; put back a copy that has it, or name a new folder"
            )
        where = self._root / self.workspace
        return BadInput(f"record {record} lacks a file that a worker wrote to {where}")

    def _taken_over(self) -> Refused:
        return Refused(f"{self._root} was removed, or another driver has taken it over")

    def _stamped(self, record: int, time: float, iteration: float) -> dict[str, bytes]:
        """The chunks of the time axis, by key, with a record's items set."""
        items: dict[str, Any] = {"time": time, "iteration": iteration}
        if (start := self._contents.mean_start) is not None:
            start = float(self.manifest.start or start)
            # Most calendars have no missing date, and readers would show that of the units.
            if np.isnan(start) and " since " in str(self._contents.attrs["time"].get("units")):
                start = time
            items["time_bounds"] = self._item("time", record - 1) if record else start, time
        chunks = {}
        for name, item in items.items():
            key, chunk = self._chunk(name, record)
            chunk[record % TIME_CHUNK] = item
            chunks[key] = encode(self._arrays[name], chunk)
        return chunks

    def _item(self, name: str, record: int) -> Any:
        return self._chunk(name, record)[1][record % TIME_CHUNK]

    def _chunk(self, name: str, record: int) -> tuple[str, Array]:
        """The key and the items of the chunk of a time axis that has this record."""
        array, metadata = self._arrays[name], self._metadata[name]
        dtype, shape = np.dtype(metadata["data_type"]), (TIME_CHUNK, *metadata["shape"][1:])
        key = f"{name}/{array.key([record // TIME_CHUNK, 0][: len(shape)])}"
        if (content := _read(self._root / key)) is None:
            return key, np.full(shape, no_data(dtype), dtype)
        return key, np.frombuffer(array.decode(content), dtype).reshape(shape).copy()

    def _withdraw(self, records: int) -> None:
        """Shows only this many records, and removes the shards of the others."""
        manifest = deepcopy(self.manifest)
        manifest.shown = records
        for author in manifest.jobs.values():
            if author.records > records:
                # It has lost records for good, and nothing that it has left can stand in for them.
                author.records, author.tenures = records, []
        self._show(manifest)
        self._delete_unshown(records)

    def _move_back(self, record: int, author: Author) -> None:
        """Returns to the workspace what a driver had moved of the records that it never showed."""
        while found := self._find(record, author):
            for to, file in found.shards.items():
                if to.exists() and not file.exists():
                    to.rename(self._fenced(file))
                    _sync(file.parent)
            record += 1

    def _delete_unshown(self, shown: int) -> None:
        for chunks in (self._root / name / "c" for name in self._contents.fields):
            for name in _listing(chunks):
                if name.isdecimal() and int(name) >= shown:
                    self._delete(chunks / name)

    def _show(self, manifest: Manifest) -> None:
        """Writes the metadata. Only if that succeeds does `manifest` become the store's."""
        parent = manifest.jobs[self._newcomer.job].parent
        if manifest.mover != (mover := self._newcomer.job if parent is None else parent):
            # A file that is missing from the workspace must not seem to have been moved.
            self._move_back(manifest.shown, manifest.jobs.get(manifest.mover, Author()))
            self._delete_unshown(manifest.shown)
            manifest.mover = mover
        for name in self._growing:
            self._metadata[name]["shape"][0] = manifest.shown
            self._write(f"{name}/zarr.json", _json(self._metadata[name]).encode())
        # Readers take every array's length from this one file, so they all grow at once.
        attrs = self._contents.attrs["/"] | {ATTRIBUTE: manifest.encode()}
        self._write("zarr.json", zarr_group(_json(attrs), _json(self._metadata)).encode())
        self.manifest = manifest

    def _write(self, key: str, content: bytes) -> None:
        try:
            if self._renames is None:
                _replace(self._root / key, content, self._drafts / "draft")
            else:
                draft = self._drafts / f"draft-{len(self._renames)}"
                _replace(draft, content, self._drafts / "draft")
                self._renames.append((draft, self._root / key))
        except FileNotFoundError:
            raise self._taken_over() from None

    def _fenced(self, file: Path) -> Path:
        """A path to a file in the workspace that works only as long as the drafts exist."""
        return self._drafts / ".." / file.name

    def _delete(self, path: Path) -> None:
        """Deletes a file or a folder if it exists, unless another driver has taken over."""
        deleted = self._drafts / f"deleted-{secrets.token_hex(8)}"
        if self._renames is not None:
            return self._renames.append((path, deleted))
        with suppress(FileNotFoundError):
            if path.rename(deleted).is_dir() and not deleted.is_symlink():
                shutil.rmtree(deleted, ignore_errors=True)
            else:
                deleted.unlink()

    @contextmanager
    def _explained(self) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            raise BadInput(
                f"cannot write the output folder {self._root}: {error.strerror}"
            ) from None


def _json(item: Any) -> str:
    """Attributes may hold NumPy's numbers and arrays. JSON has no NaN, so that becomes a word."""
    text = json.dumps(item, default=lambda other: np.asarray(other).tolist())
    return json.dumps(json.loads(text, parse_constant=str))


def _read(path: Path) -> bytes | None:
    with suppress(FileNotFoundError):
        return path.read_bytes()
    return None


def _listing(folder: Path) -> list[str]:
    """Unlike `glob`, it takes no error but a missing folder for an empty one."""
    with suppress(FileNotFoundError, NotADirectoryError):
        return os.listdir(folder)
    return []


def _replace(path: Path, content: bytes, draft: Path) -> None:
    """Writes a file that appears whole or not at all, and outlives a power cut."""
    draft.write_bytes(content)
    _sync(draft)
    draft.replace(path)
    _sync(path.parent)


def _sync_ancestors(folder: Path) -> None:
    """Any of those on its file system may be new, unless they cannot even be read."""
    device = folder.stat().st_dev
    for each in folder.resolve().parents:
        if each.stat().st_dev != device:
            return
        with suppress(PermissionError):
            _sync(each)


def _sync(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
