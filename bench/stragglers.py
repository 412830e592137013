"""Measures how a job fares when one machine of five keeps stopping. Prints a JSON line for each rhythm.

Usage: stragglers.py STENCIL FOLDER [STOPPED_S:RUNNING_S ...]

Tasks wait instead of spinning, so the figures are emulated, and a busy host hardly changes them.
"""

import json
import os
import signal
import subprocess
import sys
import time
from typing import Any

FAULT_S, HEALED_S = 45, 20
JOB = "bench ring --grid 10x10 --steps 1000000 --task-us 1000 --kernel wait --name j"


def measure(stencil: str, folder: str, stopped_s: float, running_s: float) -> dict[str, Any]:
    def command(words: str) -> list[str]:
        return [stencil, *words.split(), "--cluster", folder, "--json"]

    def ask(words: str) -> list[Any]:
        lines = subprocess.run(command(words), check=True, capture_output=True).stdout
        return [json.loads(line) for line in lines.splitlines()]

    ask("up --machines 5 --workers 1 --cores 2")
    try:
        processes = ask("status")[0]["processes"]
        pids = [process["pid"] for process in processes if process["machine"] == "m1"]
        quiet = subprocess.DEVNULL
        job = subprocess.Popen(command(f"{JOB} --checkpoint-every 5"), stdout=quiet, stderr=quiet)
        time.sleep(8)
        began = time.time()
        while time.time() < began + FAULT_S:
            for number, seconds in [(signal.SIGSTOP, stopped_s), (signal.SIGCONT, running_s)]:
                for pid in pids:
                    os.kill(pid, number)
                time.sleep(seconds)
        healed = time.time()
        time.sleep(HEALED_S)
        events = ask("events j")
        job.kill()
    finally:
        ask("down")

    def speed(start: float, end: float) -> float:
        commits = [event for event in events if event["event"] == "committed"]
        first, last = (
            max(event["iteration"] for event in commits if event["time_ms"] <= 1000 * at)
            for at in (start, end)
        )
        return float(last - first) / (end - start)

    def delay(words: str, since: float) -> float | None:
        times = (event["time_ms"] / 1000 for event in events if words in event.get("reason", ""))
        return next((round(at - since, 1) for at in times if at > since), None)

    return {
        "stopped_s": stopped_s,
        "running_s": running_s,
        "evicted_after_s": delay("without work", began),
        "speed_at_the_end": round(speed(healed - 12, healed) / speed(began - 5, began), 2),
        "returned_after_s": delay("joined", healed),
        "rollbacks": sum(event["event"] == "resumed" for event in events),
    }


if __name__ == "__main__":
    for rhythm in sys.argv[3:] or ["1.8:0.2", "1:1", "0.3:1.7", "0.045:0.055"]:
        stopped, running = map(float, rhythm.split(":"))
        print(json.dumps(measure(sys.argv[1], sys.argv[2], stopped, running)), flush=True)
