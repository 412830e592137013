"""What a job's events say of its steps and saves. Times are in seconds from its first event."""

import gzip
import itertools
import json
from collections.abc import Iterable, Sequence
from datetime import datetime
from pathlib import Path

from board.version import Json

LOG_LAG_S = 0.1
"""How far a controller's clock may be from the leader's. No shorter save is timed."""


def summarise(events: Sequence[Json], starts_ms: Sequence[float]) -> Json:
    """What happened in a job and when, and how fast it went along the way."""
    start = events[0]["time_ms"] if events else 0
    timed = [
        {"s": (it["time_ms"] - start) / 1000} | {k: v for k, v in it.items() if k != "time_ms"}
        for it in events
    ]
    commits = [it for it in timed if it["event"] == "committed"]
    marks = commits[:: max(1, len(commits) // 10)]
    all_saves = saves(timed, [(it - start) / 1000 for it in starts_ms])
    return {
        "start_ms": start,
        "last_s": timed[-1]["s"] if timed else 0,
        "steps_done": commits[-1]["iteration"] if commits else 0,
        "events": [it for it in timed if it["event"] != "committed"],
        "saves": all_saves,
        "rollbacks": rollbacks(timed),
        "step_ms": step_ms(timed, all_saves),
        "step_ms_by_tenth": [
            round((b["s"] - a["s"]) * 1000 / max(1, b["iteration"] - a["iteration"]), 1)
            for a, b in itertools.pairwise(marks)
        ],
        "steps_by_second": steps_by_second(commits),
    }


def steps_by_second(commits: Sequence[Json]) -> list[int]:
    """How many steps were committed in each second."""
    steps, before = [0] * (int(commits[-1]["s"]) + 1 if commits else 0), 0
    for commit in commits:
        steps[int(commit["s"])] += commit["iteration"] - before
        before = commit["iteration"]
    return steps


def save_starts_ms(log: Iterable[str]) -> list[float]:
    """When each save began. No event says so, but every controller's log does."""
    lines = (json.loads(it) for it in log if "a checkpoint is due" in it and it.endswith("\n"))
    return sorted(datetime.fromisoformat(it["timestamp"]).timestamp() * 1000 for it in lines)


def saves(events: Sequence[Json], starts_s: Sequence[float]) -> list[Json]:
    """Each save that was acknowledged. `paused_s` is its longest stretch with no new step."""
    found: list[Json] = []
    commits = [it["s"] for it in events if it["event"] == "committed"]
    previous = 0.0
    for event in (it for it in events if it["event"] == "checkpoint_saved"):
        # The next save can begin in the very moment that this one ends.
        starts = [it for it in starts_s if previous - LOG_LAG_S < it < event["s"] - LOG_LAG_S]
        ended = previous = event["s"]
        if starts:
            times = [starts[-1], *(it for it in commits if starts[-1] < it < ended), ended]
            paused = max(b - a for a, b in itertools.pairwise(times))
            save = {"began_s": starts[-1], "ended_s": ended, "took_s": ended - starts[-1]}
            found.append(save | {"paused_s": paused, "bytes": event.get("bytes", 0)})
    return found


def rollbacks(events: Sequence[Json]) -> list[Json]:
    """For each, the last commit before it, the next new one, and the steps that it undid."""
    found: list[Json] = []
    last: Json = {"s": 0, "iteration": 0}
    for event in events:
        if event["event"] == "resumed":
            undone = max(0, last["iteration"] - event["iteration"])
            found.append({"s": event["s"], "stopped_s": last["s"], "steps_undone": undone})
            last = last | {"iteration": event["iteration"]}
        elif event["event"] == "committed":
            last = event
            for rollback in found:
                rollback.setdefault("going_s", event["s"])
    return found


def step_ms(events: Sequence[Json], all_saves: Sequence[Json]) -> Json | None:
    """The typical step and the slowest 1%, outside saves and rollbacks.

    Steps that commit together share their time equally.
    """
    times: list[float] = []
    marks = (it for it in events if it["event"] in ("committed", "resumed"))
    for a, b in itertools.pairwise(marks):
        is_saving = any(a["s"] < it["ended_s"] and it["began_s"] < b["s"] for it in all_saves)
        steps = b["iteration"] - a["iteration"]
        if a["event"] == b["event"] == "committed" and steps > 0 and not is_saving:
            times += [(b["s"] - a["s"]) * 1000 / steps] * steps
    return {"typical": rank(times, 50), "slowest": rank(times, 99)} if times else None


def rank(values: Sequence[float], percent: int) -> float:
    """The least of the values that this share of them does not exceed."""
    return sorted(values)[max(0, -(-len(values) * percent // 100) - 1)]


def from_logs(folder: Path, job: str) -> Json:
    """The summary of a job that lost a controller, by the log of one that saw every save begin."""

    def starts_ms(log: Path) -> list[float]:
        with gzip.open(log, "rt") as lines:
            return save_starts_ms(lines)

    starts = max(map(starts_ms, folder.rglob(f"{job}-*-controller.log.gz")), key=len, default=[])
    found = (json.loads(it.read_text()) for it in folder.rglob(f"{job}.events"))
    return next((summarise(events, starts) for events in found), {})
