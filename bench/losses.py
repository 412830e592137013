#!/usr/bin/env python3
"""The pace that the main job keeps on equal stand-in machines, while one is lost every so often.

A lost machine falls silent, and its disk is gone. An empty one joins five seconds later.
The state and the links' rate are both multiplied by `--scale`, so a save takes its real time.
The first failure comes after the first save. Each later one follows after `--every-s`, give or
take a fifth. The pace is that from the third failure on, over that before the first save began.
`--events` names a file for the job's events. It needs root.
"""

import contextlib
import json
import random
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

from board import processes
from board.job import Settings, retry
from board.rows import CAP_S, ocean
from board.schedule import PORTS_A_MACHINE, Layout, Run
from board.standins import StandIns, addresses, trace
from board.version import Json, Version
from harness import arguments, commits, emit, runs

REPLACEMENT_S = 5
args = arguments(
    __doc__,
    workers=8,
    spares=1,
    link_mb_s=550.0,
    scale=0.03,
    every_s=25.0,
    failures=12,
    tiles="fixed",
    events="",
    parent=tempfile.gettempdir(),
    runs=1,
)
version = Version.parse(f"it={args.stencil}")
layout = Layout(addresses(1 + args.workers + args.spares), 1, 20_000)


class Cluster:
    """One controller and the nodes, each on a stand-in machine."""

    def __init__(self, run: Run, folder: Path, stack: contextlib.ExitStack) -> None:
        self._run, self._folder, self._stack = run, folder, stack
        settings = Settings("stand-ins", args.scale, 1, 8, 0, 0, None, None)
        health = [trace.Health(args.link_mb_s * 1e6, (0,))] * layout.workers
        self._stand_ins = StandIns(layout, run, settings, 0, folder, health)
        stack.enter_context(self._stand_ins.connected())
        self._stand_ins.set_links(0)
        self._place = ["--cluster", folder / "access"]
        version.ask("init", *self._place, "--controllers", layout.address(run, 0))
        self.start(0, "c0", "controller", "--advertise", layout.address(run, 0))
        self.nodes = {index: self.start_node(index, 0) for index in range(1, len(layout.hosts))}

    def line(self, index: int, data: Path, *words: object) -> list[str]:
        return self._stand_ins.inside(index, data, version.command(*words, *self._place))

    def ask(self, *words: object) -> list[Json]:
        text = version.text(self.line(0, self._folder, *words, "--json"))
        return [json.loads(line) for line in text.splitlines()]

    def run(self, line: list[str]) -> int:
        process = self._stack.enter_context(subprocess.Popen(line, stdout=subprocess.DEVNULL))
        self._stack.callback(lambda: process.poll() is None and processes.kill(process.pid))
        return process.pid

    def start(self, index: int, name: str, *role: object) -> tuple[int, Path]:
        data = self._folder / name
        data.mkdir()
        words = [*role, "--data", data / "own", "--machine", name, "--quiet"]
        return self.run(self.line(index, data, *words)), data

    def start_node(self, index: int, generation: int) -> tuple[int, Path]:
        port = layout.port(self._run, index)
        ports = f"{port}-{port + PORTS_A_MACHINE - 1}"
        name = f"{layout.name(index)}-{generation}"
        return self.start(index, name, "node", "--ports", ports, "--cores", 8, "--no-pin")

    def replace(self, index: int, generation: int) -> None:
        pid, data = self.nodes[index]
        with contextlib.ExitStack() as sockets:
            processes.cut_off(pid, sockets)
            shutil.rmtree(data)
            time.sleep(REPLACEMENT_S)
        self.nodes[index] = self.start_node(index, generation)


def gained(done: list[tuple[int, int]], began_ms: float, ended_ms: float) -> float:
    """The new iterations in each millisecond of this time."""
    first, last = (max(n for ms, n in done if ms <= at) for at in (began_ms, ended_ms))
    return (last - first) / (ended_ms - began_ms)


def measure(seed: int, folder: Path, stack: contextlib.ExitStack) -> None:
    cluster, dice = Cluster(Run(0, "main", 0, seed, version), folder, stack), random.Random(seed)

    def has_workers() -> bool:
        [status] = cluster.ask("status")
        return sum(it["role"] == "worker" for it in status["processes"]) == layout.workers

    def saves(events: list[Json]) -> list[Json]:
        return [it for it in events if it["event"] == "checkpoint_saved"]

    retry(has_workers, 60, "the workers did not all start")
    tiles = ["--tiles", "auto"] if args.tiles == "auto" else []
    job = [*ocean(119, *tiles)(args.workers, seed, args.scale), "--kernel", "wait", "--name", "job"]
    job += ["--steps", 10**6, "--warmup", 10, "--work-lost-max", CAP_S]
    cluster.run(cluster.line(0, folder, "bench", *job, "--use-workers", args.workers))
    first = retry(lambda: saves(cluster.ask("events", "job")), 200, "nothing was saved")[0]
    failed_ms = []
    for count in range(1, args.failures + 1):
        failed_ms.append(1000 * time.time())
        workers = cluster.ask("status")[0]["jobs"][0]["workers"]
        machines = {it["worker"].split("/")[0] for it in workers}
        used = [index for index, (_, data) in cluster.nodes.items() if data.name in machines]
        cluster.replace(dice.choice(used), count)
        time.sleep(args.every_s * dice.uniform(0.8, 1.2) - REPLACEMENT_S)
    ended_ms, events = 1000 * time.time(), cluster.ask("events", "job")
    if args.events:
        Path(args.events).write_text(json.dumps({"failed_ms": failed_ms, "events": events}))
    done = commits(events)
    calm = gained(done, done[0][0], max(ms for ms, n in done if n <= first["iteration"]))
    resumed = [it for it in events if it["event"] == "resumed"]
    emit(
        pace=round(gained(done, failed_ms[2], ended_ms) / calm, 3),
        calm_step_ms=round(1 / calm, 1),
        saves=len(saves(events)) - 1,
        rollbacks=len(resumed),
    )


for number in runs(args):
    with tempfile.TemporaryDirectory(dir=args.parent) as name, contextlib.ExitStack() as held:
        measure(number, Path(name), held)
