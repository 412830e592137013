#!/usr/bin/env python3
"""Runs the ocean on one host, with one disk for everything, and says where the time went.

    quiet_host.py target/release/stencil --grid 10x7 --state-mib 119 --steps 3300

Further options go to `stencil bench ocean`. A probe times small syncs beside the cluster's folders,
as the controllers' log makes them. See journal/one-quiet-host.md.
"""

import argparse
import json
import os
import subprocess
import tempfile
import threading
import time
from pathlib import Path


def time_syncs(path: Path, stop: threading.Event, times: list[float]) -> None:
    with path.open("wb", buffering=0) as file:
        while not stop.wait(0.1):
            began = time.monotonic()
            file.write(bytes(512))
            os.fdatasync(file.fileno())
            times.append(time.monotonic() - began)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("stencil")
    parser.add_argument("--machines", default="4")
    parser.add_argument("--cores", default="5")
    args, options = parser.parse_known_args()
    with tempfile.TemporaryDirectory() as folder:

        def stencil(*words: str) -> list[dict]:
            line = [args.stencil, *words, "--cluster", f"{folder}/cluster", "--json"]
            out = subprocess.run(line, check=True, stdout=subprocess.PIPE, text=True).stdout
            return [json.loads(each) for each in out.splitlines()]

        stencil("up", "--machines", args.machines, "--cores", args.cores)
        stop, syncs = threading.Event(), list[float]()
        probe = threading.Thread(target=time_syncs, args=(Path(folder, "probe"), stop, syncs))
        probe.start()
        try:
            report = stencil("bench", "ocean", "--name", "quiet", *options)[-1]
            events = stencil("events", "quiet")
        finally:
            stop.set()
            probe.join()
            stencil("down")
    began_ms = events[0]["time_ms"]
    for event in events:
        if event["event"] != "committed":
            rest = {key: event[key] for key in ("partitions", "took_ms", "policy") if key in event}
            print(f"{(event['time_ms'] - began_ms) / 1000:.1f} s: {event['event']} {rest}"[:150])
    slow = [each for each in syncs if each > 0.1]
    print(f"{len(slow)} syncs took over 0.1 s: {sum(slow):.1f} s in all, at most {max(syncs):.2f}")
    print({key: round(share, 3) for key, share in report["lost_time"].items()})
    print(f"step {report['iteration_p50_ms']:.2f} ms, {report['wall_s']:.1f} s in all")
    print(f"digest {report['digest'][:16]}, goodput {report['goodput']:.3f}")


if __name__ == "__main__":
    main()
