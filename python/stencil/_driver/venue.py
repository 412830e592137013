"""Where a job runs. `stencil run` and `stencil submit` say so in variables."""

import json
import os
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

from stencil import _native
from stencil.errors import BadInput, Error, OutcomeUnknown, Refused

recorder: Callable[[Any], Any] | None = None
"""Makes the recorder of each job, in a run of `stencil run --check`."""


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
    return reports(cluster, "export", name, to)[0]


def saved_iteration(cluster: str | os.PathLike[str] | None, name: str) -> int | None:
    """That of the checkpoint of the newest job of this name, if it has one."""
    jobs = reversed(reports(cluster, "status")[0]["jobs"])
    return next((it["checkpoint"] for it in jobs if it["name"] == name), None)


def reports(
    cluster: str | os.PathLike[str] | None, verb: str, *words: str, **options: object
) -> list[dict[str, Any]]:
    """Runs a `stencil` command, and returns what it prints. An option is left out if it is None."""
    options["cluster"] = os.fspath(cluster) if cluster else None
    given = [f"--{name}={it}" for name, it in options.items() if it is not None]
    command = [sys.executable, "-P", "-m", "stencil", verb, "--json", *given, "--", *words]
    done = subprocess.run(command, capture_output=True, text=True, check=False)
    if done.returncode:
        kinds = {kind.exit_code: kind for kind in (BadInput, Refused, OutcomeUnknown)}
        raise kinds.get(done.returncode, Error)(done.stderr.strip().removeprefix("error: "))
    return [json.loads(line) for line in done.stdout.splitlines()]


def export_if_temporary(cluster: _native.Cluster, name: str) -> None:
    """Exports a failed job's checkpoint, if it has one that would vanish with its cluster."""
    if (folder := cluster.temporary_folder()) is not None:
        rescue(folder, name)


def keep_interrupted(cluster: _native.Cluster, name: str) -> None:
    """The same for a job that Ctrl-C has cancelled. If the cluster lasts, it says how to go on."""
    if cluster.temporary_folder() is not None:
        return export_if_temporary(cluster, name)
    print(
        f"Any checkpoint that it had saved is kept: to go on, run `stencil retry {name}` and then "
        f"the script. `stencil cancel {name}` frees it.",
        file=sys.stderr,
    )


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
    return os.path.abspath(path if os.path.isabs(path) else os.path.join(working_directory(), path))


def resolve_output(path: str | os.PathLike[str]) -> str:
    """The same for an output, which a run of `--check` keeps to itself."""
    full = resolve(path)
    return str((recorder and _native.Files.private_place(os.path.realpath(full))) or full)


def working_directory() -> str:
    """The working directory for every machine. A submitted script's is where it was submitted."""
    here = os.getcwd()
    if submitted_from := os.environ.get("STENCIL_SUBMITTED_FROM"):
        home = os.environ.get("STENCIL_SCRIPT_HOME", here)
        # The node keeps it in `drivers/JOB/work`, so only `..` can have led elsewhere in `drivers`.
        private = Path(home, "../..").resolve() if "STENCIL_OWN_FOLDER" in os.environ else home
        if Path(here).is_relative_to(private):
            return os.path.normpath(os.path.join(submitted_from, os.path.relpath(here, home)))
    return here
