"""Refuses to wait for workers that only the waiting script could free."""

import json
import os
import subprocess
import sys
import threading
import time
import traceback
from collections.abc import Callable
from typing import Any

from stencil._capture.origin import is_users_file
from stencil._driver import unfinished
from stencil.errors import Refused

_PERIOD_S = 5.0


def deadlock_check(folder: str | os.PathLike[str], name: str, needed: int) -> Callable[[], None]:
    """What the driver of a job that needs so many workers is to call while it waits."""
    due_s, was_stuck = time.monotonic() + _PERIOD_S, False

    def check() -> None:
        nonlocal due_s, was_stuck
        if time.monotonic() < due_s or not _is_only_thread():
            return
        status = _status(folder)
        live = {it["name"]: it for it in status.get("jobs", ())}
        is_queued = live.get(name, {"state": "queued"})["state"] == "queued"
        due_s = time.monotonic() + _PERIOD_S if is_queued else float("inf")
        others = [it for it in unfinished.jobs() if it.name in live.keys() - {name}]
        own = [live[it.name] for it in others]
        held = sum(len(it["workers"]) + it["spares"] for it in own if it["state"] == "running")
        total = sum(it["role"] == "worker" for it in status.get("processes", ()))
        # Jobs that were given their shares wait for missing machines, as a lone one does.
        is_taken = any(it._takes_idle_workers for it in others)
        # Machines may still be joining, so once is not enough.
        is_blocked = is_queued and "hand over" not in (live.get(name, {}).get("reason") or "")
        is_stuck = is_blocked and is_taken and total - held < needed <= total
        if is_stuck and was_stuck:
            raise Refused(
                f"the job `{name}` would wait for ever, since this script's other open jobs hold "
                f"{held} of the cluster's {total} workers; share them out with workers=, or finish "
                "those jobs first"
            )
        was_stuck = is_stuck

    return check


def _is_only_thread() -> bool:
    """Another of the script's threads could finish a job."""
    others = (it for id, it in sys._current_frames().items() if id != threading.get_ident())
    frames = (frame for top in others for frame, _ in traceback.walk_stack(top))
    return not any(is_users_file(frame.f_code.co_filename) for frame in frames)


def _status(folder: str | os.PathLike[str]) -> Any:
    command = [sys.executable, "-P", "-m", "stencil", "status", "--json", f"--cluster={folder}"]
    done = subprocess.run(command, capture_output=True, text=True, check=False)
    return {} if done.returncode else json.loads(done.stdout)
