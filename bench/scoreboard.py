#!/usr/bin/env python3
"""Runs the main job under several versions in turn, checks every answer, and prints one table.

Start it like an MPI program, with the same command on every machine:

    scoreboard.py run --hosts a,b,c,d,e,f --index I --access DIR \\
        --version old=PATH --version new=PATH --version off=PATH,no-balance

Each machine starts one controller or node for each version, and the first machine runs the jobs.
`run --local 3` tries it on this host. `table` prints the table again, and with `--reference` it
first computes the reference digests, which needs no cluster. See docs/benchmarks.md.
"""

import argparse
import contextlib
import itertools
import json
import math
import os
import shutil
import signal
import socket
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

SCRIPTS = {
    name: Path(__file__).parent / "python" / f"{name}.py" for name in ("tracers", "global_ocean")
}
PARTITIONS_EACH = 20
PORTS_A_MACHINE, PORTS_A_VERSION = 3, 1000
START_TIMEOUT_S = 300


@dataclass(frozen=True)
class Version:
    """A build of Stencil and its settings, written as LABEL=PATH[,SETTING]...

    PATH is a `stencil` binary, or a folder that `pip install --target` filled. A setting is an
    option of the job, such as `no-balance`, or a variable for every process, such as `NAME=VALUE`.
    """

    label: str
    path: Path
    options: tuple[str, ...]
    variables: dict[str, str]

    @classmethod
    def parse(cls, text):
        label, rest = text.split("=", 1)
        path, *settings = rest.split(",")
        options = tuple(f"--{each}" for each in settings if each[0].islower())
        variables = dict(each.split("=", 1) for each in settings if each[0].isupper())
        return cls(label, Path(path).resolve(strict=True), options, variables)

    def environment(self):
        packages = filter(None, [str(self.path), os.environ.get("PYTHONPATH")])
        return os.environ | {"PYTHONPATH": os.pathsep.join(packages)} | self.variables

    def command(self, *words):
        program = [sys.executable, "-m", "stencil"] if self.path.is_dir() else [self.path]
        return [*map(str, program), *map(str, words)]

    def output(self, line, timeout=None):
        """Runs a command line, and returns the objects that it prints."""
        done = subprocess.run(
            line, env=self.environment(), capture_output=True, text=True, timeout=timeout
        )
        if done.returncode:
            raise subprocess.SubprocessError(done.stderr.strip()[-500:] or "it failed silently")
        return [json.loads(each) for each in done.stdout.splitlines()]

    def ask(self, *words):
        return self.output(self.command(*words, "--json"), timeout=60)

    def has_automatic_tiles(self):
        line = self.command("bench", "ocean", "--help")
        return b"--tiles" in subprocess.check_output(line, env=self.environment())

    def run_job(self, words, timeout=None):
        """Runs one of `SCRIPTS` or a workload of `stencil bench`, and returns its report."""
        workload, *options = map(str, words)
        if workload not in SCRIPTS:
            return self.output(self.command("bench", workload, *options, "--json"), timeout)[0]
        if not self.path.is_dir():
            raise subprocess.SubprocessError("this row needs the Python package")
        return self.output([sys.executable, SCRIPTS[workload], *options], timeout)[0]


def grid(tiles, aspect):
    """About so many tiles, with `aspect` times as many columns as rows."""
    columns = round(math.sqrt(tiles * aspect))
    return ["--grid", f"{columns}x{round(tiles / columns)}"]


def ocean(state_mib, *more):
    """Each worker gets 20 partitions, since 30% of the tiles are land."""
    return lambda workers, seed, scale: [
        *["ocean", *grid(workers * PARTITIONS_EACH / 0.7, 1.5625), "--seed", seed],
        *["--state-mib", state_mib * scale, *more],
    ]


def land(tiles_each, tile_cells, *more):
    return lambda workers, seed, scale: [
        *["tracers", *grid(workers * tiles_each, 1.25), "--seed", seed],
        *["--tile-cells", round(tile_cells * math.sqrt(scale)), *more],
    ]


def global_ocean(workers, seed, scale):
    """The example's model has no seed, and one size for any number of workers."""
    return ["global_ocean", "--degrees", 0.25 if scale >= 1 else 1]


def ring(workers, seed, scale):
    return ["ring", *grid(workers * 430, 1), "--task-us", 65]


@dataclass(frozen=True)
class Row:
    workload: Callable[[int, int, float], list]
    """The words that decide the digest, from the number of workers, the seed and the scale."""
    steps: int
    figure: str
    """The key in the job's report that the table shows."""
    options: tuple = ()
    warmup_share: float = 0.1
    baseline: str | None = None
    """The row of the first version that ratios are taken against, if it is not this one."""


EVERY_20_S = ("--checkpoint-every", 20)
ROWS = {
    "ocean": Row(ocean(16), 1200, "goodput", EVERY_20_S),
    "ocean-auto": Row(ocean(16, "--tiles", "auto"), 1200, "goodput", EVERY_20_S, baseline="ocean"),
    "ocean-full": Row(ocean(119), 6500, "goodput"),
    # On 16 workers this is 1920 x 1536 cells.
    "land": Row(land(20, 96), 1000, "step_ms", warmup_share=0.2),
    "land-auto": Row(land(20, 96, "--tiles", "auto"), 1000, "step_ms", (), 0.2, "land"),
    # About 20 of each worker's 24 tiles hold some sea, and each of those takes 124 MiB.
    "land-full": Row(land(24, 200), 600, "step_ms", warmup_share=2 / 3),
    "global": Row(global_ocean, 600, "years_a_day", EVERY_20_S),
    "rate": Row(ring, 1000, "tasks_per_s"),
}


def row_and_steps(text):
    name, _, steps = text.partition(":")
    if name not in ROWS:
        raise argparse.ArgumentTypeError(f"choose from {', '.join(ROWS)}")
    return name, int(steps or ROWS[name].steps)


class Machines:
    """The hosts, of which the first few run controllers and the rest run one worker each."""

    def __init__(self, args, folder):
        self._args, self._folder = args, folder
        self._hosts = args.hosts or ["127.0.0.1"] * (args.controllers + args.local)
        self.workers = len(self._hosts) - args.controllers

    def cluster_folder(self, version):
        return self._folder / version.label / "cluster"

    def _port(self, version, index):
        nth = self._args.versions.index(version)
        return self._args.port + 1 + PORTS_A_VERSION * nth + PORTS_A_MACHINE * index

    def _address(self, version, index):
        return f"{self._hosts[index]}:{self._port(version, index)}"

    @contextlib.contextmanager
    def serving(self, version):
        """Runs this machine's part of one version's cluster, or all parts on a single host."""
        args, cluster = self._args, self.cluster_folder(version)
        controllers = [self._address(version, index) for index in range(args.controllers)]
        if args.hosts:
            shutil.copytree(args.access, cluster)
            (cluster / "controllers").write_text("\n".join(controllers))
            for file in cluster.iterdir():
                file.chmod(0o600)
        else:
            version.ask("init", "--cluster", cluster, "--controllers", ",".join(controllers))
        indices = [args.index] if args.hosts else range(len(self._hosts))
        processes = []
        try:
            processes.extend(self._start(version, index) for index in indices)
            yield
        finally:
            for process in processes:
                os.killpg(process.pid, signal.SIGKILL)
                process.wait()
            for log in cluster.parent.rglob("*.log") if args.logs else ():
                args.logs.mkdir(parents=True, exist_ok=True)
                shutil.copy(log, args.logs / "-".join(log.relative_to(self._folder).parts))

    def _start(self, version, index):
        args, cluster = self._args, self.cluster_folder(version)
        if index < args.controllers:
            name = f"c{index}"
            role = ["controller", "--advertise", self._address(version, index)]
        else:
            name, port = f"m{index - args.controllers}", self._port(version, index)
            role = ["node", "--ports", f"{port}-{port + PORTS_A_MACHINE - 1}"]
            role += ["--cores", args.cores] if args.cores else []
        where = ["--cluster", cluster, "--data", cluster.parent / name, "--machine", name]
        line = version.command(*role, *where, "--quiet")
        return subprocess.Popen(line, env=version.environment(), start_new_session=True)

    def await_workers(self, version):
        def are_all_up():
            [status] = version.ask("status", "--cluster", self.cluster_folder(version))
            return sum(each["role"] == "worker" for each in status["processes"]) >= self.workers

        retry(are_all_up, f"the workers of {version.label} did not all start")


def retry(attempt, complaint):
    """Returns the first true result of `attempt`."""
    deadline = time.monotonic() + START_TIMEOUT_S
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError, subprocess.SubprocessError):
            if result := attempt():
                return result
        time.sleep(0.5)
    sys.exit(complaint)


def steps_by_second(commits, start_ms):
    """How many steps were committed in each second."""
    steps, before = [0] * ((commits[-1]["time_ms"] - start_ms) // 1000 + 1), 0
    for commit in commits:
        steps[(commit["time_ms"] - start_ms) // 1000] += commit["iteration"] - before
        before = commit["iteration"]
    return steps


def timeline(events):
    """What happened in a job and when, and how fast it went along the way."""
    start = events[0]["time_ms"]
    commits = [event for event in events if event["event"] == "committed"]
    marks = commits[:: max(1, len(commits) // 10)]
    return {
        "events": [
            {"s": (event.pop("time_ms") - start) / 1000, **event}
            for event in events
            if event["event"] != "committed"
        ],
        "step_ms_by_tenth": [
            round((b["time_ms"] - a["time_ms"]) / max(1, b["iteration"] - a["iteration"]), 1)
            for a, b in itertools.pairwise(marks)
        ],
        "steps_by_second": steps_by_second(commits, start),
    }


def run_once(args, machines, version, name, steps, seed):
    """Runs one job, and returns its line of the results. A job that fails gives an `error`."""
    row, job = ROWS[name], f"{name}-{seed}-{time.time_ns() // 10**6}"
    workload = [*map(str, row.workload(machines.workers, seed, args.scale)), "--steps", str(steps)]
    cluster = ["--cluster", machines.cluster_folder(version)]
    options = [*row.options, *version.options, "--warmup", round(steps * row.warmup_share)]
    result = {"row": name, "version": version.label, "seed": seed, "workers": machines.workers}
    result |= {"workload": workload, "build": version.path.name, "options": options}
    result |= {"variables": version.variables, "began": time.strftime("%FT%T")}
    try:
        place = [*cluster, "--use-workers", machines.workers, "--name", job]
        result["report"] = version.run_job([*workload, *options, *place], args.timeout)
        result |= timeline(version.ask("events", job, *cluster))
    except subprocess.SubprocessError as error:
        result["error"] = str(error)
        with contextlib.suppress(subprocess.SubprocessError):
            version.ask("cancel", job, *cluster)
    return result


def run_all(args, machines):
    for version in args.versions:
        machines.await_workers(version)
    for turn, seed in enumerate(args.seeds):
        # Each version goes first in its turn, so that a drift of the machines favours none.
        first = turn % len(args.versions)
        in_turn = args.versions[first:] + args.versions[:first]
        for (name, steps), version in itertools.product(args.rows, in_turn):
            if name.endswith("-auto") and not version.has_automatic_tiles():
                continue
            result = run_once(args, machines, version, name, steps, seed)
            with args.results.open("a") as results:
                print(json.dumps(result), file=results)
            outcome = result.get("error") or f"{result['report'][ROWS[name].figure]:.4g}"
            print(f"{name}, {version.label}, seed {seed}: {outcome}", flush=True)


def run(args):
    if args.hosts and (args.index is None or not args.access):
        sys.exit("--hosts needs --index and --access")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    with contextlib.ExitStack() as stack:
        folder = stack.enter_context(tempfile.TemporaryDirectory(dir=args.data))
        machines = Machines(args, Path(folder).resolve())
        for version in args.versions:
            stack.enter_context(machines.serving(version))
        # The other machines hold a connection to the first, on which nothing is ever sent. They
        # stop when it closes, which it does however the first machine's process ends.
        if args.hosts and args.index > 0:
            first = (args.hosts[0], args.port)
            link = retry(lambda: socket.create_connection(first), "the first host did not start")
            with link, contextlib.suppress(ConnectionError):
                link.recv(1)
            return
        if args.hosts:
            stack.enter_context(socket.create_server(("", args.port), backlog=len(args.hosts)))
        run_all(args, machines)
    print_table(read_lines(args.results), read_digests(args.digests))


def read_lines(path):
    return [json.loads(line) for line in path.read_text().splitlines()]


def read_digests(path):
    """The reference run's digest of each workload for which it is known."""
    return {" ".join(line["workload"]): line["digest"] for line in read_lines(path)}


def verdicts(results, references):
    """For each run that gave a digest, what that digest was checked against."""
    by_workload = defaultdict(list)
    for result in results:
        if "report" in result:
            by_workload[" ".join(result["workload"])].append(result)
    for workload, alike in by_workload.items():
        digests = {result["report"]["digest"] for result in alike}
        for result in alike:
            if workload in references:
                is_right, basis = result["report"]["digest"] == references[workload], "reference"
            else:
                is_right, basis = len(digests) == 1, "each other" if alike[1:] else "UNCHECKED"
            yield result, basis if is_right else "WRONG"


def summary(row, runs, baseline):
    """The cells of one version in one row. Ratios pair the runs that have the same seed."""
    worst = max if row.figure == "step_ms" else min
    figures = [run["report"][row.figure] for run in runs]
    bases = {run["seed"]: run["report"][row.figure] for run in baseline}
    pairs = zip(runs, figures, strict=True)
    ratios = [figure / bases[run["seed"]] for run, figure in pairs if run["seed"] in bases]
    note = ""
    if row.figure in ("goodput", "years_a_day"):
        saves = (sum(e["event"] == "checkpoint_saved" for e in run["events"]) for run in runs)
        note = "saves " + " ".join(map(str, saves))
    if row.figure == "step_ms":
        whole = (run["report"]["step_ms_with_warmup"] for run in runs)
        note = "with warm-up " + " ".join(f"{ms:.3g}" for ms in whole)
    if row.figure == "tasks_per_s":
        cores = max(run["report"]["leader_cpu_s"] / run["report"]["timed_wall_s"] for run in runs)
        note = f"leader up to {cores:.2f} cores"
    return [
        " ".join(f"{figure:.3g}" for figure in figures),
        f"{statistics.median(figures):.3g}",
        f"{worst(figures):.3g}",
        f"{statistics.median(ratios):.2f}" if ratios else "",
        f"{worst(ratios):.2f}" if ratios else "",
        note,
    ]


def print_table(results, references):
    """Prints the table, and exits with an error if any answer was wrong."""
    checked, good = defaultdict(set), defaultdict(list)
    for result, verdict in verdicts(results, references):
        checked[result["row"], result["workers"], result["version"]].add(verdict)
    for result in results:
        key = result["row"], result["workers"], result["version"]
        good[key] += [] if "error" in result else [result]
        checked[key] |= {"FAILED"} if "error" in result else set()
    lines = [["Row", "Workers", "Version", "Figure", "Every run", "Median", "Worst"]]
    lines[0] += [f"Over {results[0]['version']}", "Worst ratio", "Notes", "Checked against"]
    for key in sorted(good, key=lambda key: (list(ROWS).index(key[0]), key[1])):
        (name, workers, version), row = key, ROWS[key[0]]
        baseline = good.get((row.baseline or name, workers, results[0]["version"]), [])
        cells = summary(row, good[key], baseline) if good[key] else [""] * 6
        verdict = ", ".join(sorted(checked[key]))
        lines.append([name, str(workers), version, row.figure, *cells, verdict])
    widths = [max(map(len, column)) for column in zip(*lines, strict=True)]
    lines.insert(1, ["-" * width for width in widths])
    for line in lines:
        print("|", " | ".join(map(str.ljust, line, widths)), "|")
    if any("WRONG" in each for each in checked.values()):
        sys.exit("an answer was wrong")


def table(args):
    results = read_lines(args.results)
    for result in results if args.reference else ():
        workload = result["workload"]
        is_wanted = result["row"] in args.rows and "report" in result
        if is_wanted and " ".join(workload) not in read_digests(args.digests):
            digest = args.reference.run_job([*workload, "--reference"])["digest"]
            with args.digests.open("a") as digests:
                print(json.dumps({"workload": workload, "digest": digest}), file=digests)
    print_table(results, read_digests(args.digests))


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    files = argparse.ArgumentParser(add_help=False)
    files.add_argument("--results", type=Path, default="scoreboard.jsonl", help="a line a run")
    known = Path(__file__).parent / "results" / "reference-digests.jsonl"
    files.add_argument("--digests", type=Path, default=known, help="known reference digests")
    commands = parser.add_subparsers(required=True)

    command = commands.add_parser("run", parents=[files])
    command.set_defaults(act=run)
    where = command.add_mutually_exclusive_group(required=True)
    where.add_argument("--hosts", type=lambda text: text.split(","), help="controllers first")
    where.add_argument("--local", type=int, metavar="WORKERS", help="run everything on this host")
    option = command.add_argument
    option("--index", type=int, help="this machine's place in --hosts, from 0")
    option("--access", type=Path, help="a folder from `stencil init`, the same on every machine")
    option("--version", dest="versions", type=Version.parse, action="append", required=True)
    option("--rows", type=row_and_steps, nargs="+", default=[*map(row_and_steps, ROWS)])
    option("--seeds", type=int, nargs="+", default=[1, 2, 3], help="one turn for each")
    option("--controllers", type=int, default=3, help="how many hosts run controllers")
    option("--cores", type=int, help="of each worker [default: all of its machine's]")
    option("--scale", type=float, default=1.0, help="multiplies the size of the state")
    option("--timeout", type=float, default=900, help="seconds, after which a run has failed")
    option("--port", type=int, default=7000, help="the first; each version takes 1,000 more")
    option("--data", type=Path, help="a folder on a local disk [default: the temporary folder]")
    option("--logs", type=Path, help="a folder in which to keep this machine's logs")

    command = commands.add_parser("table", parents=[files])
    command.set_defaults(act=table)
    option = command.add_argument
    option("--reference", type=lambda path: Version.parse(f"reference={path}"), metavar="PATH")
    option("--rows", nargs="+", choices=ROWS, default=["ocean", "ocean-auto", "rate"])

    args = parser.parse_args()
    args.act(args)


if __name__ == "__main__":
    main()
