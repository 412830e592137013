"""The files of a NetCDF output: their names, which records each has, and who may change them."""

from __future__ import annotations

import hashlib
import json
import os
import re
from bisect import bisect_right
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import BinaryIO, NamedTuple

from stencil._io.disk import listing, read_file, sync
from stencil._io.drafts import Drafts, not_whole, taken_over
from stencil._io.netcdf import COUNT, Piece, Template
from stencil.errors import BadInput

_DIGITS = {"year": 4, "month": 2, "day": 2, "hour": 2}
_INDEX = "files.json"
_OPEN = Path("open")
"""A file in the workspace. While a driver has a file open to change it, this says which."""
CUTTING = "cutting"
"""Another. While it exists, the files may still show records that the manifest has withdrawn."""
_REFILL = "refill-"
"""Begins the name of another, in which a file that is gone or cut short is made again."""
_DIGEST_BYTES, _DIGESTS_IN_A_FILE = 16, 1024
"""Each record has a digest, which tells what it holds once its file is moved or compressed."""
_COPY_BYTES = 16 << 20
_HASHED_BYTES = 1 << 20


class Pattern:
    """The path of a NetCDF output, such as `ocean.nc` or `ocean_{year}-{month}.nc`."""

    def __init__(self, path: str) -> None:
        self.path = Path(path)
        self.folder = f"{path}.stencil"
        """It has the manifest, the time axis and the workspace, as a Zarr store does."""
        self._words = re.split(rf"\{{({'|'.join(_DIGITS)})\}}", self.path.name)
        self.parts = self._words[1::2]
        """The parts of a date that names have."""
        is_whole = {*self.parts} == {*[*_DIGITS][: len({*self.parts})]}
        if not is_whole or re.search(r"\{.*\}", f"{self.path.parent}{self._words[::2]}"):
            raise BadInput(
                f"{path} is no pattern of dates; a file's own name may hold {{year}}, then "
                "{month} too, then {day}, and then {hour}"
            )

    @staticmethod
    def of(path: str) -> Pattern | None:
        """None if `path` is that of a Zarr store."""
        return Pattern(path) if path.endswith(".nc") else None

    def file(self, date: dict[str, int]) -> Path:
        """The file for a date."""
        words = [*self._words]
        words[1::2] = (f"{date.get(it, 0):0{_DIGITS[it]}}" for it in self.parts)
        return self.path.with_name("".join(words))

    def matches(self, name: str) -> bool:
        """Whether some date before the year 10,000 gives a file this name."""
        words = [*map(re.escape, self._words)]
        words[1::2] = (r"\d" * _DIGITS[it] for it in self.parts)
        return bool(re.fullmatch("".join(words), name))


def folder_of(path: str) -> str:
    """Where the output at `path` has its manifest, in either format."""
    return pattern.folder if (pattern := Pattern.of(path)) else path


class _File(NamedTuple):
    first: int
    """The number of its first record."""
    date: dict[str, int]


class Index:
    """The files that an output has made. It only reads."""

    def __init__(self, pattern: Pattern, template: Template, workspace: str) -> None:
        self._pattern, self._template, self._root = pattern, template, Path(pattern.folder)
        self._workspace = self._root / workspace
        try:
            saved = json.loads(read_file(self._root / _INDEX) or "{}")
            self._files = [_File(*it) for it in saved.get("files", ())]
        except (AttributeError, TypeError, ValueError):
            raise BadInput(f"{self._root / _INDEX} is damaged; put a sound one back") from None
        self._headers: dict[str, int] = saved.get("headers", {})
        """The length of each header that a driver has used, by its digest."""

    def check(self, shown: int) -> None:
        """Fails if a file is in the output's way, or if its only file lacks the `shown` records."""
        folder, own = self._pattern.path.parent, {self._pattern.file(it.date) for it in self._files}
        for name in filter(self._pattern.matches, listing(folder)):
            if folder / name not in own:
                raise _in_the_way(folder / name)
        if shown and not self._pattern.parts:
            self._require(_File(0, {}), shown)

    def is_behind(self, shown: int) -> bool:
        """Whether the last of so many records is in its file, but readers cannot see it yet."""
        file = self._holder(shown - 1)
        if not shown or self._offset(file, shown) is None:
            return False
        with open(self._path(file), "rb") as opened:
            count = int.from_bytes(opened.read(COUNT.stop)[COUNT])
        return file.first + count < shown or self._hidden(file).exists()

    def surplus(self, shown: int) -> tuple[Path, int] | None:
        """A file that shows more than so many records, and the iteration of the first such one."""
        file = self._holder(shown)
        if (self._workspace / CUTTING).exists() or not (end := self._offset(file, shown + 1)):
            return None
        at = end - self._template.record_bytes + self._template.offsets["iteration"]
        with suppress(FileNotFoundError), open(self._path(file), "rb") as opened:
            if file.first + int.from_bytes(opened.read(COUNT.stop)[COUNT]) > shown:
                return self._path(file), int.from_bytes(os.pread(opened.fileno(), 8, at))
        return None

    def check_whole(self, records: int) -> None:
        """Fails if a file is cut short within so many records. A complete one may have been moved
        away or compressed."""
        for file in self._files:
            if (end := self._end_of(file, self._path(file))) is not None:
                end = max(end, self._end_of(file, self._refill(file)) or 0)
                if end < min(records, self._next_after(file, records)):
                    raise not_whole(self._pattern.file(file.date), end)

    def check_cut(self, records: int) -> None:
        """Fails unless the output can be cut back to so many records."""
        if (file := self._holder(records)).first < records:
            self._require(file, records)

    def has(self, record: int, pieces: Iterable[Piece]) -> bool:
        """Whether a record that is shown has these bytes."""
        file = self._holder(record)
        if (end := self._offset(file, record + 1)) is None:
            return self._digest_of(record) == _digest_record(pieces)
        start = end - self._template.record_bytes
        with open(self._path(file), "rb") as opened:
            return all(os.pread(opened.fileno(), len(it), start + at) == it for at, it in pieces)

    def check_comparable(self, record: int) -> None:
        """Fails if neither its file nor a digest tells what a shown record holds."""
        if not any(self._digest_of(record)):
            self._require(self._holder(record), record + 1)

    def _digests(self, record: int) -> tuple[str, bytearray, slice]:
        """The key and the bytes of the file that has a record's digest, and its place there."""
        number, at = divmod(record, _DIGESTS_IN_A_FILE)
        key, span = f"digests-{number}", slice(at * _DIGEST_BYTES, (at + 1) * _DIGEST_BYTES)
        return key, bytearray(read_file(self._root / key) or b"").ljust(span.stop, b"\0"), span

    def _digest_of(self, record: int) -> bytes:
        _, digests, span = self._digests(record)
        return bytes(digests[span])

    def _holder(self, record: int) -> _File:
        at = bisect_right(self._files, record, key=lambda it: it.first)
        return self._files[at - 1] if at else _File(0, {})

    def _hidden(self, file: _File) -> Path:
        """Where a file lies until its first record is shown."""
        return self._workspace / f"file-{file.first}"

    def _path(self, file: _File) -> Path:
        hidden = self._hidden(file)
        return hidden if hidden.exists() else self._pattern.file(file.date)

    def _refill(self, file: _File) -> Path:
        return self._workspace / f"{_REFILL}{file.first}"

    def _next_after(self, file: _File, records: int) -> int:
        """The first record beyond a file, if the last one ends with so many `records`."""
        at = bisect_right(self._files, file.first, key=lambda it: it.first)
        return self._files[at].first if at < len(self._files) else records

    def _extent(self, path: Path) -> tuple[int, int] | None:
        """The length of a file's header and its count of whole records, if this output wrote it."""
        with suppress(FileNotFoundError), open(path, "rb") as opened:
            for digest, length in reversed(self._headers.items()):
                if _digest(os.pread(opened.fileno(), min(length, _HASHED_BYTES), 0)) == digest:
                    size = os.fstat(opened.fileno()).st_size
                    return length, (size - length) // self._template.record_bytes
        return None

    def _end_of(self, file: _File, path: Path) -> int | None:
        """The first record that a file's version at `path` lacks, if this output wrote that."""
        return file.first + max(extent[1], 0) if (extent := self._extent(path)) else None

    def _offset(self, file: _File, record: int) -> int | None:
        """Where a record begins, if the file is as it was written and has all those before it."""
        extent, count = self._extent(self._path(file)), record - file.first
        if extent is None or extent[1] < count:
            return None
        return extent[0] + count * self._template.record_bytes

    def _require(self, file: _File, record: int) -> int:
        if (offset := self._offset(file, record)) is None:
            raise BadInput(
                f"{self._pattern.file(file.date)} is missing or has been changed, and the job has "
                "more records for it; put it back as it was, or name a new output"
            )
        return offset


class Files(Index):
    """One driver's access to the files.

    Records are written in place, so an earlier driver that is only paused could still write to a
    file that it has open. Its successor therefore replaces that one file by a copy.
    """

    def __init__(
        self, pattern: Pattern, template: Template, workspace: str, drafts: Drafts
    ) -> None:
        super().__init__(pattern, template, workspace)
        self._drafts = drafts
        self._renewed = -1
        """The first record of a file that is known to have this driver's header."""
        left_open = read_file(self._workspace / _OPEN)
        for file in (it for it in self._files if str(it.first).encode() == left_open):
            if (path := self._path(file)).exists():
                self._copy(path, b"", 0, path.stat().st_size)
        drafts.delete(self._workspace / _OPEN)

    def append(self, record: int, date: dict[str, int], pieces: Iterable[Piece]) -> None:
        """Writes a record that is not shown yet. If time goes back, it stays in the last file."""
        if all(_period(it.date) < _period(date) for it in self._files):
            self._begin(_File(record, date))
        file, header = self._holder(record), self._template.header
        end, path = self._require(file, record), self._path(file)
        size = (record - file.first) * self._template.record_bytes
        if file.first != self._renewed:
            with open(path, "rb") as opened:
                found = opened.read(len(header))
            # Attributes and coordinates are not in the job's record, so this driver's may differ.
            if (header := _counting(header, found[COUNT])) != found:
                self._save(self._files)
                self._copy(path, header, end - size, end)
            self._renewed = file.first
        with self._changing(file) as changed:
            needed = len(header) + size + self._template.record_bytes
            changed.truncate(max(needed, changed.seek(0, os.SEEK_END)))
            key, digests, span = self._digests(record)
            digests[span] = _digest_record(_written(changed, len(header) + size, pieces))
        self._drafts.write(key, bytes(digests[: span.stop]))

    def refill(self, record: int, pieces: Iterable[Piece], shown: int) -> None:
        """Writes one of the `shown` records again, if its file is gone or ends before it.

        The file appears only once it is whole, since the user may archive any but the last.
        """
        file, size = self._holder(record), self._template.record_bytes
        if not self._lacks(file, record + 1):
            return
        draft, path = self._refill(file), self._path(file)
        if record == file.first:
            self._save(self._files)
            self._drafts.write(str(draft), self._template.header)
        elif (self._end_of(file, draft) or 0) < record and (end := self._offset(file, record)):
            self._copy(path, b"", 0, end, to=draft)
        if (extent := self._extent(draft)) is None or file.first + extent[1] < record:
            return  # Its earlier records are from before the export.
        start = extent[0] + (record - file.first) * size
        with open(self._drafts.fenced(draft), "r+b") as opened:
            opened.truncate(start + size)
            _digest_record(_written(opened, start, pieces))
        sync(draft)
        if record + 1 == self._next_after(file, shown):
            self._end_refill(file, record + 1)

    def end_refills(self, records: int) -> None:
        """Call it before the output is cut back to so many records."""
        self._end_refill(self._holder(records), records)
        for name in (it for it in listing(self._workspace) if it.startswith(_REFILL)):
            self._drafts.fenced(Path(name)).unlink()

    def _lacks(self, file: _File, records: int) -> bool:
        """Whether a file is gone, or ends before so many records. A compressed one is whole."""
        end = self._end_of(file, path := self._path(file))
        return not os.path.lexists(path) if end is None else end < records

    def _end_refill(self, file: _File, records: int) -> None:
        draft, count = self._drafts.fenced(self._refill(file)), records - file.first
        extent = self._extent(draft)
        if extent and 0 < count <= extent[1] and self._lacks(file, records):
            with open(draft, "r+b") as opened:
                os.pwrite(opened.fileno(), count.to_bytes(8), COUNT.start)
                opened.truncate(extent[0] + count * self._template.record_bytes)
            sync(draft)
            draft.replace(self._path(file))
            sync(self._pattern.path.parent)
            self._renewed = -1

    def show(self, records: int) -> None:
        """Has readers see so many records. If this driver dies, the next one's call finishes it."""
        if (kept := [it for it in self._files if it.first < records]) != self._files:
            for file in reversed(self._files[len(kept) :]):
                self._drafts.delete(self._path(file))
            sync(self._pattern.path.parent)
            self._save(kept)
        changed, end = [], records
        for file in reversed(kept):
            changed.append((file, end))
            if not self._hidden(file).exists():
                break
            end = file.first
        for file, end in reversed(changed):
            self._end_at(file, end)
            if (hidden := self._hidden(file)).exists():
                self._drafts.fenced(hidden).replace(self._pattern.file(file.date))
                sync(self._pattern.path.parent)

    def _begin(self, file: _File) -> None:
        if os.path.lexists(path := self._pattern.file(file.date)):
            raise _in_the_way(path)
        self._drafts.write(str(self._hidden(file)), self._template.header)
        self._save([*self._files, file])

    def _save(self, files: list[_File]) -> None:
        header = self._template.header
        headers = (self._headers if files else {}) | {_digest(header): len(header)}
        self._drafts.write(_INDEX, json.dumps({"headers": headers, "files": files}).encode())
        self._files, self._headers = files, headers

    def _end_at(self, file: _File, record: int) -> None:
        # A file that is complete may have been moved away or compressed.
        if (size := self._offset(file, record)) is None:
            return
        count, path = (record - file.first).to_bytes(8), self._path(file)
        with open(path, "rb") as opened:
            start = opened.read(COUNT.stop)
        if start[COUNT] == count and path.stat().st_size == size:
            return
        if self._drafts.are_renames_put_off:
            return self._copy(path, _counting(start, count), COUNT.stop, size)
        with self._changing(file) as changed:
            os.pwrite(changed.fileno(), count, COUNT.start)
            os.fsync(changed.fileno())
            changed.truncate(size)

    @contextmanager
    def _changing(self, file: _File) -> Iterator[BinaryIO]:
        """If the drafts still exist once the file is open, any successor will find the mark."""
        mark = self._drafts.fenced(_OPEN)
        mark.write_text(str(file.first))
        with open(self._path(file), "r+b") as opened:
            if not self._drafts.folder.exists():
                raise taken_over(self._root)
            yield opened
            opened.flush()
            os.fsync(opened.fileno())
        mark.unlink()

    def _copy(
        self, path: Path, header: bytes, start: int, end: int, to: Path | None = None
    ) -> None:
        """Replaces a file, or `to`, by a new one that has `header` and then some of its bytes."""
        with open(path, "rb") as old, self._drafts.replacing(to or path) as new:
            new.write(header)
            old.seek(start)
            for at in range(start, end, _COPY_BYTES):
                new.write(old.read(min(_COPY_BYTES, end - at)))


def _period(date: dict[str, int]) -> list[int]:
    return [date.get(part, 0) for part in _DIGITS]


def _written(file: BinaryIO, start: int, pieces: Iterable[Piece]) -> Iterator[Piece]:
    """Passes on the pieces of the record that begins at `start`, as it writes them."""
    for piece in pieces:
        file.seek(start + piece.offset)
        file.write(piece.content)
        yield piece


def _digest_record(pieces: Iterable[Piece]) -> bytes:
    digest = hashlib.sha256()
    for piece in pieces:
        digest.update(piece.content)
    return digest.digest()[:_DIGEST_BYTES]


def _counting(header: bytes, count: bytes) -> bytes:
    return header[: COUNT.start] + count + header[COUNT.stop :]


def _digest(header: bytes) -> str:
    """It leaves out the count, and the later items of large coordinates."""
    return hashlib.sha256(header[COUNT.stop : _HASHED_BYTES]).hexdigest()


def _in_the_way(path: Path) -> BadInput:
    return BadInput(f"{path} is not known to be this output's; move it, or choose another name")
