"""What the first machine does in a run: it drives the job, and records what happened."""

import contextlib
import json
import statistics
import subprocess
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Literal, TypeVar

from board import timeline
from board.schedule import Layout, Run
from board.version import Json

T = TypeVar("T")


@dataclass(frozen=True)
class Settings:
    """What is the same in all runs."""

    where: Literal["separate", "one host", "stand-ins"]
    scale: float
    """It multiplies the state."""
    time_scale: float
    """It multiplies the cap."""
    cores: int | None
    timeout_s: float
    start_timeout_s: float
    data: Path | None
    logs: Path | None


def retry(attempt: Callable[[], T | None], seconds: float, complaint: str) -> T:
    """Returns the first true result of `attempt`."""
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError, subprocess.SubprocessError):
            if result := attempt():
                return result
        time.sleep(0.2)
    raise TimeoutError(complaint)


def describe(run: Run, layout: Layout, settings: Settings) -> Json:
    """The start of a run's line in the results."""
    row, version = run.row, run.version
    workload = [*row.workload(layout.workers, run.seed, settings.scale), "--steps", run.steps]
    options = [*row.options, *version.options, "--warmup", round(run.steps * row.warmup_share)]
    if row.cap_s:
        options += ["--work-lost-max", row.cap_s * settings.time_scale]
    if row.until_saves:
        options += ["--until-saves", row.until_saves]
    elif settings.where == "stand-ins" and workload[0] in ("ocean", "ring"):
        options += ["--kernel", "wait"]
    result: Json = {"row": run.row_name, "version": version.label, "seed": run.seed}
    result["job"] = run.job
    result |= {"workers": layout.workers, "controllers": layout.controllers}
    result |= {"where": settings.where, "workload": [*map(str, workload)], "options": options}
    result |= {"build": version.path.name, "variables": version.variables}
    return result | {"began": time.strftime("%FT%T")}


def failure(run: Run, layout: Layout, settings: Settings, error: Exception) -> Json:
    return describe(run, layout, settings) | {"error": str(error)}


def goodput(report: Json, cores_given: int) -> float:
    """Counts every core that the job was given, whether it used it, left it out or lost it."""
    return float(report["tasks"] * report["task_us"] / 1e6 / (cores_given * report["wall_s"]))


def run_job(run: Run, layout: Layout, settings: Settings, cluster: Path, log: Path) -> Json:
    """Returns the run's line of the results. A job that fails or is too slow gives an `error`.

    `log` is that of the controller on this machine.
    """
    version, place = run.version, ["--cluster", cluster]

    def cores_by_machine() -> dict[str, int]:
        [status] = version.ask("status", *place)
        workers = (it for it in status["processes"] if it["role"] == "worker")
        return {it["machine"]: it["cores"] for it in workers if it.get("connected", True)}

    def all_cores() -> int | None:
        cores = cores_by_machine()
        return sum(cores.values()) if len(cores) == layout.workers else None

    cores = retry(all_cores, settings.start_timeout_s, "the workers did not all start")
    result: Json = describe(run, layout, settings) | {"cores": cores}
    words = [*result["workload"], *result["options"], *place]
    words += ["--use-workers", layout.workers, "--name", run.job]
    try:
        report = result["report"] = version.run_job(words, settings.timeout_s)
        if run.row.until_saves:
            result["workload"][-1] = str(report["steps"])
        if "goodput" in report:
            report["goodput"] = goodput(report, cores)
    except subprocess.TimeoutExpired:
        result["error"] = f"it was stopped after {settings.timeout_s:g} s"
    except subprocess.SubprocessError as error:
        result["error"] = str(error)
    try:
        events = version.ask("events", run.job, *place)
        if settings.logs and run.row.until_saves:
            (settings.logs / f"{run.job}.events").write_text(json.dumps(events))
        with log.open() as lines:
            result |= timeline.summarise(events, timeline.save_starts_ms(lines))
        if "report" in result and result["saves"]:
            result["report"]["save_s"] = statistics.median(it["took_s"] for it in result["saves"])
        if cut := layout.cut(run):
            due_ms = cut.time_ms(events)
            is_gone = due_ms is not None and cut.machine not in cores_by_machine()
            at_s = (due_ms - result["start_ms"]) / 1000 if due_ms and is_gone else None
            result["cut"] = {"machine": cut.machine, "share": cut.share, "s": at_s}
    except subprocess.SubprocessError as error:
        result.setdefault("error", f"its events could not be read: {error}")
    if run.row.cap_s:
        # The oldest versions have no such command.
        with contextlib.suppress(subprocess.SubprocessError):
            result["why"] = version.text(version.command("why", run.job, *place))
            [result["account"]] = version.ask("why", run.job, *place)
    return result
