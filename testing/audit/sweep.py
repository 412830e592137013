"""Runs audits of every shape side by side, and gives one verdict on them all.

    python sweep.py --seed 100 --minutes 9 --out FOLDER

It exits with 1 if a promise was broken. It exits with 2 if a run had no verdict, if there were too
few faults, or if one of the situations of occurred.py never came about.
"""

import argparse
import json
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

# The options of each run, beside its seed. Their lasting faults have no exception in the promises.
RUNS = [
    "--shape apart --cores 4 --lasting none",
    "--shape shared --cores 2 --durable --lasting preemptible_stay_dead,zone_stays_dead",
    "--shape five --cores 3 --lasting none --models zoned mpi coupled filed",
    "--shape four --cores 8 --lasting none --models fused zoned fold graph coupled",
    "--shape three --cores 1 --lasting none --models driven mpi filed laden forced",
    "--shape apart --cores 2 --models filed mpi --lasting zone_stays_dead,most_logs_just_old",
    "--shape shared --cores 2 --models coupled zoned uneven fold mpi "
    "--lasting steady_churn,all_logs_old,stuck_task,zone_stays_dead",
    "--shape shared --cores 3 --lasting provisional_holders_lost,machine_stutters,disk_stays_full,"
    "link_down,machine_and_controller_dead",
    # These aim at what the others seldom meet: woken writers, recalls, and ghost zones.
    "--shape shared --cores 2 --lasting writer_outlasts_its_job --models filed "
    "--storm wake_replaced_writer,pause_controller,restart_controller,pause_worker,"
    "pause_driver,drain",
    "--shape four --cores 4 --lasting none --models fold uneven graph fused --cap 2 "
    "--storm slow_capped_job,kill_worker,pause_worker,pause_controller,hang_disk,kill_driver",
    "--shape four --cores 2 --lasting none --models zoned zoned coupled "
    "--storm kill_worker,pause_worker,pause_machine,restart_node,cut_link,drain,zone_loses_power",
]


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--seed", type=int, required=True, help="of the first run")
    parser.add_argument("--minutes", default="9", help="how long to go on starting faults")
    parser.add_argument("--faults", type=int, default=2000, help="the fewest that will do")
    parser.add_argument("--stencil", help="the program")
    parser.add_argument("--out", type=Path, required=True, help="a new folder for the records")
    return parser.parse_args()


def run_all(args: argparse.Namespace) -> dict[int, int]:
    """The exit code of each seed."""
    args.out.mkdir(parents=True)
    audits = {}
    for seed, options in enumerate(RUNS, args.seed):
        words = [Path(__file__).with_name("audit.py"), "--seed", seed, *options.split()]
        words += ["--minutes", args.minutes, "--out", args.out / str(seed)]
        words += ["--stencil", args.stencil] * bool(args.stencil)
        with open(args.out / f"{seed}.log", "wb") as log:
            audits[seed] = subprocess.Popen(
                [sys.executable, *map(str, words)], stdout=log, stderr=log, start_new_session=True
            )
        time.sleep(2)
    return {seed: audit.wait() for seed, audit in audits.items()}


def main() -> int:
    args = parse()
    codes, faults, met, caught, untried = run_all(args), 0, Counter(), set(), set()
    for seed in codes:
        print(seed, *(args.out / f"{seed}.log").read_text().splitlines()[-1:])
        if (path := args.out / str(seed) / "summary.json").exists():
            summary = json.loads(path.read_text())
            faults += sum(summary["faults"].values())
            met.update(summary["occurred"])
            caught.update(summary["caught"])
            untried.update(summary["untried"])
    for what, count in {"faults": faults, **met}.items():
        print(f"{count:7} {what}")
    print("No record could be doctored for:", sorted(untried - caught) or "none")
    if 1 in codes.values():
        print("BROKEN: see the logs of those seeds.")
        return 1
    if any(codes.values()) or faults < args.faults or not all(met.values()):
        print("NO VERDICT: a run failed, or too little happened.")
        return 2
    print(f"HELD: every check, in {faults} faults.")
    return 0


if __name__ == "__main__":
    sys.exit(main())
