"""Starts the runs of a check, and reports. The arguments are `text` or `json`, and the script's."""

import json
import os
import resource
import secrets
import shutil
import subprocess
import sys
import tempfile
import time
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np

from stencil import _native
from stencil._capture.packages.fresh import THREAD_COUNTS
from stencil._check import folder, trace
from stencil._check.trace import Event, only
from stencil._check.verdict import Difference, first_difference

_STACK_BYTES = 64 << 20
"""As much as a worker's threads have. Fortran puts whole arrays there."""
_NAMES_MAX = 8
_WAYS = {
    "serial": "in a second run",
    "isolated": "when tasks are isolated, as on a cluster",
    "repeated": "when each task runs twice, as it may after a rollback",
    "shuffled": "when the tasks of a launch run in another order",
    "lasting": "when processes last from launch to launch, as on a cluster",
    "retiled": "on other tiles",
    "restarted": "when the driver is stopped halfway and run again in the same folder",
}
_CAUSES = {
    "serial": "The script is not deterministic. It "
    "must not depend on the time, on unseeded chance, or on files that an earlier run wrote "
    "outside the working directory (rule 5).",
    "isolated": "So a result depends on something that workers do not share with the driver or "
    "with each other: what an earlier task left (rule 3), state in compiled code or a library "
    "(rule 4), or the order of a set (rule 5).",
    "repeated": "So a result depends on what the same task left when it ran before, as it does if "
    "a work array is read before it is written (rules 3 and 6).",
    "shuffled": "So a result depends on which task ran before it (rule 3).",
    "lasting": "So a result depends on what an earlier task left (rule 3), which the driver has "
    "reset only in its own copy. Key what is kept by all that it depends on, or keep it in a "
    "dictionary or a cached function, and clear that.",
    "retiled": "With automatic tiles or a mask, results must not depend on the tiling, and land "
    "must not count in a subtotal (rule 7).",
    "restarted": "So the driver does not go on from its stencil.State as it would have. Put all "
    "that the loop changes in the state, and give a name before the loop to any object that is "
    "told apart by its identity.",
}


@dataclass
class Run:
    """How one run ended."""

    name: str
    events: list[Event]
    exit_code: int
    errors: str


class Breach(Exception):
    """Ends the check. Its arguments are a run, and where that first differs, if it does."""


class Check:
    """The runs of one script, which work under the folder `temporary`."""

    def __init__(self, command: list[str], is_json: bool, temporary: Path) -> None:
        script, here = Path(command[0]).resolve(), Path.cwd()
        own = script.relative_to(here) if script.is_relative_to(here) else script
        self._command, self._is_json, self._temporary = [str(own), *command[1:]], is_json, temporary
        self._token = f"check-{secrets.token_hex(8)}"
        self._serial = Run("serial", [], 0, "")
        self._changes: dict[str, Event] = {}

    def verdict(self) -> int:
        """Makes the runs, until one shows a breach. Returns the exit code."""
        self._serial = self._run("serial", is_shown=True)
        if code := self._serial.exit_code:
            # The serial run makes no trials of terms, so it may have failed on a wrong total.
            if (
                any(it["has_mask"] for it in only(self._serial.events, "grid"))
                and "stencil.terms(" in (tried := self._run("lasting")).errors
            ):
                self._say("failed", f"With trials of its terms, it ends so:\n{tried.errors}")
            self._say("failed", "The script fails by itself, so it was not checked.")
            return code if code > 0 else 1
        if not only(self._serial.events, "outputs"):
            self._say("failed", "The script launches no kernel, so there is nothing to check.")
            return 2
        try:
            self._compare(isolated := self._run("isolated"))
            self._compare(self._run("repeated"))
            self._compare(self._run("shuffled"))
            self._compare(self._run("lasting"))
            self._retile()
            for job in self._jobs():
                self._restart(job, isolated)
        except Breach as first:
            breach = first
            try:
                self._compare(self._run("serial"))
            except Breach as unsteady:
                breach = unsteady
            self._list_changes()
            self._report(*breach.args)
            return 1
        self._list_changes()
        self._say("passed", "No breach of the kernel contract changes an output of this run.")
        return 0

    def _jobs(self) -> list[str]:
        return [*dict.fromkeys(it["job"] for it in only(self._serial.events, "outputs"))]

    def _difference(self, run: Run, job: str, *options: bool) -> Difference | None:
        wanted, got = (only(it.events, "outputs", job=job) for it in (self._serial, run))
        return first_difference(wanted, got, *options)

    def _compare(self, run: Run) -> None:
        differences = (self._difference(run, job) for job in self._jobs())
        if (difference := next(filter(None, differences), None)) or run.exit_code:
            raise Breach(run, difference)

    def _retile(self) -> None:
        grids = {job: only(self._serial.events, "grid", job=job) for job in self._jobs()}
        tiles = {job: halved for job in grids if (halved := _halved(grids[job]))}
        run = self._run("retiled", tiles=tiles) if tiles else self._serial
        for job in tiles:
            is_auto = any(grid["is_auto"] for grid in grids[job])
            if not (found := self._difference(run, job, True, not is_auto)):
                continue
            # A script may rely on the tiles that it gave, and a grid may be too small for more.
            if found.is_reduced or (is_auto and run.exit_code != 2):
                raise Breach(run, found)
            where = f"`{found.kernel}` at iteration {found.iteration}"
            self._say("note", f"Other tiles could be tried only up to {where}, which {found.what}.")
            if run.exit_code:
                return

    def _restart(self, job: str, whole: Run) -> None:
        events = only(whole.events, "outputs", "point", job=job)
        if len(points := only(events, "point")) < 2:
            return
        point, saved = points[len(points) // 2], self._temporary / f"saved-{job}"
        run = self._run("restarted", processes=2, restart=(job, point["iteration"], str(saved)))
        got = only(run.events, "outputs", "stopped", job=job)
        second = got[got.index(stopped[0]) + 1 :] if (stopped := only(got, "stopped")) else []
        # The second process repeats what comes before the loop, and then skips to the point.
        wanted = only(events[events.index(point) :], "outputs")
        difference = first_difference(wanted, second[events.index(points[0]) :])
        if difference or run.exit_code:
            raise Breach(run, difference)

    def _run(self, name: str, is_shown: bool = False, processes: int = 1, **plan: Any) -> Run:
        """Runs the script in a new copy of the working directory, always at the same path."""
        root, path, started = self._temporary / "files", self._temporary / "trace", time.monotonic()
        shutil.rmtree(root, ignore_errors=True)
        folder.forget_changes(self._temporary)
        path.write_text("")
        here, links = folder.copy(Path.cwd(), root)
        if is_shown:
            shared = ", ".join(["files outside it", *_shortened(links)])
            text = f"Each run works in a copy of this folder, and changes only copies of {shared}."
            self._say("folder", text, links=links)
        else:
            plan["outputs_max"] = 2 * len(self._serial.events)
        plan |= {"run": name, "token": self._token}
        command = [sys.executable, "-P", "-m", "stencil._check.driver", json.dumps(plan)]
        variables = {"STENCIL_JOB": "check", **os.environ, **dict.fromkeys(THREAD_COUNTS, "1")}
        # Hosts have the hash seed 0.
        variables |= {"PYTHONHASHSEED": "1", "STENCIL_REFERENCE": "1", "PWD": str(here)}
        variables["STENCIL_CHECK_FOLDER"] = str(self._temporary)
        shown: dict[str, Any] = {"stdout": sys.stderr} if self._is_json else {}
        hidden = {"stdout": subprocess.DEVNULL, "stderr": subprocess.PIPE}
        for _ in range(processes):
            ended = subprocess.run(
                command + self._command,
                cwd=here,
                env=variables | {trace.VARIABLE: str(path)},
                stdin=subprocess.DEVNULL,
                **(shown if is_shown else hidden),
            )
        errors = (ended.stderr or b"").decode(errors="replace").splitlines()[-20:]
        run = Run(
            name,
            trace.read(path),
            ended.returncode,
            "\n".join(errors) or f"status {ended.returncode}",
        )
        for change in only(run.events, "changed"):
            self._changes.setdefault(change["variable"], change)
        count, seconds = len(only(run.events, "outputs")), round(time.monotonic() - started, 1)
        text = f"The {name} run made {count} launches and uploads in {seconds} s."
        self._say("run", text, run=name, outputs=count, seconds=seconds)
        return run

    def _list_changes(self) -> None:
        for it in self._changes.values():
            text = "Tasks change {variable}, first in `{kernel}` at iteration {iteration}."
            self._say(message=text.format(**it), **it)

    def _report(self, run: Run, found: Difference | None) -> None:
        if found is None or (run.exit_code and found.what == "did not run"):
            text = f"BREACH: the script works serially, but fails {_WAYS[run.name]}:\n{run.errors}"
            self._say("breach", text, run=run.name)
            return
        subject = "an upload" if found.kernel == "upload" else f"kernel `{found.kernel}`"
        where, tile = "", None
        if found.partition is not None:
            where = f" in partition {found.partition}"
            for grid in only(self._serial.events, "grid", job=found.job)[:1]:
                with suppress(ValueError):
                    tile = tuple(map(int, np.unravel_index(found.partition, grid["tiles"])))
                    where += f", the tile {tile},"
        earlier = (it for it in self._changes.values() if it["iteration"] <= found.iteration)
        by_kernel = sorted(earlier, key=lambda it: it["kernel"] != found.kernel)
        names = [it["variable"] for it in by_kernel if run.name not in ("retiled", "restarted")]
        suspects = f" Tasks had changed {', '.join(_shortened(names))}." if names else ""
        details = {key: vars(found)[key] for key in ("kernel", "iteration", "partition", "field")}
        text = f"BREACH: {_WAYS[run.name]}, {subject}{where} at iteration {found.iteration} "
        text += f"{found.what}.{suspects}\n{_CAUSES[run.name]}"
        self._say("breach", text, run=run.name, **details, tile=tile, variables=names)

    def _say(self, event: str, message: str, **details: Any) -> None:
        line = json.dumps({"event": event, **details, "message": message})
        print(line if self._is_json else f"check: {message}", flush=True)


def _halved(grids: list[Event]) -> list[int] | None:
    """Tile counts that split each of a job's tiles, if its results must not depend on the tiling.

    The new tiles lie within the old, so both runs can report on the old. An axis that the script
    itself leaves whole stays so.
    """
    if len({tuple(grid["tiles"]) for grid in grids}) != 1:
        return None
    is_auto, old = any(grid["is_auto"] for grid in grids), grids[0]["tiles"]

    def can_halve(axis: int) -> bool:
        fits = all(it["shape"][axis] >= 2 * old[axis] * max(it["halo"], 1) for it in grids)
        return fits and (is_auto or old[axis] > 1)

    new = [count * (1 + can_halve(axis)) for axis, count in enumerate(old)]
    return new if new != old and (is_auto or any(it["has_mask"] for it in grids)) else None


def _shortened(names: list[str]) -> list[str]:
    more = len(names) - _NAMES_MAX
    return names if more <= 0 else [*names[:_NAMES_MAX], f"and {more} more"]


def main() -> int:
    with suppress(ValueError):
        soft, hard = resource.getrlimit(resource.RLIMIT_STACK)
        resource.setrlimit(
            resource.RLIMIT_STACK, (_STACK_BYTES if 0 <= soft < _STACK_BYTES else soft, hard)
        )
    with suppress(KeyboardInterrupt), tempfile.TemporaryDirectory(prefix="stencil-check-") as path:
        _native.private_folder(path)
        try:
            return Check(sys.argv[2:], sys.argv[1] == "json", Path(path).resolve()).verdict()
        finally:
            folder.forget_changes(Path(path))
    return 130


if __name__ == "__main__":
    sys.exit(main())
