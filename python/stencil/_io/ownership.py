"""Decides whether a job carries on in an output folder, begins it afresh, or is refused."""

from __future__ import annotations

import json
from collections.abc import Callable, Iterator
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import numpy as np

from stencil._io import meaning
from stencil._io.contents import Contents
from stencil._io.disk import listing, read_file
from stencil._io.drafts import taken_over
from stencil._io.manifest import UNNAMED, Author, Export, Manifest, Newcomer, digest, layout_digest
from stencil._io.netcdf_files import folder_of
from stencil._io.workspace import CHANGING, PREFIX, STAMP, deposit_name, workspaces
from stencil.errors import BadInput, Refused


class Staged(NamedTuple):
    """A record that an export holds."""

    record: int
    time: float
    iteration: int
    shards: Iterator[tuple[str, bytes]]
    """By key. It raises a ValueError if they do not have the store's shapes."""


class Claim:
    """A driver's claim to a folder. It only reads, and `inspect` sets its attributes."""

    manifest: Manifest
    """The one to carry on with, or a new one."""
    heir: Author | None
    """How the job begins in the store, if it takes that over from the job of its export."""
    arrays: set[str]
    """Those in the folder that Stencil wrote."""
    is_replacing: bool
    """Whether the job begins afresh where another job's output is."""

    def __init__(
        self,
        root: Path,
        newcomer: Newcomer,
        contents: Contents,
        staged: Callable[[Manifest], Staged | None],
    ) -> None:
        self._root, self._newcomer, self._contents, self._staged = root, newcomer, contents, staged
        self._layout = layout_digest(contents.metadata())
        self._has_stages: dict[int, bool | None] = {}

    def inspect(self) -> bytes | None:
        """Decides whether to carry on, to begin afresh or to refuse. Returns the root as it was."""
        root, newcomer = read_file(self._root / "zarr.json"), self._newcomer
        try:
            found = None if root is None else Manifest.decode(json.loads(root))
        except (ValueError, LookupError, TypeError, AttributeError):
            raise BadInput(
                f"{self._root}/zarr.json is damaged, or from a later release; put a sound one "
                "back, or name a new folder"
            ) from None
        folders = workspaces(self._root)
        if not found and (root is not None or (listing(self._root) and not folders)):
            raise BadInput(
                f"{self._root} holds files that Stencil did not write; choose another folder"
            )
        self.heir, self.is_replacing = None, False
        is_foreign = found or {it.name for it in folders} - {PREFIX + newcomer.job}
        own = found and newcomer.recognise(found, self._root, self._has_stage)
        if own and self._is_own(own):
            self._check_own(own)
            group = json.loads(root or "")
            if own.levels is not None and group.get("consolidated_metadata"):
                stored = Contents.read(self._root, group, own.arrays)
                meaning.check_same(self._root, stored, self._contents)
            self.manifest = own
            # Only a job that finishes removes the workspace. Earlier releases left no other sign.
            for author in () if folders else own.jobs.values():
                if own.tenure in author.tenures:
                    author.finished = own.shown
        elif found and self._has_irreplaceable_records(found):
            raise BadInput(
                f"{self._root} holds this run's records from before the export, but the exported "
                "job no longer wrote there; name a new folder, or move that one away"
            )
        elif is_foreign and newcomer.overwrite and self._may_replace(found):
            self.manifest, self.is_replacing = newcomer.new_manifest(), True
        elif is_foreign and (newcomer.is_repeated or not self._may_replace(found)):
            raise Refused(
                f"{self._root} holds another job's output; put back the one that this job wrote"
                + ("" if newcomer.is_in_own_record else ", or name a new folder")
            )
        elif newcomer.is_in_own_record:
            raise BadInput(f"this job wrote output to {self._root} before; put that folder back")
        else:
            self.manifest = newcomer.new_manifest()
            if is_foreign:
                raise BadInput(
                    f"{self._root} holds another job's output; move it, or pass overwrite=True"
                )
        self.arrays = {*found.arrays} if found else set()
        for workspace in folders:
            self.arrays.update(json.loads(read_file(workspace / CHANGING) or "[]"))
        for name in self._contents.arrays:
            folder = self._root / name
            is_ours = name in self.arrays and (self.manifest.jobs or not folder.is_symlink())
            if not is_ours and {"zarr.json", "c"} & {*listing(folder)}:
                raise BadInput(
                    f"{folder} is not known to be Stencil's, and the output needs that name; "
                    "move it, or choose another folder"
                )
        return root

    def _has_irreplaceable_records(self, found: Manifest) -> bool:
        """Whether an earlier resume has dropped this output, so that nothing writes it again."""
        newcomer, export = self._newcomer, self._newcomer.export
        if not export:
            return False
        left_at = [it for job, it in export.ancestors.items() if job in found.jobs]
        if not (left_at or newcomer.is_related(found)):
            return False
        # An ancestor may have gone on after the export that this run began from. But a retry also
        # ends a run, so that alone does not give up an output which the set-up declares.
        is_new_here = not (newcomer.is_related(found) or newcomer.skips_set_up)
        if is_new_here and self._follows(found, export._replace(iteration=max(left_at))):
            return False
        return not self._follows(found, export)

    def _may_replace(self, found: Manifest | None) -> bool:
        """Whether `overwrite` applies to another job's store. It does not if that has taken the
        place of one whose records this job, or its export's, has written."""
        newcomer, export = self._newcomer, self._newcomer.export
        if export is None or (newcomer.is_in_own_record and not export.is_just_loaded):
            return not newcomer.is_repeated
        if not (newcomer.is_repeated or newcomer.skips_set_up) or not export.outputs:
            return True
        is_later = not found or self._follows(found, export)
        if export.notes:
            lost = (it for id, it in export.notes.items() if id not in newcomer.others)
            return not any(self._has_displaced(it.path, is_later) for it in lost)
        # The export does not say where its outputs were.
        return not newcomer.is_repeated and is_later

    def _has_displaced(self, path: str, is_later: bool) -> bool:
        """Whether the folder may have held the exported output at `path`, or a copy of it.

        Its store `is_later` if all its records are from after the export.
        """
        folder = Path(folder_of(path))
        if folder.resolve() == self._root.resolve():
            return True
        with suppress(OSError, ValueError, TypeError):
            there = Manifest.decode(json.loads(read_file(folder / "zarr.json") or "{}"))
            if is_later and there and self._newcomer.has_exported(there):
                return False
        return folder.name == self._root.name

    def _follows(self, found: Manifest, export: Export) -> bool:
        """Whether a store has no record from before an export."""
        first = self._contents.read_time(self._root, "iteration", 0)
        return not found.shown or first >= export.iteration

    def _has_stage(self, found: Manifest) -> bool | None:
        """Whether it has the record that is staged under this number, or None if that is moot."""
        if found.number not in self._has_stages:
            is_alike = found.layout == self._layout
            staged = self._staged(found) if is_alike else None
            self._has_stages[found.number] = staged and self._has_record(found, staged)
        return self._has_stages[found.number]

    def _has_record(self, found: Manifest, staged: Staged) -> bool | None:
        record, author = staged.record, found.jobs[UNNAMED]
        workspace = self._root / "time" / f"{PREFIX}{found.maker}"

        def deposited(record: int, key: str) -> bytes | None:
            return read_file(workspace / deposit_name(0, record, key)) if author.tenures else None

        if record > found.shown and deposited(record - 1, STAMP) is None:
            return False
        stamp, is_shown, has_any = deposited(record, STAMP), record < found.shown, False
        times = json.loads(stamp)[:2] if stamp else None
        if is_shown and not stamp:
            times = [
                self._contents.read_time(self._root, name, record) for name in ("time", "iteration")
            ]
        # A record that the last job to write had not published may be its predecessor's.
        otherwise = False if stamp or record < author.records or not is_shown else None
        if times and not np.array_equal(times, [staged.time, staged.iteration], equal_nan=True):
            return otherwise
        try:
            for key, content in staged.shards:
                if (held := deposited(record, key)) is None and record < author.records:
                    held = read_file(self._root / key)
                if held not in (None, content):
                    return False
                has_any = has_any or content == (held or read_file(self._root / key))
        except ValueError:
            return False
        return has_any or None

    def _is_own(self, found: Manifest) -> bool:
        """Whether the job is to carry on in this store. It also finds whose records it inherits."""
        newcomer = self._newcomer
        if newcomer.job in found.jobs:
            return True
        if newcomer.export and newcomer.has_exported(found):
            self.heir = found.heir_of(newcomer.export)
            # A driver takes the store over just after it has loaded the export.
            is_late = newcomer.is_in_own_record and not newcomer.export.is_just_loaded
            if self.heir is None or is_late:
                raise BadInput(
                    f"{self._root} is a copy from before this job, or its export's, wrote to it; "
                    "put back a later one, or resume from an earlier export"
                )
            self.heir.tenures = [newcomer.early_tenure]
            return True
        if not newcomer.export or newcomer.is_repeated or not newcomer.is_related(found):
            return False
        # It may have been made after the export, and then its records are all written again.
        return self._follows(found, newcomer.export)

    def _check_own(self, found: Manifest) -> None:
        if found.id in self._newcomer.others:
            raise BadInput(f"this job already writes to {self._root}, or to a copy of it")
        series, number, *_ = self._newcomer.driver
        newest = found.jobs.get(self._newcomer.job, Author()).driver
        if newest[0] == series and newest[1] > number:
            raise taken_over(self._root)
        contents = self._contents
        if found.levels is not None:
            has_same_levels = found.levels == (contents.levels_digest or digest(contents.levels))
        else:
            # A store from before manifests tells its levels only by their coordinates.
            cut = {contents.dims[it][1 + at] for it, axes in contents.levels.items() for at in axes}
            files = map(contents.coordinate_file, cut & contents.coords.keys())
            has_same_levels = all(read_file(self._root / key) in (None, it) for key, it in files)
        if found.layout != self._layout or not has_same_levels:
            raise BadInput(
                f"{self._root} holds this job's earlier records with other fields, types or "
                "levels, or from an earlier release; keep those as they were, or name a new folder"
            )
