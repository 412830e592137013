"""Builds the MPI model, and says what a run of it has printed and left in its folder."""

import hashlib
import re
import subprocess
import tempfile
from pathlib import Path

from lab import HERE, sh

OPEN_MPI = (
    "mpirun --allow-run-as-root --oversubscribe --bind-to none "
    "--mca mpi_yield_when_idle 1 --mca pml ob1 --mca btl self,vader"
)
STEP_US = 60_000


def build(folder: Path, stencil: str) -> None:
    sh(stencil, "mpicc", "-O2", HERE / "ranks.c", "-o", folder / "ranks")
    sh("mpicc", "-O2", HERE / "ranks.c", "-o", folder / "ranks-open-mpi")


def printed(text: str) -> dict[str, list[str]]:
    """Each rank's whole lines."""
    lines: dict[str, list[str]] = {}
    for rank, line in re.findall(r"(?m)^rank (\d+) (.*)\n", text):
        lines.setdefault(rank, []).append(line)
    return lines


def files_in(folder: Path) -> dict[str, str]:
    """The mode and contents of everything in a folder, hidden files too."""

    def described(path: Path) -> str:
        digest = hashlib.sha1(path.read_bytes()).hexdigest() if path.is_file() else ""
        return f"{path.stat().st_mode:o} {digest}"

    return {str(path.relative_to(folder)): described(path) for path in folder.rglob("*")}


def _run(*words: object) -> dict:
    with tempfile.TemporaryDirectory() as folder:
        done = subprocess.run(
            [*map(str, words)],
            cwd=folder,
            check=True,
            text=True,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
        )
        return {"printed": printed(done.stdout), "files": files_in(Path(folder))}


def expected(spec: dict) -> dict:
    """What Open MPI gives. Only the file `order`, which MPI leaves open, comes from Stencil's
    reference run."""
    words = [spec["steps"], spec["salt"], 0]
    right = _run(*OPEN_MPI.split(), "-n", spec["ranks"], spec["program"] + "-open-mpi", *words)
    reference = _run(
        spec["stencil"], "mpirun", "--reference", "-n", spec["ranks"], spec["program"], *words
    )
    right["files"]["order"] = reference["files"]["order"]
    return right | {"reference": reference, "answers": {}, "records": [], "states": {}}
