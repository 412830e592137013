"""Where a job runs, and under what name. `stencil run` and `stencil submit` say so in variables."""

import itertools
import os
import re
import secrets
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

from stencil import _native
from stencil.errors import Refused

_NAMER = "STENCIL_JOB_NAMER"
"""Holds the id of the process that has used the command line's name, and that name."""
_named = itertools.count(1)
recorder: Callable[[Any], Any] | None = None
"""Makes the recorder of each job, in a run of `stencil run --check`."""


def job_name(asked: str | None) -> str:
    """The command line's name, else the script's, else one that no other job has."""
    if given := os.environ.get("STENCIL_JOB"):
        if not _claim_name(given):
            return f"{given}-{asked or secrets.token_hex(3)}"
        nth = next(_named)
        return given if nth == 1 else f"{given}-{nth}"
    script = re.sub(r"\W+", "-", Path(sys.argv[0]).stem, flags=re.ASCII).strip("-_")[:40]
    return asked or f"{script or 'python'}-{secrets.token_hex(3)}"


def _claim_name(given: str) -> bool:
    """Only one of a script's processes may count from `given`, or their jobs' names would clash."""
    process, _, name = os.environ.get(_NAMER, "").partition(":")
    if name == given:
        return process == str(os.getpid())
    # The members of a pool start together, so none of them sees what another has claimed.
    pools = sys.modules.get("multiprocessing")
    if pools and getattr(pools.current_process(), "_identity", ()) not in ((), (1,)):
        return False
    os.environ[_NAMER] = f"{os.getpid()}:{given}"
    return True


def cluster(folder: str | os.PathLike[str] | None, reference: bool) -> _native.Cluster | None:
    """Finds or starts the job's cluster. None means the reference run."""
    os.environ.setdefault("STENCIL_PYTHON", sys.executable)
    if reference or os.environ.get("STENCIL_REFERENCE"):
        return None
    if folder := folder or os.environ.get("STENCIL_CLUSTER"):
        return _native.Cluster(os.fspath(folder))
    shape = os.environ.get("STENCIL_SHAPE", ",,,").split(",")
    return _native.Cluster.temporary(sys.executable, [int(n) if n else None for n in shape])


def export(
    cluster: str | os.PathLike[str] | None, name: str, to: str
) -> subprocess.CompletedProcess[str]:
    """Runs `stencil export`, on the usual cluster if none is given."""
    where = [f"--cluster={os.fspath(cluster)}"] if cluster else []
    command = [sys.executable, "-P", "-m", "stencil", "export", *where, "--", name, to]
    return subprocess.run(command, capture_output=True, text=True, check=False)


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
    to = f"{name}.restart"
    done = export(folder, name, to)
    # A job that has no checkpoint is refused.
    if done.returncode != Refused.exit_code:
        advice = (
            f"To go on, start a cluster with `stencil up` and add --resume-from {to}\n"
            f'To look at it in xarray, call stencil.open_checkpoint("{to}")\n'
        )
        said = done.stderr if done.returncode else done.stdout + advice
        print(f"The job's own cluster ends with it. {said}", end="", file=sys.stderr)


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
