"""Measures how a job fares when one machine of five straggles. Prints a JSON line for each fault.

Usage: stragglers.py STENCIL FOLDER FAULT...

A fault is STOPPED_S:RUNNING_S, for a machine that keeps stopping, or else down, slow or reset, for
the links to its worker. Those need nftables and a network namespace of their own, with the
loopback up: unshare -rn sh -c 'ip link set lo up; stragglers.py ...'

Tasks wait instead of spinning, so the figures are emulated, and a busy host hardly changes them.
"""

import json
import os
import signal
import subprocess
import sys
import time
from typing import Any

STUTTER_S, HEALED_S = 45, 20
# For how long each lasts, and what becomes of packets.
LINK_FAULTS = {
    "down": (30, ["drop"]),
    "slow": (45, ["limit rate over 50 kbytes/second drop", "numgen random mod 5 == 0 drop"]),
    "reset": (1, ["reject with tcp reset"]),
}
JOB = "bench ring --grid 10x10 --steps 1000000 --task-us 1000 --kernel wait --name j"


def link_ports(workers: list[dict[str, Any]], victim: dict[str, Any]) -> set[str]:
    """The port that a worker listens on, and its ends of the connections that it dialled."""
    table = subprocess.run(["ss", "-Htnp"], check=True, capture_output=True, text=True).stdout
    rows = [row.split() for row in table.splitlines() if f"pid={victim['pid']}," in row]
    ends = [row[3] for row in rows if any(row[4] == worker["address"] for worker in workers)]
    return {address.split(":")[1] for address in [victim["address"], *ends]}


def inject(fault: str, everyone: list[dict[str, Any]]) -> None:
    """Harms one machine, and returns once it is healed."""
    processes = [process for process in everyone if process["machine"] == "m1"]
    if fault in LINK_FAULTS:
        duration_s, fates = LINK_FAULTS[fault]
        workers = [process for process in everyone if process["role"] == "worker"]
        ports = ", ".join(link_ports(workers, next(it for it in workers if it in processes)))
        rules = "".join(f"tcp dport {{ {ports} }} {fate}; " for fate in fates)
        chain = f"chain lose {{ type filter hook input priority 0; {rules}}}"
        subprocess.run(["nft", f"table inet stragglers {{ {chain}; }}"], check=True)
        time.sleep(duration_s)
        subprocess.run(["nft", "delete table inet stragglers"], check=True)
        return
    until = time.time() + STUTTER_S
    while time.time() < until:
        for number, seconds in zip([signal.SIGSTOP, signal.SIGCONT], fault.split(":"), strict=True):
            for process in processes:
                os.kill(process["pid"], number)
            time.sleep(float(seconds))


def measure(stencil: str, folder: str, fault: str) -> dict[str, Any]:
    def command(words: str) -> list[str]:
        return [stencil, *words.split(), "--cluster", folder, "--json"]

    def ask(words: str) -> list[Any]:
        lines = subprocess.run(command(words), check=True, capture_output=True).stdout
        return [json.loads(line) for line in lines.splitlines()]

    ask("up --machines 5 --workers 1 --cores 2")
    try:
        processes = ask("status")[0]["processes"]
        quiet = subprocess.DEVNULL
        job = subprocess.Popen(command(f"{JOB} --checkpoint-every 5"), stdout=quiet, stderr=quiet)
        time.sleep(8)
        began = time.time()
        inject(fault, processes)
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
        "fault": fault,
        "evicted_after_s": delay("without work", began) or delay("quarantined", began),
        "speed_at_the_end": round(
            speed(max(healed - 12, began), healed) / speed(began - 5, began), 2
        ),
        "returned_after_s": delay("joined", healed),
        "rollbacks": sum(event["event"] == "resumed" for event in events),
    }


if __name__ == "__main__":
    for each in sys.argv[3:]:
        print(json.dumps(measure(sys.argv[1], sys.argv[2], each)), flush=True)
