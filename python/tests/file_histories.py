"""Random programs in which tasks keep their state in files, and faults that strike inside tasks.

Run as a script, it is the driver of one seed. Each partition has a folder of its own, and adds a
digest of all that it sees there to a field. A task may do anything to its own files, reads those of
the step before, and only writes `latest` and its log.
"""

import dbm.dumb
import functools
import json
import os
import random
import shelve
import shutil
import sys
import tempfile
import time
import zlib
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import TextIO

import stencil

PARTITIONS, STEPS, DEEDS, FAULTS = 3, 10, 5, 3
NAMES = "a", "b", "c", "in/a", "in/b"
VERBS = "write write update append log read earlier rename remove draft folder mode latest shelve"


@functools.cache
def open_log(path: str) -> TextIO:
    return open(path, "a")


def act(verb: str, path: Path, other: Path, home: Path, text: str, stop: Callable[[], None]) -> str:
    """Does one deed, and returns what it has seen. It may `stop` while it has a file open."""
    if verb in ("write", "update") or (verb == "append" and path.exists()):
        with open(path, {"write": "w", "update": "r+", "append": "a"}[verb]) as file:
            print(text, file=file, flush=True)
            stop()
            print(text, file=file)
            return str(file.tell())
    elif verb == "log":
        print(text, file=open_log(str(home.with_name("log"))), flush=True)
    elif verb == "latest":
        with open(home.with_name("latest"), "w") as file:
            print(text, file=file, flush=True)
            stop()
    elif verb in ("read", "earlier"):
        path = home.with_name(str(int(home.name) - (verb == "earlier"))) / path.relative_to(home)
        return f"{path.stat().st_mode} {path.read_text()}"
    elif verb == "rename":
        path.replace(other)
    elif verb == "remove":
        path.unlink()
    elif verb == "draft":
        with tempfile.NamedTemporaryFile("w", dir=path.parent, delete=False) as draft:
            draft.write(text)
        stop()
        os.replace(draft.name, path)
    elif verb == "folder":
        (shutil.rmtree if (home / "in").exists() else os.mkdir)(home / "in")
    elif verb == "mode":
        path.chmod(path.stat().st_mode ^ 0o100)
    elif verb == "shelve":
        with shelve.Shelf(dbm.dumb.open(str(home / "shelf"))) as shelf:
            shelf[text] = shelf["count"] = shelf.get("count", 0) + 1
            stop()
            return str(sorted(shelf.items()))
    return ""


def run_task(seed: int, step: int, partition: int, stop: Callable[[int], None]) -> int:
    draw, home, seen = (
        random.Random(f"{seed} {step} {partition}"),
        Path(f"tiles/{partition}/{step}"),
        "",
    )
    (home / "in").mkdir(parents=True)
    for deed in range(DEEDS):
        verb, names = draw.choice(VERBS.split()), draw.sample(NAMES, 2)
        text = f"{step}.{deed}" * draw.randint(1, 3)
        with suppress(FileNotFoundError):
            here = functools.partial(stop, deed)
            seen += verb + act(verb, home / names[0], home / names[1], home, text, here)
        stop(deed)
    return zlib.crc32(f"{seen} {sorted(os.listdir(home))}".encode())


def prepare(folder: Path) -> None:
    for partition in range(PARTITIONS):
        (folder / f"tiles/{partition}/-1").mkdir(parents=True)
        (folder / f"tiles/{partition}/-1/a").write_text("before\n")


def run_serially(seed: int) -> list[int]:
    sums = []
    for partition in range(PARTITIONS):
        sums.append(sum(run_task(seed, step, partition, lambda _: None) for step in range(STEPS)))
        if open_log.cache_info().currsize:
            open_log(f"tiles/{partition}/log").close()
        open_log.cache_clear()
    return sums


def files_in(folder: Path) -> dict[str, tuple[int, bytes | None]]:
    return {
        str(it.relative_to(folder)): (it.stat().st_mode, it.read_bytes() if it.is_file() else None)
        for it in (folder / "tiles").rglob("*")
    }


def drive(seed: int, signals: str) -> None:
    """At each fault's place, a task links `stop-N` to its worker's id, and waits for `go-N`."""
    draw = random.Random(seed)
    steps = sorted(draw.sample(range(STEPS), FAULTS))
    places = [(it, draw.randrange(PARTITIONS), draw.randrange(DEEDS)) for it in steps]

    def kernel(u, task):
        def stop(deed: int) -> None:
            if (place := (task.iteration, task.partition, deed)) in places:
                with suppress(FileExistsError):
                    os.symlink(str(os.getppid()), f"{signals}/stop-{places.index(place)}")
                    while not os.path.exists(f"{signals}/go-{places.index(place)}"):
                        time.sleep(0.01)

        u += run_task(seed, task.iteration, task.partition, stop)

    with stencil.Job(checkpoint_every=3600) as job:
        u = job.grid((PARTITIONS,), (PARTITIONS,)).field("u")
        for _ in job.steps(STEPS):
            job.launch(kernel, stencil.write(u), stencil.TASK)
            if draw.random() < 0.25:
                job.wait()
        print(json.dumps(u.fetch().tolist()))


if __name__ == "__main__":
    drive(int(sys.argv[1]), sys.argv[2])
