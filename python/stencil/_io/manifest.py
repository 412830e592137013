"""What a store says about itself, and whether a job may write to it.

The *manifest* is an attribute of the store's root, so it changes in the same rename as the length
that readers see. A store is known by its manifest alone, and never by its path, nor by its place in
a script.
"""

from __future__ import annotations

import hashlib
import json
import re
from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import asdict, dataclass, field, replace
from pathlib import Path
from typing import Any, NamedTuple

from stencil.errors import BadInput

ATTRIBUTE = "stencil_manifest"
UNNAMED = ""
"""Stands for the jobs that wrote before stores had manifests, since their exports name no job."""
_LAYOUT = ("data_type", "chunk_grid", "codecs")


@dataclass
class Author:
    """What a store knows of a job that has written to it."""

    driver: Sequence[int] = (0, 0)
    """The series and the number of its newest driver."""
    tenures: list[int] = field(default_factory=list)
    """Those of its drivers. Its records that are not published yet are filed under them."""
    records: int = 0
    """So many of the first records that are shown are this job's, bit for bit."""
    parent: str | None = None
    """The job whose export it began from, until it has all the records from before that."""
    parted: int | None = None
    """The parent's records of this iteration and later ones are not this job's."""
    finished: int = 0
    """How many records it had when it finished. Only `overwrite` lets another job withdraw one."""


@dataclass
class Manifest:
    """A store's identity, what it consists of, and whose its records are."""

    maker: str
    """The job that made the store."""
    number: int
    """It tells the store from that job's others."""
    arrays: list[str] = field(default_factory=list)
    """The only ones that Stencil ever deletes. A staged record has its fields in this order."""
    layout: str = ""
    levels: str | None = None
    """Digests of the records' shapes and encodings, and of the levels if those are known."""
    shown: int = 0
    tenure: int = -1
    """How often the store has passed to another driver."""
    jobs: dict[str, Author] = field(default_factory=dict)
    mover: str = UNNAMED
    """The job whose shards may be in place beyond the shown records."""
    has_first_names: bool = False
    """Whether its hidden fields are named as they were before stores had manifests."""
    first_iteration: int = 0
    """What a script writes before this is left out, since the store was begun from an export."""
    start: str | None = None
    """When its first mean begins, if that is not where the script says. It may be "nan"."""
    given_start: str | None = None
    """The `start` of the script that made it, or "" if that gave none. A resumed one may differ."""
    lacks_set_up: bool = False
    """Whether it leaves out what a script writes and samples before its resumable loop."""
    shard_counts: list[list[int]] = field(default_factory=list)
    """Pairs of a record, and how many files it and the following ones have."""

    def shard_count(self, record: int) -> int | None:
        """How many files a record has, unless commit 9819ecfa or an earlier one wrote it."""
        return next((n for first, n in reversed(self.shard_counts) if first <= record), None)

    @property
    def prefix(self) -> str:
        """How the names of its hidden fields begin."""
        return f"output {self.number}" + ("" if self.has_first_names else f" of {self.maker}")

    @property
    def id(self) -> str:
        """What jobs, restart points and exports know it by. It is its staging field's name."""
        return self.prefix + (f" record of {self.maker}" if self.has_first_names else ": record")

    def encode(self) -> str:
        """It is a string, so that the store's attributes suit NetCDF."""
        return json.dumps(asdict(self), separators=(",", ":"))

    @staticmethod
    def decode(root: Mapping[str, Any]) -> Manifest | None:
        """The manifest of the group with this metadata, or None if Stencil did not write that."""
        attributes = root.get("attributes", {})
        if ATTRIBUTE in attributes:
            saved = json.loads(attributes[ATTRIBUTE])
            jobs = {job: Author(**author) for job, author in saved.pop("jobs").items()}
            return Manifest(**saved, jobs=jobs)
        if "stencil_job" not in attributes:
            return None
        # If its user has added arrays, they are listed too, but are encoded in other ways.
        arrays = {
            name: it
            for name, it in root.get("consolidated_metadata", {}).get("metadata", {}).items()
            if "crc32c" in str(it.get("codecs"))
            and not str(it["attributes"].get("_FillValue")).endswith("=")
        }
        return Manifest(
            attributes["stencil_job"],
            number=0,
            arrays=[*arrays],
            layout=layout_digest(arrays),
            shown=arrays["time"]["shape"][0] if "time" in arrays else 0,
            tenure=0,
            jobs={UNNAMED: Author(tenures=[0], records=attributes.get("stencil_records", 0))},
            has_first_names=True,
        )

    def admit(self, job: str, driver: Sequence[int], heir: Author | None) -> None:
        """Begins the tenure of a driver of `job`, which begins as `heir` if it is new here."""
        own = self.jobs.setdefault(job, replace(heir or Author(), driver=driver))
        if own.driver[0] != driver[0]:
            # The cluster's log may be an old one. So the job may go another way than its exports
            # did, and has only the records of the last series that this log knows.
            self.jobs[f"{job}/{own.driver[0]}"] = own
            earlier = (self.jobs.get(f"{job}/{series}") for series in driver[2:])
            own = self.jobs[job] = replace(next(filter(None, earlier), own))
        self.tenure += 1
        own.driver, own.tenures = driver[:2], [*own.tenures, self.tenure]

    def heir_of(self, export: Export) -> Author | None:
        """A job that begins from an export, if one of `jobs` wrote the records from before that."""
        for job in (f"{export.job}/{export.series}", export.job):
            if (author := self.jobs.get(job)) and author.parent is not None:
                return Author(parent=author.parent, parted=author.parted)
            if author:
                return Author(parent=job, parted=export.next_iteration)
        # The exported job may have been resumed itself, and not yet have taken the store over.
        note = export.notes.get(self.id)
        if note and note.parent in self.jobs:
            return Author(parent=note.parent, parted=note.parted)
        return None

    def counts_in(self, saved: Mapping[str, tuple[int, ...]]) -> tuple[int, ...] | None:
        """Picks the store's counts from those of a restart point."""
        if self.id in saved or not self.has_first_names:
            return saved.get(self.id)
        by_position = [
            it if key.startswith(self.maker + "/") else None for key, it in saved.items()
        ]
        return by_position[self.number] if self.number < len(saved) else None


def digest(item: Any) -> str:
    """Stands for something that JSON can hold, and that is only ever compared."""
    return hashlib.sha256(json.dumps(item, sort_keys=True).encode()).hexdigest()[:16]


def layout_digest(arrays: Mapping[str, Any]) -> str:
    """The `Manifest.layout` of arrays with this metadata."""
    growing = {name: it for name, it in arrays.items() if "time" in it["dimension_names"][:1]}
    return digest({name: [it["shape"][1:], *map(it.get, _LAYOUT)] for name, it in growing.items()})


class Note(NamedTuple):
    """What a job tells its exports about an output, as the label of the staging field."""

    path: str
    skips_set_up: bool
    """Whether the job's record lacks the writes before its resumable loop."""
    parent: str | None
    parted: int | None
    """As in `Author`, if the job had yet to take the store over."""
    is_added: bool = False
    """Whether a resume has added the output, so that the record has no checksums for it before."""


class Export(NamedTuple):
    """The export that a job was resumed from."""

    job: str
    series: int
    iteration: int
    fields: Sequence[str]
    driver_state: bytes
    is_loaded: bool
    """Whether an earlier driver of the resumed job has got beyond it."""
    has_more: bool = False
    """Whether it may hold launches from after the end of its iteration."""
    folder: str = ""
    is_just_loaded: bool = False
    """Whether the resumed job has committed no iteration of its own."""
    notes: Mapping[str, Note] = {}
    """By the ids of its outputs. Those of commit 9819ecfa and earlier have none."""
    ancestors: Mapping[str, int] = {}
    """The jobs that its own descends from, each with the iteration at which its first run was left.
    They are looked up only for `overwrite`."""

    @property
    def outputs(self) -> dict[str, str]:
        """The ids of its outputs, and the job that made each."""
        pattern = r"output \d+(?: record of ([^:]+)| of ([^:]+): record)"
        ids = (re.fullmatch(pattern, it) for it in self.fields)
        return {id[0]: id[1] or id[2] for id in ids if id}

    @property
    def next_iteration(self) -> int:
        """The first of which it holds nothing."""
        return self.iteration + self.has_more


@dataclass(frozen=True)
class Newcomer:
    """A driver that comes to write to a store."""

    job: str
    driver: Sequence[int] = (0, 0)
    """Its series, its number, and then the series before its own, the latest first. Within a
    series, a driver's successors have higher numbers."""
    overwrite: bool = False
    export: Export | None = None
    others: Collection[str] = ()
    """The ids of the job's other stores."""
    is_repeated: bool = False
    """Whether the job's record, or its export's, has this output already."""
    confirm: Callable[[], None] = lambda: None
    """Asks the cluster, and raises an error unless this driver still has its job."""
    skips_set_up: bool = False
    """Whether it is in the set-up of a resumed job, whose writes are from before the export."""
    accounts: Collection[int] = ()
    """Those of its workers, other than its own."""

    @property
    def is_in_own_record(self) -> bool:
        """Whether an earlier driver of this very job may have written to the output."""
        return self.is_repeated and (self.export is None or self.export.is_loaded)

    @property
    def early_tenure(self) -> int:
        """That of a launch within which the job's export is loaded, since the store is taken over
        only after that. No other job has it, and the count of tenures never gets so far."""
        return 1 << 48 | int(digest(self.job)[:12], 16)

    def new_manifest(self) -> Manifest:
        """That of a store which the job makes."""
        first = self.export.next_iteration if self.export and self.is_repeated else 0
        return self._unused(
            Manifest(self.job, 0, first_iteration=first, lacks_set_up=self.skips_set_up)
        )

    def recognise(
        self, found: Manifest, path: Path, has_stage: Callable[[Manifest], bool | None]
    ) -> Manifest:
        """`found`, with the number that the export knows it by, if the store itself has none.

        That is its position among the script's outputs, which `--same-script` has confirmed.
        `has_stage` says whether the store has the record that is staged under a number, if that
        can be told.
        """
        export = self.export
        if not (export and export.job == UNNAMED and found.has_first_names):
            return found
        if self.job in found.jobs and export.is_loaded:
            return found
        own = replace(found, number=len(self.others))
        if own.id not in export.fields:
            return self._unused(replace(found, has_first_names=False))
        was_mean = f"{own.prefix}: weight" in export.fields
        if was_mean != ("time_bounds" in found.arrays) or has_stage(own) is False:
            raise BadInput(
                f"{path} does not have the last record that the exported job took, so another run "
                "may have written there since, or the script's outputs are in another order; put "
                "those back as they were, or name a new folder"
            )
        return own

    def has_exported(self, found: Manifest) -> bool:
        """Whether the export was made while its job wrote to this store."""
        return self.export is not None and found.id in self.export.fields

    def is_related(self, found: Manifest) -> bool:
        """Whether this store was written by the exported job, or by one that it descends from."""
        return self.export is not None and (
            (self.export.job != UNNAMED and self.export.job in found.jobs)
            or found.maker in self.export.outputs.values()
        )

    def _unused(self, manifest: Manifest) -> Manifest:
        while manifest.id in self.others:
            manifest.number += 1
        return manifest
