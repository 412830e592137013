"""Where a job runs, and under what name. `stencil run` and `stencil submit` say so in variables."""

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
from collections.abc import Callable
from pathlib import Path
from typing import Any, NamedTuple

from stencil import _native
from stencil._driver import LINEAGE
from stencil.errors import BadInput, Error, Refused

_NAMER = "STENCIL_JOB_NAMER"
"""Holds the id of the process that has used the command line's name, and that name."""
_UNORDERED = 0
"""The number of a job that has no place among its script's, since several processes open those."""
_named = itertools.count(1)
_reserved: dict[str, socket.socket] = {}
_asked_names: list[str | None] = []
recorder: Callable[[Any], Any] | None = None
"""Makes the recorder of each job, in a run of `stencil run --check`."""


class Naming(NamedTuple):
    """What a job is called, and its place among its script's jobs, which its exports record."""

    name: str
    number: int | None
    is_named_as_first: bool


def name_job(asked: str | None) -> Naming:
    """The command line's name, else the script's, else one that no other job has."""
    nth = next(_named)
    # The order of a notebook's jobs says nothing about any script.
    number = nth if hasattr(sys.modules["__main__"], "__file__") else None
    if _is_in_pool():
        number = _UNORDERED
    if given := os.environ.get("STENCIL_JOB"):
        if not _claim_name(given):
            return Naming(f"{given}-{asked or secrets.token_hex(3)}", _UNORDERED, False)
        chosen = os.environ.get("STENCIL_JOB_NUMBER")
        if not chosen and os.environ.get("STENCIL_RESUMED") == given:
            _check_owner_of_export(given, asked, nth)
        name = given if str(nth) == (chosen or "1") else f"{given}-{nth}"
        return Naming(name, number, nth == 1 and not chosen)
    script = re.sub(r"\W+", "-", Path(sys.argv[0]).stem, flags=re.ASCII).strip("-_")[:40]
    return Naming(asked or f"{script or 'python'}-{secrets.token_hex(3)}", number, False)


def _check_owner_of_export(given: str, asked: str | None, nth: int) -> None:
    """An export may not say which job it is of, or the script may have gained jobs since."""
    _asked_names.append(asked)
    if asked == given != _asked_names[0]:
        raise Refused(
            f"the export for `{given}` went to the script's first job, but job number {nth} has "
            f"that name, so the first job's results are not to be trusted. Run the same command "
            f"with `--job-number {nth}` before any `--`, or `--job-number 1` if the first was meant"
        )


def _claim_name(given: str) -> bool:
    """Only one of a script's processes may count from `given`, or their jobs' names would clash."""
    process, _, name = os.environ.get(_NAMER, "").partition(":")
    if name == given:
        return process == str(os.getpid())
    # The members of a pool start together, so none of them sees what another has claimed.
    if _is_later_child():
        return False
    # Nor does a parent see what its first child has claimed, or that child what it claims later.
    family = bytes(_process_attribute("authkey") or LINEAGE)
    if not _reserve(hashlib.sha256(family + os.fsencode(given)).hexdigest()):
        return False
    os.environ[_NAMER] = f"{os.getpid()}:{given}"
    return True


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
    return _process_attribute("_identity") not in (None, (), (1,))


def _is_in_pool() -> bool:
    """Even a pool's first process is given its tasks by chance."""
    module = getattr(_process_attribute("_target"), "__module__", None)
    return _is_later_child() or module in ("multiprocessing.pool", "concurrent.futures.process")


def cluster(folder: str | os.PathLike[str] | None, reference: bool) -> _native.Cluster | None:
    """Finds or starts the job's cluster. None means the reference run."""
    os.environ.setdefault("STENCIL_PYTHON", sys.executable)
    if reference or os.environ.get("STENCIL_REFERENCE"):
        return None
    if folder := folder or os.environ.get("STENCIL_CLUSTER"):
        return _native.Cluster(os.fspath(folder))
    shape = os.environ.get("STENCIL_SHAPE", ",,,").split(",")
    return _native.Cluster.temporary(sys.executable, [int(n) if n else None for n in shape])


def export(cluster: str | os.PathLike[str] | None, name: str, to: str) -> dict[str, Any]:
    """Runs `stencil export`, on the usual cluster if none is given, and returns its report."""
    where = [f"--cluster={os.fspath(cluster)}"] if cluster else []
    command = [sys.executable, "-P", "-m", "stencil", "export", "--json", *where, "--", name, to]
    done = subprocess.run(command, capture_output=True, text=True, check=False)
    if done.returncode:
        kinds = {kind.exit_code: kind for kind in (BadInput, Refused)}
        raise kinds.get(done.returncode, Error)(done.stderr.strip().removeprefix("error: "))
    report: dict[str, Any] = json.loads(done.stdout)
    return report


def export_if_temporary(cluster: _native.Cluster, name: str) -> None:
    """Exports a failed job's checkpoint, if it has one that would vanish with its cluster."""
    if (folder := cluster.temporary_folder()) is not None:
        rescue(folder, name)


def rescue_command(cluster: _native.Cluster, name: str) -> list[str]:
    """A command that does the same, or else no words."""
    if (folder := cluster.temporary_folder()) is None:
        return []
    code = f"import sys, {__name__} as venue; venue.rescue(*sys.argv[1:])"
    return [sys.executable, "-P", "-c", code, os.fspath(folder), name]


def rescue(folder: str | os.PathLike[str], name: str) -> None:
    """Exports a failed job from the temporary cluster in `folder`, and says how to go on."""
    try:
        report = export(folder, name, f"{name}.restart")
    except Refused:
        return  # It has no checkpoint.
    except Error as error:
        said = f"error: {error}"
    else:
        # Other runs may have left their exports beside it.
        own = os.path.relpath(report["folder"])
        more = ", with a part of the next," if report["inside_iteration"] else ""
        said = (
            f"Exported {name} at iteration {report['iteration']}{more} to {report['folder']}.\n"
            f"To go on, start a cluster with `stencil up` and add --resume-from {own}\n"
            f'To look at it in xarray, call stencil.open_checkpoint("{own}")'
        )
    print(f"The job's own cluster ends with it. {said}", file=sys.stderr)


def resolve(path: str | os.PathLike[str]) -> str:
    """`path` for every machine. A submitted script's paths start where it was submitted."""
    return os.path.abspath(os.path.join(os.environ.get("STENCIL_SUBMITTED_FROM", ""), path))


def working_directory() -> str:
    """The working directory for every machine. A submitted script's is where it was submitted."""
    here = os.getcwd()
    if submitted_from := os.environ.get("STENCIL_SUBMITTED_FROM"):
        home = os.environ.get("STENCIL_SCRIPT_HOME", here)
        if Path(here).is_relative_to(home):
            return os.path.normpath(os.path.join(submitted_from, os.path.relpath(here, home)))
    return here
