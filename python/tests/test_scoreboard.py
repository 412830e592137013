"""The logic of `bench/scoreboard.py`, and a small run of its main rows."""

import contextlib
import json
import os
import random
import select
import socket
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import pytest

import stencil

BENCH = Path(__file__).parents[2] / "bench"
PACKAGE = Path(stencil.__file__).parents[1]
Json = dict[str, Any]


@pytest.fixture(scope="module")
def board() -> Iterator[SimpleNamespace]:
    """The scoreboard's modules, which are in no installed package."""
    with pytest.MonkeyPatch.context() as patch:
        patch.syspath_prepend(BENCH)
        import scoreboard
        from board import counters, job, machine, phases, processes, schedule, timeline, version
        from board.standins import thief, trace

        modules = scoreboard, counters, job, machine, phases, processes, schedule, timeline
        modules += version, thief, trace
        yield SimpleNamespace(**{it.__name__.rpartition(".")[2]: it for it in modules})


def main_run(board: SimpleNamespace, seed: int, path: Path = PACKAGE) -> Any:
    return board.schedule.Run(0, "main", 10, seed, board.version.Version.parse(f"v={path}"))


def event(kind: str, seconds: float, iteration: int = 0) -> Json:
    return {"event": kind, "time_ms": 5000 + round(seconds * 1000), "iteration": iteration}


def test_each_version_goes_first_in_turn_on_ports_of_its_own(board: SimpleNamespace) -> None:
    versions = [board.version.Version.parse(f"{label}={PACKAGE}") for label in "ab"]
    runs = board.schedule.runs([("main", 10)], [7, 8, 9], versions)
    assert [f"{it.version.label}{it.seed}" for it in runs] == ["a7", "b7", "b8", "a8", "a9", "b9"]
    layout = board.schedule.Layout(["host"] * 253, 3, 7000)
    blocks = [
        {layout.meeting_port(run), *(layout.port(run, m) + n for m in range(253) for n in range(3))}
        for run in runs
    ]
    assert all(len(it) == 1 + 3 * 253 and max(it) < 16384 for it in blocks)
    assert not any(blocks[n] & blocks[n + 1] for n in range(len(runs) - 1))


def test_the_cut_strikes_any_worker_evenly_over_a_cycle(board: SimpleNamespace) -> None:
    layout = board.schedule.Layout(["host"] * 8, 3, 7000)
    cuts = [layout.cut(main_run(board, seed)) for seed in range(1000)]
    assert {it.machine for it in cuts} == {"m0", "m1", "m2", "m3", "m4"}
    assert layout.cut(main_run(board, 3, BENCH)) == cuts[3]
    events = [event("started", 0), event("committed", 50, 9), event("checkpoint_saved", 100, 9)]
    assert cuts[0].time_ms(events[:2]) is None
    later = [*events, event("checkpoint_saved", 130, 20)]
    tenths = [int((it.time_ms(later) - 105_000) // 10_000) for it in cuts]
    assert all(70 <= tenths.count(tenth) <= 130 for tenth in range(10))
    assert set(tenths) == set(range(10))


def test_the_leader_is_lost_only_after_a_rollback_to_a_save(board: SimpleNamespace) -> None:
    events = [event("started", 0), event("resumed", 1), event("checkpoint_saved", 20)]
    assert board.schedule.leaders_end_ms(events) is None
    events += [event("resumed", 30), event("resumed", 40)]
    assert board.schedule.leaders_end_ms(events) == 40_000


def test_goodput_counts_the_cores_that_a_version_left_out(board: SimpleNamespace) -> None:
    report = {"tasks": 8000, "task_us": 2000, "wall_s": 4, "cores": 8, "goodput": 0.5}
    assert board.job.goodput(report, 16) == 0.25


def test_saves_steps_and_rollbacks_are_read_from_the_events(board: SimpleNamespace) -> None:
    events = [event("started", 0), event("committed", 1, 10), event("committed", 2, 30)]
    events += [event("committed", 4, 31), event("checkpoint_saved", 10, 30)]
    events += [event("committed", 11, 40), event("committed", 12, 50), event("resumed", 16, 30)]
    events += [event("committed", 19, 51), event("checkpoint_saved", 30, 51)]
    # The save that began at 12.5 s was thrown away, and one began as the last ended.
    starts = [5000 + it for it in (2000, 12_500, 20_000, 29_990)]
    found = board.timeline.summarise(events, starts)
    saves = [(it["began_s"], it["took_s"], it["paused_s"]) for it in found["saves"]]
    assert saves == [(2, 8, 6), (20, 10, 10)]
    assert found["rollbacks"] == [{"s": 16, "stopped_s": 12, "steps_undone": 20, "going_s": 19}]
    assert found["step_ms"] == {"typical": 50, "slowest": 100}


def test_the_table_gives_a_saves_tail_and_names_its_last_machine(board: SimpleNamespace) -> None:
    def samples(sends_for_s: int, stolen: int) -> list[Any]:
        return [
            board.counters.Sample(1000 * s, min(s, sends_for_s) * 10**8, s, 0, 0, stolen * s, 0)
            for s in range(31)
        ]

    machines = {f"m{n}": samples(n + 1, 0) for n in range(9)} | {"m9": samples(25, 1)}
    save = {"began_s": -0.001, "ended_s": 30, "took_s": 30, "paused_s": 30, "bytes": 10**9}
    result = {"row": "main", "version": "v", "seed": 1, "workers": 10, "where": "separate"}
    *_, line = board.phases.account(result | {"start_ms": 0, "saves": [save]}, machines)
    cells = [it.strip() for it in line.split("|")]
    assert cells[4:8] == ["5.0", "9.0", "25.0", "30.0"]
    assert cells[9].startswith("m9 sent 2.5 GB, 50% stolen;")


def test_a_wrong_digest_fails_and_an_easier_run_does_not_count(
    board: SimpleNamespace, capsys: pytest.CaptureFixture[str]
) -> None:
    def result(version: str, cut_s: float | None, saves: int) -> Json:
        line = {"row": "main", "workers": 4, "version": version, "seed": 1, "workload": ["w"]}
        line |= {"report": {"digest": "d", "goodput": 0.123}, "cut": {"s": cut_s}}
        return line | {"events": [{"event": "checkpoint_saved"}] * saves}

    results = [result("whole", 9, 3), result("uncut", None, 3), result("short", 9, 2)]
    board.scoreboard.print_table(results, {"w": "d"})
    whole, uncut, short = capsys.readouterr().out.splitlines()[2:]
    assert "0.123" in whole and whole.split("|")[-2].strip() == "reference"
    assert "0.123" not in uncut and "NOT CUT" in uncut
    assert "FEW SAVES" in short
    with pytest.raises(SystemExit, match="wrong"):
        board.scoreboard.print_table(results, {"w": "another"})


def test_stand_ins_span_the_recording_and_have_one_slow_disk(board: SimpleNamespace) -> None:
    machines = board.trace.choose(16, 5, 1)
    assert machines == board.trace.choose(16, 5, 1) != board.trace.choose(16, 6, 1)
    stolen = sorted(sum(it.stolen_shares) / len(it.stolen_shares) for it in machines)
    assert stolen[0] < 0.02 and stolen[-1] > 0.45
    assert [it.disk for it in machines].count(board.trace.SLOW_DISK_BYTES_PER_S) == 1


@pytest.mark.parametrize("share", [0, 0.01, 0.2, 0.6])
def test_stalls_take_the_recorded_share(board: SimpleNamespace, share: float) -> None:
    dice = random.Random(1)
    ran, stalled = zip(*(board.thief.next_run(share, dice) for _ in range(50_000)), strict=True)
    assert sum(stalled) / (sum(ran) + sum(stalled)) == pytest.approx(share, rel=0.05)


def test_a_process_that_is_cut_off_neither_closes_nor_answers(board: SimpleNamespace) -> None:
    with socket.create_server(("127.0.0.1", 0)) as door:
        address = door.getsockname()
        peer, (own, _) = socket.create_connection(address), door.accept()
        with own:
            files = door.fileno(), own.fileno()
            child = subprocess.Popen(["cat"], stdin=subprocess.PIPE, pass_fds=files)
    with child, peer, socket.socket() as newcomer:
        with contextlib.ExitStack() as held:
            try:
                board.processes.cut_off(child.pid, held)
            except PermissionError:
                child.kill()
                pytest.skip("this system does not let a process take its child's sockets")
            assert child.wait() == -9
            newcomer.setblocking(False)
            newcomer.connect_ex(address)
            assert select.select([peer], [newcomer], [], 0.2) == ([], [], [])
        assert peer.recv(1) == b""


def test_the_chosen_machine_cuts_itself_off_after_the_first_save(
    board: SimpleNamespace, tmp_path: Path
) -> None:
    # It stands in for `stencil`. The job is unknown at the first asking.
    program = tmp_path / "stencil"
    lines = [json.dumps(it) for it in (event("started", 0), event("checkpoint_saved", 1))]
    program.write_text(
        f"#!/bin/sh\nmkdir {tmp_path}/asked && exit 2\necho '{lines[0]}'; echo '{lines[1]}'\n"
    )
    program.chmod(0o755)
    run, layout = main_run(board, 1, program), board.schedule.Layout(["host"] * 5, 1, 7000)
    machine = board.machine.Machine(layout, 1, tmp_path, None)
    with (
        subprocess.Popen(["cat"], stdin=subprocess.PIPE) as node,
        machine._cutting_off(run, tmp_path, layout.cut(run).time_ms, node.pid),
    ):
        assert os.waitid(os.P_PID, node.pid, os.WEXITED | os.WSTOPPED | os.WNOWAIT)
        node.kill()


@pytest.mark.parametrize(("row", "scale"), [("main:20", 0.001), ("main-c:200", 0.002)])
def test_a_small_run_gives_the_references_digest(tmp_path: Path, row: str, scale: float) -> None:
    def scoreboard(*words: object) -> str:
        files = ["--results", tmp_path / "results", "--digests", tmp_path / "digests"]
        line = [sys.executable, BENCH / "scoreboard.py", *words, *files, "--logs", tmp_path]
        return subprocess.check_output([*map(str, line)], text=True)

    (tmp_path / "digests").touch()
    sizes = ["--controllers", 1, "--cores", 1, "--scale", scale, "--time-scale", 0.01]
    job = ["--rows", row, "--seeds", 4, "--version", f"v={PACKAGE}", "--data", tmp_path / "data"]
    assert "UNCHECKED" in scoreboard("run", "--local", 4, *sizes, *job)
    table = scoreboard("table", "--reference", PACKAGE, "--rows", row.split(":")[0])
    assert "reference" in table.splitlines()[-1] and "FAILED" not in table
    assert not any((tmp_path / "data").iterdir())
