"""Runs every machine's process on this host."""

import contextlib
import ipaddress
import os
import subprocess
import sys
import tempfile
from collections.abc import Sequence
from pathlib import Path

from board import processes
from board.job import Settings
from board.schedule import Layout, Run
from board.standins import StandIns


def own_loopback() -> str:
    """An address that no other scoreboard on this host has, so that their ports cannot clash."""
    return str(ipaddress.IPv4Address("127.64.0.0") + os.getpid())


def run_all(
    line: Sequence[str], runs: Sequence[Run], layout: Layout, settings: Settings, slow_disks: int
) -> None:
    """`line` is the command that every machine runs, less the options that give its place."""
    with tempfile.TemporaryDirectory(dir=settings.data) as name:
        folder = Path(name).resolve()
        runs[0].version.ask("init", "--cluster", folder / "access", "--controllers", "unused:1")
        for run in runs:
            with contextlib.ExitStack() as stack:
                stand_ins, machines = None, []
                if settings.where == "stand-ins":
                    stand_ins = StandIns(layout, run, settings, slow_disks, folder)
                    stack.enter_context(stand_ins.connected())
                for index in range(len(layout.hosts)):
                    data = folder / layout.name(index)
                    data.mkdir(exist_ok=True)
                    words = [sys.executable, *line, "--access", f"{folder}/access"]
                    words += ["--index", str(index), "--only", str(run.number), "--data", str(data)]
                    words = stand_ins.inside(index, data, words) if stand_ins else words
                    machines.append(subprocess.Popen(words))
                    stack.callback(_end, machines[-1])
                if stand_ins:
                    stack.enter_context(stand_ins.sickening([it.pid for it in machines]))
                for machine in machines:
                    machine.wait()


def _end(machine: "subprocess.Popen[bytes]") -> None:
    if machine.poll() is None:
        processes.kill(machine.pid)
        machine.wait()
