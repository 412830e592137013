"""The driver's part of a Zarr store: its metadata, and how many records that shows."""

from __future__ import annotations

import json
import os
import secrets
import shutil
import threading
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import TYPE_CHECKING, Any, TypeAlias

import numpy as np
from numpy.typing import ArrayLike

from stencil._io.records import TIME_CHUNK, WITHDRAWAL, chunk_shape, records_shown
from stencil._io.tiling import Tiling
from stencil.errors import BadInput, Refused

if TYPE_CHECKING:
    from stencil.fields import TiledField

Json: TypeAlias = dict[str, Any]

_OWNER = "stencil_job"
_WORKSPACE = "time/.job-"


def describe(
    tiling: Tiling,
    fields: Sequence[TiledField],
    dims: Sequence[str],
    coords: Mapping[str, ArrayLike],
    attrs: Mapping[str, Mapping[str, Any]],
) -> dict[str, Json]:
    """The metadata of every array in an empty store, by name."""
    axes = len(tiling.shape)
    dims = list(dims)
    if len(dims) != axes:
        raise BadInput(f"the grid has {axes} axes, but dims is {dims}")
    names = ["time", "iteration", *coords, *(field.name for field in fields)]
    if len(set(names)) < len(names) or any("/" in name or name[:1] in "." for name in names):
        raise BadInput(f"an output's arrays need distinct names that suit a folder, not {names}")
    arrays = {
        "time": _array([0], [TIME_CHUNK], np.dtype("float64"), ["time"]),
        "iteration": _array([0], [TIME_CHUNK], np.dtype("int64"), ["time"]),
    }
    for name, given in coords.items():
        values = np.asarray(given)
        length = tiling.shape[dims.index(name)] if name in dims else None
        if values.shape != (length,) or values.dtype.kind not in "iuf":
            raise BadInput(
                f"the coordinate `{name}` must be a number for each cell along one of {dims}"
            )
        arrays[name] = _array([values.size], [values.size], values.dtype, [name])
    for field in fields:
        extra = field.shape[axes:]
        named = ["time", *dims, *(f"{field.name}_{axis}" for axis in range(len(extra)))]
        chunk = [1, *chunk_shape(tiling), *extra]
        arrays[field.name] = _array([0, *field.shape], chunk, field.dtype, named)
        arrays[field.name]["attributes"]["coordinates"] = "iteration"
    for name, attributes in attrs.items():
        if name not in arrays:
            raise BadInput(f"there are attrs for `{name}`, but the output holds {names}")
        arrays[name]["attributes"].update(attributes)
    return arrays


def _array(
    shape: Sequence[int], chunk: Sequence[int], dtype: np.dtype[Any], dims: list[str]
) -> Json:
    return {
        "zarr_format": 3,
        "node_type": "array",
        "shape": list(shape),
        "data_type": dtype.name,
        "chunk_grid": {"name": "regular", "configuration": {"chunk_shape": list(chunk)}},
        "chunk_key_encoding": {"name": "default", "configuration": {"separator": "/"}},
        "fill_value": {"f": "NaN", "b": False}.get(dtype.kind, 0),
        "codecs": [{"name": "bytes", "configuration": {"endian": "little"}}],
        "dimension_names": dims,
        "attributes": {},
    }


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


class Store:
    """Creates a store, or takes over the one that an earlier driver of the same job left."""

    def __init__(
        self,
        path: str,
        identity: str,
        arrays: dict[str, Json],
        coords: Mapping[str, ArrayLike],
        overwrite: bool,
    ) -> None:
        self._root, self._identity, self._arrays = Path(path), identity, arrays
        self.workspace = _WORKSPACE + identity
        """Where the job keeps its notes. Inside an array, where readers do not look."""
        self._drafts = self._root / self.workspace / f"driver-{secrets.token_hex(8)}"
        self._lock = threading.Lock()
        self._withdrawal = self._root / self.workspace / WITHDRAWAL
        self._records = self._committed = 0
        with self._explained():
            if _read_owner(self._root) == identity:
                self._take_over(coords)
            else:
                self._clear(overwrite)
                self._create(coords)

    def publish(self, records: int) -> None:
        """Shows this many records, unless more are shown already."""
        with self._lock, self._explained():
            records = max(records, self._committed)
            if self._withdrawal.exists():
                is_used = not (self._withdrawal / "zarr.json").exists()
                self._records = records_shown(self._root)
                if is_used or records >= self._records:
                    shutil.rmtree(self._withdrawal, ignore_errors=True)
            if records > self._records:
                self._write_metadata(records)
            self._committed = records

    def prepare_withdrawal(self, job: str, records: int) -> None:
        """Writes metadata that shows only `records`, for a resumed `job` that will write the rest
        again. The first worker to find that it would change a shown record puts that in place.
        """
        done, draft = self._root / self.workspace / f"resumed-by-{job}", self._drafts / WITHDRAWAL
        with self._lock, self._explained():
            if not done.exists():
                shutil.rmtree(self._withdrawal, ignore_errors=True)
                for name, content in self._metadata(min(records, self._records)):
                    (draft / name).parent.mkdir(parents=True, exist_ok=True)
                    self._replace(draft / name, content)
                draft.rename(self._withdrawal)
                done.touch()

    def finish(self, records: int) -> None:
        """Shows no more than the finished job's `records`, and removes the notes."""
        with self._lock, self._explained():
            # The job that this one was resumed from may have gone further.
            if records < self._records:
                self._write_metadata(records)
        shutil.rmtree(self._root / self.workspace, ignore_errors=True)

    def _take_over(self, coords: Mapping[str, ArrayLike]) -> None:
        # An earlier driver may only be paused. Without its drafts it can never rename one into
        # place, so it cannot shorten the store.
        for drafts in (self._root / self.workspace).glob("driver-*"):
            shutil.rmtree(drafts.rename(drafts.with_name(f"old-{drafts.name}")), ignore_errors=True)
        # A job that is retried after a failure may give other records from its last commit on.
        for note in (self._root / self.workspace).glob("[0-9]*"):
            note.unlink(missing_ok=True)
        self._drafts.mkdir(parents=True)
        # Coordinates are not in the job's record, so this driver's may be other ones.
        for name in _coordinates(self._root) - set(coords):
            shutil.rmtree(self._root / name, ignore_errors=True)
        self._write_coordinates(coords)
        if self._withdrawal.exists():
            # A worker may be replacing the metadata just now.
            self._records = records_shown(self._root)
            return
        # It may also have died between two of the files. Each of them tells the truth.
        shown = [json.loads((self._root / name / "zarr.json").read_text()) for name in self._arrays]
        self._write_metadata(max(each["shape"][0] for each in shown if _grows(each)))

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

    def _create(self, coords: Mapping[str, ArrayLike]) -> None:
        self._drafts.mkdir(parents=True)
        for name in self._arrays:
            (self._root / name / "c").mkdir(parents=True)
        self._write_coordinates(coords)
        self._write_metadata(0)
        _sync(self._root.parent)

    def _write_coordinates(self, coords: Mapping[str, ArrayLike]) -> None:
        for name, values in coords.items():
            (self._root / name / "c").mkdir(parents=True, exist_ok=True)
            self._replace(
                f"{name}/c/0", np.asarray(values, self._arrays[name]["data_type"]).tobytes()
            )
            self._replace(f"{name}/zarr.json", json.dumps(self._arrays[name]).encode())

    def _metadata(self, records: int) -> Iterator[tuple[str, bytes]]:
        """The files that say that the store has this many records."""
        for name, array in self._arrays.items():
            if _grows(array):
                array["shape"][0] = records
                yield f"{name}/zarr.json", json.dumps(array).encode()
        # Readers take every array's length from this one file, so they all grow at once.
        consolidated = {"kind": "inline", "must_understand": False, "metadata": self._arrays}
        root = {"zarr_format": 3, "node_type": "group", "attributes": {_OWNER: self._identity}}
        yield "zarr.json", json.dumps({**root, "consolidated_metadata": consolidated}).encode()

    def _write_metadata(self, records: int) -> None:
        for name, content in self._metadata(records):
            self._replace(name, content)
        self._records = records

    def _replace(self, name: str | Path, content: bytes) -> None:
        draft = self._drafts / "draft"
        try:
            draft.write_bytes(content)
            _sync(draft)
            draft.replace(self._root / name)
        except FileNotFoundError:
            raise Refused(
                f"{self._root} was removed, or another driver has taken it over"
            ) from None
        _sync((self._root / name).parent)

    @contextmanager
    def _explained(self) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            raise BadInput(
                f"cannot write the output folder {self._root}: {error.strerror}"
            ) from None


def _coordinates(root: Path) -> set[str]:
    """The names of those that the store at `root` shows, other than time."""
    listing = json.loads((root / "zarr.json").read_text()).get("consolidated_metadata", {})
    arrays = listing.get("metadata", {})
    folders = (entry.name for entry in root.iterdir() if entry.name != "time")
    return {name for name in folders if arrays.get(name, {}).get("dimension_names") == [name]}


def _grows(array: Json) -> bool:
    return bool(array["dimension_names"][0] == "time")


def _sync(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
