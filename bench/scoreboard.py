#!/usr/bin/env python3
"""Runs the main job under several versions in turn, checks every answer, and prints one table.

Start it like an MPI program, with the same command on every machine:

    scoreboard.py run --hosts a,b,c,d,e,f,g --index I --access DIR --rows main \\
        --version old=PATH --version new=PATH --version off=PATH,no-balance

Each run has a cluster of its own, in which each machine starts one controller or node. The first
machine runs the jobs. `run --local 4` does it all on this host, and `--sick` adds the faults of
shared machines. `table` prints the table again, and with `--reference` it first computes the
reference digests, which needs no cluster. See docs/benchmarks.md.
"""

import argparse
import json
import signal
import statistics
import sys
from collections import defaultdict
from pathlib import Path

from board import counters, one_host, phases, schedule, standins, timeline
from board.job import Settings
from board.machine import Machine
from board.rows import ROWS, SAVES_MIN, row_and_steps
from board.version import Version

MACHINES_OF_A_SAVE = 3


def run(args):
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    where, hosts = "separate", args.hosts
    if args.local is not None:
        count = args.controllers + args.local
        where = "stand-ins" if args.sick else "one host"
        hosts = standins.addresses(count) if args.sick else [args.loopback] * count
    layout = schedule.Layout(hosts, args.controllers, args.port)
    if complaint := fault_in(args, layout):
        sys.exit(complaint)
    sizes = args.scale, args.time_scale, args.cores or (8 if args.sick else None)
    settings = Settings(where, *sizes, args.timeout, args.start_timeout, args.data, args.logs)
    runs = schedule.runs(args.rows, args.seeds, args.versions)
    if args.data:
        args.data.mkdir(parents=True, exist_ok=True)
    args.results.parent.mkdir(parents=True, exist_ok=True)
    if args.index is None:
        line = [*sys.argv, "--loopback", args.loopback]
        one_host.run_all(line, runs, layout, settings, args.slow_disks)
    else:
        machine = Machine(layout, args.index, args.access, settings)
        for each in runs if args.only is None else [runs[args.only]]:
            if result := machine.take_part(each):
                record(result, args.results)
    if not args.index and args.only is None:
        print_results(args)


def fault_in(args, layout):
    """What is wrong with the arguments of `run`, if anything."""
    rows = [ROWS[name] for name, _ in args.rows]
    if args.hosts and (args.index not in range(len(args.hosts)) or not args.access):
        return "--hosts needs --access, and this machine's --index among them"
    if args.sick and (args.hosts or len(layout.hosts) > standins.MACHINES_MAX):
        return f"--sick needs --local, and at most {standins.MACHINES_MAX} machines"
    if min(args.scale, args.time_scale) <= 0:
        return "--scale and --time-scale must be above zero"
    least = max(MACHINES_OF_A_SAVE + row.loses_a_machine if row.cap_s else 1 for row in rows)
    if layout.workers < least:
        return f"these rows need {least} machines for workers, beside those for controllers"


def record(result, path):
    with path.open("a") as results:
        print(json.dumps(result), file=results)
    figure = result.get("report", {}).get(ROWS[result["row"]].figure)
    outcome = result.get("error") or ("no figure" if figure is None else f"{figure:.4g}")
    print("{row}, {version}, seed {seed}:".format_map(result), outcome, flush=True)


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


def count_saves(result):
    return sum(event["event"] == "checkpoint_saved" for event in result["events"])


def flaws(result):
    """Why a run does not count as a whole run of its row."""
    row = ROWS[result["row"]]
    if "error" in result or row.figure not in result["report"]:
        return {"FAILED"}
    if not row.loses_a_machine:
        return set()
    found = {"NOT CUT": result["cut"]["s"] is None}
    found["FEW SAVES"] = count_saves(result) < (row.until_saves or SAVES_MIN)
    has_failed_over = any(event["event"] == "leader_changed" for event in result["events"])
    found["SAME LEADER"] = bool(row.until_saves) and not has_failed_over
    return {flaw for flaw, is_so in found.items() if is_so}


def summary(row, runs, baseline):
    """The cells of one version in one row. Ratios pair the runs that have the same seed."""
    worst = max if row.figure in ("step_ms", "save_s") else min
    figures = [run["report"][row.figure] for run in runs]
    bases = {run["seed"]: run["report"][row.figure] for run in baseline}
    pairs = zip(runs, figures, strict=True)
    ratios = [figure / bases[run["seed"]] for run, figure in pairs if run["seed"] in bases]
    note = ""
    if row.cap_s or row.figure in ("goodput", "years_a_day"):
        note = "saves " + " ".join(str(count_saves(run)) for run in runs)
    elif row.figure == "step_ms":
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
        good[key] += [] if flaws(result) - {"FEW SAVES"} else [result]
        checked[key] |= flaws(result)
    lines = [["Row", "Workers", "Version", "Figure", "Every run", "Median", "Worst"]]
    lines[0] += [f"Over {results[0]['version']}", "Worst ratio", "Notes", "Checked against"]
    for key in sorted(good, key=lambda key: (list(ROWS).index(key[0]), key[1])):
        (name, workers, version), row = key, ROWS[key[0]]
        baseline = good.get((row.baseline or name, workers, results[0]["version"]), [])
        cells = summary(row, good[key], baseline) if good[key] else [""] * 6
        verdict = ", ".join(sorted(checked[key]))
        lines.append([name, str(workers), version, row.figure, *cells, verdict])
    print(*phases.aligned(lines), sep="\n")
    if any("WRONG" in each for each in checked.values()):
        sys.exit("an answer was wrong")


def print_results(args):
    results, samples = read_lines(args.results), counters.read(args.logs) if args.logs else {}
    for result in results:
        if args.logs and ROWS[result["row"]].until_saves:
            result |= timeline.from_logs(args.logs, result["job"])
        if ROWS[result["row"]].cap_s:
            print("", *phases.account(result, samples), "", sep="\n")
    print_table(results, read_digests(args.digests))


def table(args):
    results = read_lines(args.results)
    for result in results if args.reference else ():
        workload = result["workload"]
        is_wanted = result["row"] in args.rows and "report" in result
        if is_wanted and " ".join(workload) not in read_digests(args.digests):
            can_be_compact = workload[0] in ("ocean", "tracers") and "--tiles" not in workload
            how = ["--compact"] if can_be_compact else []
            digest = args.reference.run_job([*workload, "--reference", *how])["digest"]
            with args.digests.open("a") as digests:
                print(json.dumps({"workload": workload, "digest": digest}), file=digests)
    print_results(args)


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    files = argparse.ArgumentParser(add_help=False)
    files.add_argument("--results", type=Path, default="scoreboard.jsonl", help="a line a run")
    known = Path(__file__).parent / "results" / "reference-digests.jsonl"
    files.add_argument("--digests", type=Path, default=known, help="known reference digests")
    files.add_argument("--logs", type=Path, help="a folder for the machines' logs and counters")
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
    option("--time-scale", type=float, default=1.0, help="multiplies the cap on unsaved work")
    option("--start-timeout", type=float, default=120, help="seconds to wait for all machines")
    option("--timeout", type=float, default=1800, help="seconds, after which a run has failed")
    option("--port", type=int, default=7000, help="the first of 8,000")
    option("--data", type=Path, help="a folder on a local disk [default: the temporary folder]")
    option("--sick", action="store_true", help="with --local, stand in for shared machines")
    option("--slow-disks", type=int, default=1, help="how many of those have a slow disk")
    # --local gives these to each machine's process: which run to do, and at which address.
    option("--only", type=int, help=argparse.SUPPRESS)
    option("--loopback", default=one_host.own_loopback(), help=argparse.SUPPRESS)

    command = commands.add_parser("table", parents=[files])
    command.set_defaults(act=table)
    option = command.add_argument
    option("--reference", type=lambda path: Version.parse(f"reference={path}"), metavar="PATH")
    option(
        "--rows",
        nargs="+",
        choices=ROWS,
        default=["main", "largest", "saves", "ocean", "ocean-auto", "rate"],
    )

    args = parser.parse_args()
    args.act(args)


if __name__ == "__main__":
    main()
