"""The driver's part of a Zarr store: its metadata, and the records that it shows.

Only the driver changes what readers can see. It moves a record's files from the job's *workspace*
into place once the record is committed, and then lengthens the time axis.
"""

from __future__ import annotations

import itertools
import json
import os
import secrets
import shutil
import threading
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import Any, TypeAlias
from urllib.parse import quote

import numpy as np

from stencil._io.input import no_data
from stencil._native import ZarrArray as ZarrArray
from stencil._native import zarr_group
from stencil.errors import BadInput, Error, Refused
from stencil.task import Array

Attributes: TypeAlias = Mapping[str, Any]

TIME_CHUNK = 1024
STAMP = "stamp"
"""The key of the file with a record's time and iteration, and the keys of its shards."""
_OWNER = "stencil_job"
_WRITER, _PUBLISHED = "stencil_writer", "stencil_records"
"""The last job to write, and how many records it has published. The rest are its predecessor's."""
_WORKSPACE = "time/.job-"
_LAYOUT = ("data_type", "chunk_grid", "codecs")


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


def deposit(workspace: Path, record: int, key: str, content: bytes) -> None:
    """Leaves a file of a record in the workspace, for the driver to move to `key`."""
    draft = workspace / f"draft-{secrets.token_hex(8)}"
    _replace(_deposited(workspace, record, key), content, draft)


def _deposited(workspace: Path, record: int, key: str) -> Path:
    return workspace / f"record-{record}-{quote(key, safe='')}"


def owner(path: str) -> str:
    """The identity under which an earlier driver of this job made the store at `path`."""
    if found := _read_owner(Path(path)):
        return found
    raise BadInput(f"an earlier driver of this job wrote output to {path}; put that folder back")


def exported_owner(path: str, exported_fields: Sequence[str]) -> str | None:
    """The identity of the store at `path`, if the job whose export has these fields wrote it."""
    found = _read_owner(Path(path))
    return (
        found if found and any(name.endswith(f" of {found}") for name in exported_fields) else None
    )


def _read_owner(root: Path) -> str | None:
    try:
        return str(json.loads((root / "zarr.json").read_text())["attributes"][_OWNER])
    except (OSError, ValueError, LookupError):
        return None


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
        series = partial(describe_array, [0], [TIME_CHUNK])
        self._add("time", series("float64"), ["time"], {"standard_name": "time", "axis": "T"})
        self._add("iteration", series("int64"), ["time"], {"long_name": "iterations ended"})
        if mean_start is not None:
            self.attrs["time"]["bounds"] = "time_bounds"
            bounds = describe_array([0, 2], [TIME_CHUNK, 2], "float64")
            self._add("time_bounds", bounds, ["time", "bounds"], {})

    def add(self, name: str, description: str, dims: Sequence[str], attrs: Attributes) -> None:
        """Adds a field."""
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

    def _add(self, name: str, description: str, dims: Sequence[str], attrs: Attributes) -> None:
        if name in self.arrays or "/" in name or name[:1] in ".":
            names = [*self.arrays, name]
            raise BadInput(
                f"an output's arrays need distinct names that suit a folder, not {names}"
            )
        self.arrays[name] = ZarrArray(description)
        self.dims[name], self.attrs[name] = dims, dict(attrs)


class Store:
    """Creates a store, or takes over one that an earlier driver or the exported job has left.

    `identity` stays the same when a job is resumed from an export, and `job` does not.
    """

    def __init__(
        self, path: str, identity: str, job: str, contents: Contents, overwrite: bool
    ) -> None:
        self._root, self._identity, self._job, self._contents = Path(path), identity, job, contents
        self.workspace = _WORKSPACE + identity
        """Where the job keeps its files. Inside an array, where readers do not look."""
        self._workspace = self._root / self.workspace
        self._drafts = self._workspace / f"driver-{secrets.token_hex(8)}"
        self._lock = threading.Lock()
        self._shown = self._published = 0
        self._arrays = contents.arrays
        self._growing = [name for name in contents.arrays if name not in contents.coords]
        self._metadata = {
            name: json.loads(array.metadata(contents.dims[name], _json(contents.attrs[name])))
            for name, array in self._arrays.items()
        }
        with self._explained():
            if _read_owner(self._root) == identity:
                self._take_over()
            else:
                self._clear(overwrite)
            self._drafts.mkdir(parents=True)
            for name in self._arrays:
                (self._root / name / "c").mkdir(parents=True, exist_ok=True)
            for name, values in contents.coords.items():
                self._write(
                    f"{name}/{self._arrays[name].key([0])}", encode(self._arrays[name], values)
                )
                self._write(f"{name}/zarr.json", _json(self._metadata[name]).encode())
            self._show(self._shown)
            _sync(self._root.parent)

    def publish(self, records: int) -> None:
        """Shows this job's first records, which are committed and in the workspace."""
        with self._lock, self._explained():
            if records <= self._published:
                return
            for record in range(self._published, records):
                self._adopt(record)
            self._published = records
            self._show(max(records, self._shown))
            # What is left of those records are stamps, and files that a replay has written again.
            for file in self._workspace.glob("record-*"):
                if int(file.name.split("-")[1]) < records:
                    file.unlink(missing_ok=True)

    def finish(self, records: int) -> None:
        """Shows no more than the finished job's `records`, and removes the workspace."""
        with self._lock, self._explained():
            # The job that this one was resumed from may have gone further.
            if records < self._shown:
                self._withdraw(records)
        shutil.rmtree(self._workspace, ignore_errors=True)

    def _adopt(self, record: int) -> None:
        """Moves a record's files into place. If this driver dies, the next moves the rest.

        The record is shown already if the exported job wrote it. It stays so unless it has changed.
        Files are opened by name, since a listing of a shared folder may be out of date.
        """
        if (stamp := _read(_deposited(self._workspace, record, STAMP))) is None:
            if record < self._shown:
                return
            raise self._missing(record)
        time, iteration, keys = json.loads(stamp)
        shards = {self._root / key: _deposited(self._workspace, record, key) for key in keys}
        times = self._stamped(record, time, iteration)
        changes = {key: it for key, it in times.items() if _read(self._root / key) != it}
        is_same = (_read(file) in (None, _read(to)) for to, file in shards.items())
        if record < self._shown and (changes or not all(is_same)):
            self._withdraw(record)
        for key, content in changes.items():
            self._write(key, content)
        for to, file in shards.items():
            to.parent.mkdir(parents=True, exist_ok=True)
            # An earlier driver may have moved it.
            with suppress(FileNotFoundError):
                file.replace(to)
            if not to.exists():
                raise self._missing(record)
        for folder in {it for to in shards for it in to.parents if self._root in it.parents}:
            _sync(folder)

    def _missing(self, record: int) -> Error:
        if not self._drafts.exists():
            return self._taken_over()
        return BadInput(f"record {record} lacks a file that a worker wrote to {self._workspace}")

    def _taken_over(self) -> Refused:
        return Refused(f"{self._root} was removed, or another driver has taken it over")

    def _stamped(self, record: int, time: float, iteration: float) -> dict[str, bytes]:
        """The chunks of the time axis, by key, with a record's items set."""
        items: dict[str, Any] = {"time": time, "iteration": iteration}
        if (start := self._contents.mean_start) is not None:
            before = (
                self._chunk("time", record - 1)[1][(record - 1) % TIME_CHUNK] if record else start
            )
            items["time_bounds"] = before, time
        chunks = {}
        for name, item in items.items():
            key, chunk = self._chunk(name, record)
            chunk[record % TIME_CHUNK] = item
            chunks[key] = encode(self._arrays[name], chunk)
        return chunks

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
        shown = self._shown
        self._show(records)
        for name, record in itertools.product(self._contents.fields, range(records, shown)):
            shutil.rmtree(self._root / name / "c" / str(record), ignore_errors=True)

    def _take_over(self) -> None:
        # An earlier driver may only be paused. Without its drafts it can never rename one into
        # place, so it cannot shorten the store.
        self._check_layout(self._read_root()["consolidated_metadata"]["metadata"])
        for drafts in self._workspace.glob("driver-*"):
            shutil.rmtree(drafts.rename(drafts.with_name(f"old-{drafts.name}")), ignore_errors=True)
        # A job that is retried after a failure may give other records from its last commit on.
        for note in self._workspace.glob("note-*"):
            note.unlink(missing_ok=True)
        root = self._read_root()
        arrays, attrs = root["consolidated_metadata"]["metadata"], root["attributes"]
        # Coordinates are not in the job's record, so this driver's may be other ones.
        for name in (it for it in self._root.iterdir() if it.name in arrays.keys() - self._arrays):
            shutil.rmtree(name, ignore_errors=True)
        self._published = attrs[_PUBLISHED] if attrs[_WRITER] == self._job else 0
        # It may also have died between two of the files. Each of them tells the truth.
        shown = (json.loads((self._root / it / "zarr.json").read_text()) for it in self._growing)
        self._shown = max(each["shape"][0] for each in shown)

    def _check_layout(self, arrays: Mapping[str, Any]) -> None:
        def layouts(arrays: Mapping[str, Any]) -> dict[str, Any]:
            growing = {
                name: it for name, it in arrays.items() if it["dimension_names"][0] == "time"
            }
            return {name: [it["shape"][1:], *map(it.get, _LAYOUT)] for name, it in growing.items()}

        if layouts(arrays) != layouts(self._metadata):
            raise BadInput(
                f"{self._root} holds this job's earlier records with other fields, types or "
                "levels, or from an earlier release; keep those as they were, or name a new folder"
            )

    def _clear(self, overwrite: bool) -> None:
        self._root.mkdir(parents=True, exist_ok=True)
        entries = list(self._root.iterdir())
        owners = [notes.name for notes in self._root.glob(_WORKSPACE + "*")]
        if entries and not owners and _read_owner(self._root) is None:
            raise BadInput(
                f"{self._root} holds files that Stencil did not write; choose another folder"
            )
        if entries and not overwrite and owners != [Path(self.workspace).name]:
            raise BadInput(
                f"{self._root} holds another job's output; move it, or pass overwrite=True"
            )
        if (self._root / "zarr.json").exists():
            # First stop showing records, but stay recognisable.
            (self._root / "zarr.json").write_text(json.dumps({"attributes": {_OWNER: ""}}))
        for entry in entries:
            # Anything but an array, such as a folder of plots or an export, is the user's.
            is_array = entry.name == "time" or (entry / "c").is_dir()
            if is_array and entry.is_dir() and not entry.is_symlink():
                shutil.rmtree(entry)

    def _show(self, records: int) -> None:
        for name in self._growing:
            self._metadata[name]["shape"][0] = records
            self._write(f"{name}/zarr.json", _json(self._metadata[name]).encode())
        # Readers take every array's length from this one file, so they all grow at once.
        own = {_OWNER: self._identity, _WRITER: self._job, _PUBLISHED: self._published}
        group = zarr_group(_json(self._contents.attrs["/"] | own), _json(self._metadata))
        self._write("zarr.json", group.encode())
        self._shown = records

    def _read_root(self) -> Any:
        return json.loads((self._root / "zarr.json").read_text())

    def _write(self, key: str, content: bytes) -> None:
        try:
            (self._root / key).parent.mkdir(exist_ok=True)
            _replace(self._root / key, content, self._drafts / "draft")
        except FileNotFoundError:
            raise self._taken_over() from None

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


def _replace(path: Path, content: bytes, draft: Path) -> None:
    """Writes a file that appears whole or not at all, and outlives a power cut."""
    draft.write_bytes(content)
    _sync(draft)
    draft.replace(path)
    _sync(path.parent)


def _sync(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
