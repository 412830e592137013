"""What a script's jobs are called, and which of them takes the given name and its export."""

import errno
import hashlib
import itertools
import json
import os
import re
import secrets
import socket
import subprocess
import sys
import threading
from contextlib import suppress
from pathlib import Path
from typing import Any, NamedTuple

from stencil import _native
from stencil.errors import Refused

_NAMER = "STENCIL_JOB_NAMER"
"""Holds the id of the process that has used the command line's name, and that name."""
_FAMILY = "STENCIL_JOB_FAMILY"
"""Holds a word that the processes of one run of a script share, and the name that it was given."""
_UNFINISHED = "STENCIL_UNFINISHED"
"""Tells a batch job which the script submits that the script's job had yet to finish."""
_UNORDERED = 0
"""The number of a job that has no place among its script's, since several processes open those."""
_named, _counting = 0, threading.Lock()
_reserved: dict[str, socket.socket] = {}
_managers: set[tuple[int, ...]] = set()
"""The identities of the children that `multiprocessing` has started as managers."""
_claimants: set[str] = set()
"""A later job that asks for one of these names may be the one whose export the first has taken."""
_lineage = secrets.token_hex(16)
"""What only this process and its forks know. `stencil run` draws it before the script."""


class Naming(NamedTuple):
    """What a job is called, and its place among its script's jobs, which its exports record."""

    name: str
    number: int | None
    asked: str | None
    is_named_as_first: bool = False


def count_jobs(more: int = 0) -> int:
    """How many jobs the script has named, with `more` that it names now or has skipped."""
    global _named
    with _counting:
        _named += more
        return _named


def name_job(asked: str | None, is_reference: bool) -> Naming:
    """The command line's name, else the script's, else one that no other job has."""
    nth = count_jobs(1)
    # The order of a notebook's jobs says nothing about any script.
    number = nth if hasattr(sys.modules["__main__"], "__file__") else None
    if _is_in_pool():
        number = _UNORDERED
    _note_unfinished()
    if given := os.environ.get("STENCIL_JOB"):
        if not _claim_name(given):
            return Naming(f"{given}-{asked or secrets.token_hex(3)}", _UNORDERED, asked)
        if asked in _claimants and not is_reference:
            raise Refused(
                f"the export for `{given}` went to the script's first job, but may be of job "
                f"number {nth}, so the first job's results are not to be trusted. Run the same "
                f"command with `--job-number {nth}` before any `--`, or with the number of the job "
                "that was meant"
            )
        chosen = os.environ.get("STENCIL_JOB_NUMBER")
        name = given if str(nth) == (chosen or "1") else f"{given}-{nth}"
        return Naming(name, number, asked, nth == 1 and not chosen)
    script = re.sub(r"\W+", "-", Path(sys.argv[0]).stem, flags=re.ASCII).strip("-_")[:40]
    return Naming(asked or f"{script or 'python'}-{secrets.token_hex(3)}", number, asked)


def note_opened(naming: Naming, job: _native.Job) -> None:
    """An export may not say which job it is of, or the script may have gained jobs since."""
    if not (place := job.exported_place()):
        return
    name, number, asked, is_legacy = place
    if is_legacy and not all(map(os.environ.get, ("STENCIL_SAME_SCRIPT", "STENCIL_JOB_NUMBER"))):
        job.leave(None)
        raise Refused(
            f"the export for `{naming.name}` is from a version of Stencil that recorded too little "
            "to check a script against it. See that this script has the exported one's mask, "
            "coordinates and outputs, with the outputs in the same order. Then run the same "
            "command with `--same-script --job-number N` before any `--`, where N says which of "
            "the script's jobs was exported, and 1 is the first. To edit those, export the resumed "
            "job again, or begin a new job from the data that `stencil.open_checkpoint` gives"
        )
    if naming.is_named_as_first and naming.asked != (name if number is None else asked):
        _claimants.update({name, asked or name} - {naming.asked})


def note_finished(name: str) -> None:
    """A submission has one job, so its name is no use to a process that the script starts later."""
    os.environ.pop(_UNFINISHED, None)
    if name == os.environ.get("STENCIL_JOB") and (mark := _finished_mark(name)):
        with suppress(OSError):
            mark.touch()


def has_finished(name: str) -> bool:
    """Whether a process of this run of a submitted script has come to the end of its job."""
    return bool((mark := _finished_mark(name)) and mark.exists())


def is_export_unused() -> bool:
    """Whether no process of the script has opened the job that `--resume-from` made for it."""
    if _NAMER in os.environ or not (name := os.environ.get("STENCIL_RESUMED")):
        return False
    command = [sys.executable, "-P", "-m", "stencil", "jobs", "--json"]
    listed = subprocess.run(command, capture_output=True, text=True, check=False).stdout
    jobs = map(json.loads, listed.splitlines())
    return any((job["name"], job["state"]) == (name, "queued") for job in jobs)


def _note_unfinished() -> None:
    if "STENCIL_HALT" in os.environ:
        os.environ[_UNFINISHED] = "1"


def _claim_name(given: str) -> bool:
    """Only one of a script's processes may count from `given`, or their jobs' names would clash."""
    process, _, name = os.environ.get(_NAMER, "").partition(":")
    if name == given:
        return process == str(os.getpid())
    # The members of a pool start together, so none of them sees what another has claimed.
    if _is_later_child() or has_finished(given):
        return False
    # Nor does a parent see what a child has claimed, or a child what it or a sibling claims later.
    if _reserve(_word_for(given)):
        os.environ[_NAMER] = f"{os.getpid()}:{given}"
        return True
    if os.environ.get("STENCIL_RESUMED") == given or os.environ.get("STENCIL_RERUN") == "1":
        raise Refused(
            f"several of the script's processes open jobs, and `{given}` has gone to whichever "
            "came first, so its results are not to be trusted. Give each process its own "
            "STENCIL_JOB or --name, or carry on with that job in a script that opens only it"
        )
    return False


def _family(given: str) -> str:
    word, _, name = os.environ.get(_FAMILY, "").partition(":")
    return word if name == given else ""


def _word_for(given: str) -> str:
    """The same in all the processes of one run of a script. That may have set the name itself."""
    family = _family(given) or bytes(_process_attribute("authkey") or b"").hex() or _lineage
    return hashlib.sha256(os.fsencode(family + given)).hexdigest()


def _finished_mark(given: str) -> Path | None:
    """A submitted script's cluster folder is its job's own."""
    is_submitted = "STENCIL_SUBMISSION" in os.environ and "STENCIL_CLUSTER" in os.environ
    name = f"finished-{_word_for(given)}"
    return Path(os.environ["STENCIL_CLUSTER"], name) if is_submitted else None


def _reserve(word: str) -> bool:
    """Holds `word` on this host until this process ends, unless another process holds it."""
    if word not in _reserved:
        try:
            with socket.socket(socket.AF_UNIX) as holder:
                holder.bind(f"\0stencil-{word}")
                _reserved[word] = holder.dup()
        except OSError as error:
            return error.errno != errno.EADDRINUSE
    return True


def _process_attribute(name: str) -> Any:
    pools = sys.modules.get("multiprocessing")
    return getattr(pools.current_process(), name, None) if pools else None


def _is_later_child() -> bool:
    first = next((it,) for it in itertools.count(1) if (it,) not in _managers)
    return _process_attribute("_identity") not in (None, (), first)


def _is_in_pool() -> bool:
    """Even a pool's first process is given its tasks by chance."""
    module = getattr(_process_attribute("_target"), "__module__", None)
    return _is_later_child() or module in ("multiprocessing.pool", "concurrent.futures.process")


def _note_managers() -> None:
    children = getattr(sys.modules.get("multiprocessing.process"), "_children", ())
    _managers.update(it._identity for it in [*children] if re.search(r"Manager-\d+$", it.name))


def _drop_reservations() -> None:
    """A child that outlives a killed driver must not keep the name from the next."""
    while _reserved:
        _reserved.popitem()[1].close()


os.register_at_fork(before=_note_managers, after_in_child=_drop_reservations)
if (_given := os.environ.get("STENCIL_JOB")) and not _family(_given):
    os.environ[_FAMILY] = f"{_lineage}:{_given}"
_note_unfinished()
