"""Generated programs that use files, and the script that runs a batch of them as one job.

A program is a list of steps. In each, the driver or the tasks of one launch use a file with Python,
NetCDF, Fortran or a shell. A file holds one number, and an absent one counts as 0. Each actor folds
what it finds into a sum, so that any other order or version changes the outcome.
"""

import ctypes
import functools
import json
import os
import random
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, replace
from pathlib import Path

import netCDF4
import numpy as np
from support import Cluster, wait_for

import stencil

TILES, STEPS = 3, 8
VERBS = ("read", "write", "add", "look", "remove", "rename", "log", "list")
CHANGES = ("write", "add", "remove", "rename")
IN_SHELL = {
    "read": "test ! -e $1 || cat $1",
    "write": "echo $3 >$1",
    "add": "test ! -e $1 || { n=$(cat $1); echo $((n + $3)) 1<>$1; echo $n; }",
    "look": "test ! -e $1 || echo 1",
    "remove": "rm -f $1",
    "rename": "test ! -e $1 || mv $1 $2",
    "log": "echo $3 >>$1",
    "list": "ls ${1%/*} | wc -l",
}


@dataclass(frozen=True)
class Step:
    tiles: tuple[int, ...]
    """Where it is launched. With none, the driver acts."""
    tool: str
    verb: str
    path: str
    """A `#` in it stands for the tile."""
    other: str
    number: int
    waits: bool
    """Whether the driver calls `job.wait()` before it."""
    is_repeated: bool = True
    """Whether a driver that is catching up takes it again."""

    def __repr__(self) -> str:
        return " ".join(map(str, vars(self).values()))


def generate(seed: int) -> list[Step]:
    draw, steps = random.Random(seed), []
    suffix = draw.choice([".txt", ".txt", ".nc"])
    for _ in range(STEPS):
        tiles = draw.choice([(), (draw.randrange(TILES),), (*range(TILES),)])
        verb = draw.choices(VERBS, [5, 5, 3, 1, 1, 2, 1, 2])[0]
        tool = draw.choice(["python", "shell", "fortran"][: 2 if verb == "list" else 3])
        if suffix == ".nc" and verb in ("read", "write", "add"):
            tool = "netcdf"
        is_own = len(tiles) > 1 and draw.random() < (0.9 if verb in CHANGES else 0.3)
        path, other = (f"{seed}/{it}{'#' if is_own else 0}{suffix}" for it in draw.sample("ab", 2))
        path = f"{seed}/log" if verb == "log" else path
        steps.append(Step(tiles, tool, verb, path, other, draw.randint(1, 99), draw.random() < 0.3))
    return steps


def generate_for_driver(seed: int) -> list[Step]:
    """Only the driver acts, and it also counts the lines of its log."""
    steps = [replace(it, tiles=()) for it in generate(seed)]
    steps = [replace(it, path=it.path.replace("#", "0")) for it in steps]
    steps = [replace(it, other=it.other.replace("#", "0")) for it in steps]
    if seed % 3 == 0:
        places = random.Random(seed).sample(range(STEPS), 2)
        for at, verb in zip(places, ["log", "count"], strict=True):
            steps[at] = replace(steps[at], tool="python", verb=verb, path=f"{seed}/log")
    return steps


def follow_guide(steps: list[Step], waits: bool = True) -> list[Step]:
    """Applies the remedies: each tile and each version has its own name, nothing reads a log or
    lists a folder that changes, and the driver `waits` first."""
    mended, newest = [], {}
    for at, step in enumerate(steps):
        path, step = step.path, replace(step, waits=waits)
        if step.verb in CHANGES:
            path = path.replace("0.", "#.") if len(step.tiles) > 1 else path
            own = newest[path] = path.replace("/", f"/{at}")
            newest[path.replace("#", "0")] = own.replace("#", "0")
            tool = "netcdf" if path.endswith(".nc") else step.tool
            step = replace(step, tool=tool, verb="write", path=own)
        elif step.verb == "count":
            step = replace(step, verb="look", path=step.path + "ged")
        elif step.verb == "log":
            # Fortran looks at a file as it opens it.
            step = replace(step, is_repeated=step.tool != "fortran")
        else:
            verb = "look" if step.verb == "list" else step.verb
            step = replace(step, verb=verb, path=newest.get(path, path))
        mended.append(step)
    return mended


def load(path: str) -> int:
    if path.endswith(".txt"):
        return int(Path(path).read_text())
    with netCDF4.Dataset(path) as dataset:
        return int(dataset["number"][...])


def act(tool: str, verb: str, path: str, other: str, number: int) -> int:
    """Takes a step with any tool but Fortran, and returns what that finds."""
    if tool == "shell":
        line = ["sh", "-c", IN_SHELL[verb], "sh", path, other, str(number)]
        return int(subprocess.check_output(line) or 0)
    if verb == "list":
        return len(os.listdir(os.path.dirname(path)))
    if tool == "netcdf" and verb == "write":
        with netCDF4.Dataset(path, "w", format=("NETCDF4", "NETCDF3_CLASSIC")[number % 2]) as it:
            it.createVariable("number", "i4")[...] = number
    elif verb in ("write", "log"):
        with open(path, "a" if verb == "log" else "w") as file:
            file.write(f"{number}\n")
    elif not os.path.exists(path):
        pass
    elif verb == "count":
        return len(Path(path).read_text().split())
    elif verb in ("look", "read"):
        return 1 if verb == "look" else load(path)
    elif verb in ("remove", "rename"):
        os.remove(path) if verb == "remove" else os.replace(path, other)
    elif tool == "netcdf":
        with netCDF4.Dataset(path, "r+") as dataset:
            dataset["number"][...] = (found := int(dataset["number"][...])) + number
        return found
    else:
        with open(path, "r+") as file:
            file.write(f"{(found := load(path)) + number}\n")
        return found
    return 0


def act_in_tile(words: tuple[str, ...], row: int, number: int, sums: np.ndarray, task) -> None:
    found = act(*(it.replace("#", str(task.partition)) for it in words), number)
    sums[0, row] = 3 * sums[0, row] + found


def act_here(step: Step, tile: int, library: str) -> int:
    path, other = (it.replace("#", str(tile)) for it in (step.path, step.other))
    if step.tool != "fortran":
        return act(step.tool, step.verb, path, other, step.number)
    codes = np.array([*f"{path} {other}".encode()], np.int32)
    return ctypes.CDLL(library).act(VERBS.index(step.verb), step.number, len(codes), codes.ctypes)


def run_plainly(steps: list[Step], library: str) -> list[int]:
    """Returns the sum of each tile, and then the driver's."""
    sums = [0] * (TILES + 1)
    for step in steps:
        for tile in step.tiles or [TILES]:
            sums[tile] = 3 * sums[tile] + act_here(step, tile, library)
    return sums


def prepare(seed: int) -> None:
    os.mkdir(str(seed))
    act("python", "write", f"{seed}/a0.txt", "", 100)
    act("netcdf", "write", f"{seed}/a0.nc", "", 100 + seed % 2)


def files_of(seed: int) -> dict[str, object]:
    """What a program has left. A log's lines may repeat, and have no fixed order."""
    return {
        it.name: {*it.read_text().split()} if it.name == "log" else load(str(it))
        for it in Path(str(seed)).iterdir()
    }


def inject(fault: str, mark: Path, job: stencil.Job) -> None:
    """Kills the driver or workers, unless an earlier driver has done so here."""
    if mark.exists():
        return
    mark.touch()
    if fault == "driver":
        os._exit(9)
    cluster = Cluster(os.environ["STENCIL_CLUSTER"], machines=3, cores=1)
    # The driver's own thread would wait for its tasks before it started a program.
    with ThreadPoolExecutor() as pool:
        workers = pool.submit(wait_for, lambda: cluster.pids("worker")).result()
    for pid in workers if fault == "workers" else workers[:1]:
        # The last fault may have killed it.
        with suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)


def run_together(
    programs: list[list[Step]], faults: dict[int, str], library: str
) -> list[list[int]]:
    """Takes the first step of each program, then the second of each, and so on."""
    native, found = stencil.Library(library), [0] * len(programs)
    with stencil.Job(Path.cwd().name) as job:
        grid = job.grid((TILES, len(programs)), (TILES, 1))
        sums, subsets = grid.field("sums"), [job.subset([it]) for it in range(TILES)]
        # Until its first launch, a rerun sees what earlier runs have left, as any script does.
        job.launch(lambda it: None, sums, over=subsets[0])
        for turn, steps in enumerate(zip(*programs, strict=True)):
            if any(step.waits for step in steps):
                job.wait()
            # Launches come last, so a kill repeats them.
            for row, step in sorted(enumerate(steps), key=lambda it: bool(it[1].tiles)):
                over = subsets[step.tiles[0]] if len(step.tiles) == 1 else None
                if not step.tiles:
                    found[row] *= 3
                    if step.is_repeated or not job.is_catching_up:
                        found[row] += act_here(step, TILES, library)
                elif step.tool == "fortran":
                    codes = f"{step.path} {step.other}".encode().ljust(48, b"\0")
                    given = np.array([row, VERBS.index(step.verb), step.number, *codes], float)
                    job.launch(native.act_in_tile, stencil.write(sums), given, over=over)
                else:
                    words = step.tool, step.verb, step.path, step.other
                    kernel = functools.partial(act_in_tile, words, row, step.number)
                    job.launch(kernel, stencil.write(sums), stencil.TASK, over=over)
            if turn in faults:
                inject(faults[turn], Path(f".stencil-fault-{turn}"), job)
        return [[*map(int, it), own] for it, own in zip(sums.fetch().T, found, strict=True)]


if __name__ == "__main__":
    plan = json.loads(Path("plan.json").read_text())
    programs = [[Step(**it) for it in steps] for steps in plan["programs"]]
    print(json.dumps(run_together(programs, dict(plan["faults"]), plan["library"])))
