"""Short stories of a user who edits scripts, shares outputs, damages exports, breaks the
contract or has no access.

They run one after another beside the other jobs, and meet the same faults. Each result is
recorded with the right one, and with the words of a refusal if one is allowed.
"""

import itertools
import os
import random
import re
import shutil
import signal
import subprocess
import time
import warnings

import numpy as np
import xarray

import ranks
from lab import HERE
from load import json_lines, wait_for

HOST, PATIENCE_S = "op", 400


class Inconclusive(Exception):
    """The trial's set-up did not come about."""


def totals(steps, edited_from=None):
    """The field's value after each step, if the rate is 2 in place of 1 from some step on."""
    return [
        *itertools.accumulate(
            (n + 1) * (1 if edited_from is None or n < edited_from else 2) for n in range(steps)
        )
    ]


def records(values):
    return [[n, value] for n, value in enumerate(values) if n % 4 == 3]


def shown(path):
    with warnings.catch_warnings(action="ignore"), xarray.open_zarr(path, chunks=None) as data:
        return [
            [int(t), *np.unique(x).tolist()]
            for t, x in zip(data["time"].values, data["x"].values, strict=False)
        ]


class Trials:
    def __init__(self, lab, load, seed):
        self.lab, self.load, self.rng = lab, load, random.Random(f"trials {seed}")

    def run(self):
        for trial in itertools.cycle(
            [
                self.images,
                self.checks,
                self.strangers,
                self.tallies,
                self.branches,
                self.replay,
                self.draws,
                self.crash,
                self.branches,
            ]
        ):
            wait_for(lambda: not self.load.is_held, PATIENCE_S)
            if self.load.is_ending:
                return
            name = f"trial-{next(self.load.numbers)}"
            self.folder = self.lab.folder / "jobs" / name
            self.folder.mkdir()
            try:
                trial(name)
            except Inconclusive as why:
                self.lab.record("inconclusive", job=name, why=str(why))
                self.load.request("cancel", name, name)

    def start(self, name, words, *options):
        """Runs the script until it has opened its job, or has been refused for another reason
        than a lack of leader."""
        log = self.folder / f"driver-{name}.log"
        for _ in range(30):
            with open(log, "wb") as file:
                driver = self.lab.spawn(
                    HOST,
                    "run",
                    HERE / "trial.py",
                    "--name",
                    name,
                    *options,
                    "--",
                    *words,
                    stdout=file,
                    stderr=file,
                )
            driver.log = log
            wait_for(
                lambda it=driver: it.poll() is not None or "opened\n" in log.read_text(), PATIENCE_S
            )
            if (
                "opened\n" in log.read_text()
                or driver.poll() not in (3, 4)
                or not re.search("leader|leads|unknown|reach", log.read_text())
            ):
                break
        return driver

    def finish(self, driver):
        """The exit code, the result, and all that was said."""
        wait_for(lambda: driver.poll() is not None, PATIENCE_S)
        driver.kill()
        code, said = driver.wait(), driver.log.read_text()
        return code, next(iter(re.findall("^result (.*)", said, re.M)), None), said[-1500:]

    def status(self, name):
        return next((job for job in self.load.view["jobs"] if job["name"] == name), {})

    def reach(self, name, iteration):
        if not wait_for(lambda: self.status(name).get("iteration", 0) >= iteration, PATIENCE_S):
            raise Inconclusive(f"it did not reach iteration {iteration}")

    def export(self, name, iteration):
        self.reach(name, iteration)
        for _ in range(5):
            done = self.lab.command(
                HOST,
                "export",
                name,
                folder := self.folder / f"export-{iteration}",
                "--json",
                timeout=120,
            )
            answer = next(iter(json_lines(done.stdout)), {})
            if (
                done.returncode == 0
                and answer["iteration"] >= iteration
                and not answer.get("inside_iteration")
            ):
                return folder, answer["iteration"]
        raise Inconclusive(f"it was not exported: {done.stderr}")

    def note(self, kind, job, code, said, got, right, refusal=None):
        self.lab.record(
            "trial", kind=kind, job=job, code=code, said=said, got=got, right=right, refusal=refusal
        )
        if code != 0 and wait_for(lambda: self.status(job), 1):
            self.load.request("cancel", job, job)

    def branches(self, name):
        """A run is exported twice. An edited script goes on from the first export, and then the
        original from the second."""
        output = self.folder / "out.zarr"
        driver = self.start(name, ["count", 1, 10**6, output])
        try:
            first, fork = self.export(name, 6)
            second, last = self.export(name, fork + 10)
        finally:
            any(self.load.request("cancel", name, name) for _ in range(30))
            self.finish(driver)
        steps = last + 12
        original, edited = totals(steps), totals(steps, fork)

        code, result, said = self.finish(
            self.start(job := name + "-edited", ["count", 2, steps, output], "--resume-from", first)
        )
        self.note(
            "resume by an edited script",
            job,
            code,
            said,
            [result, *shown(output)],
            [str(edited[-1]), *records(edited)],
        )
        if code != 0:
            return

        code, result, said = self.finish(
            self.start(
                job := name + "-shared", ["count", 1, steps, output], "--resume-from", second
            )
        )
        right = [None, *records(edited)] if code else [str(original[-1]), *records(original)]
        self.note(
            "resume into a changed output",
            job,
            code,
            said,
            [result, *shown(output)],
            right,
            "out.zarr",
        )

        shutil.copytree(second, damaged := self.folder / "damaged")
        chunk = self.rng.choice(sorted(damaged.glob("*/x/c.*")))
        if self.rng.random() < 0.5:
            chunk.unlink()
        else:
            chunk.write_bytes(bytes([(data := chunk.read_bytes())[0] ^ 1]) + data[1:])
        code, result, said = self.finish(
            self.start(job := name + "-damaged", ["count", 1, steps], "--resume-from", damaged)
        )
        self.note(
            "resume from a damaged export",
            job,
            code,
            said,
            result,
            None if code else str(original[-1]),
            "damaged/",
        )

    def tallies(self, name):
        """Tasks count their steps in files, and go on beyond an export, which is then resumed."""
        (files := self.lab.folder / "shared" / name).mkdir()
        for partition in range(4):
            (files / f"tally-{partition}-0").write_text("0")
        driver = self.start(name, ["tally", files, 10**6])
        try:
            export, iteration = self.export(name, 6)
            self.reach(name, iteration + 5)
        finally:
            any(self.load.request("cancel", name, name) for _ in range(30))
            self.finish(driver)
        steps = iteration + 12
        code, result, said = self.finish(
            self.start(job := name + "-resumed", ["tally", files, steps], "--resume-from", export)
        )
        self.note(
            "resume beside later files",
            job,
            code,
            said,
            result,
            None if code else str(steps),
            "tally-",
        )

    def images(self, name: str) -> None:
        """An MPI job goes on beyond an export and is cancelled. Its resume must undo what it
        wrote meanwhile."""
        (files := self.lab.folder / "shared" / name).mkdir()
        spec = {
            "ranks": 3,
            "steps": 300,
            "salt": self.rng.randrange(1 << 22),
            "program": str(self.lab.folder / "ranks"),
            "stencil": self.lab.stencil,
        }

        def start(job: str, *options: object) -> subprocess.Popen:
            with open(log := self.folder / f"driver-{job}.log", "wb") as file:
                driver = self.lab.spawn(
                    HOST,
                    "mpirun",
                    "-n",
                    spec["ranks"],
                    "--name",
                    job,
                    "--use-workers",
                    1,
                    "--wdir",
                    files,
                    *options,
                    spec["program"],
                    spec["steps"],
                    spec["salt"],
                    ranks.STEP_US,
                    stdout=file,
                    stderr=file,
                )
            driver.log = log
            return driver

        driver = start(name)
        try:
            wait_for(
                lambda: driver.poll() is not None or "step 12 " in driver.log.read_text(),
                PATIENCE_S,
            )
            if driver.poll() is not None:
                raise Inconclusive(f"it ended before its export: {driver.log.read_text()[-300:]}")
            export, _ = self.export(name, 1)
            time.sleep(1)
        finally:
            any(
                driver.poll() is not None or self.load.request("cancel", name, name)
                for _ in range(30)
            )
            self.finish(driver)
        for _ in range(30):
            code, _, said = self.finish(start(job := name + "-resumed", "--resume-from", export))
            if code != 3 or not said.startswith("error: no controller leads"):
                break
        got, right = (
            (None, None) if code else (ranks.files_in(files), ranks.expected(spec)["files"])
        )
        self.note("resume of ranks", job, code, said, got, right)

    def lose_worker(self, name, kernel):
        """The result is the field's sum less the sum of the values that the driver was told."""
        driver = self.start(name, [kernel, stop := self.folder / "stop"])
        wait_for(
            lambda: driver.poll() is not None or self.status(name).get("iteration", 0) > 20,
            PATIENCE_S,
        )
        for worker in (each["worker"] for each in self.status(name).get("workers", [])):
            if pid := self.lab.worker_pid(worker):
                self.lab.record("fault", kind="kill_worker", targets=[worker])
                self.lab.signal(pid, signal.SIGKILL)
        time.sleep(1)
        stop.touch()
        return self.finish(driver)

    def replay(self, name):
        code, result, said = self.lose_worker(name, "gamble")
        self.note(
            "replay that differs", name, code, said, result, None if code else "0", "`gamble`"
        )

    def draws(self, name):
        code, result, said = self.lose_worker(name, "draw")
        self.note("replay of random draws", name, code, said, result, "0")

    def crash(self, name):
        code, result, said = self.finish(self.start(name, ["crash", self.folder / "stop"]))
        self.note(
            "kernel that crashes", name, code, said, [result, code != 0], [None, True], "`crash`"
        )

    def checks(self, name):
        for kernel, refusal in (("gamble", "`gamble`"), ("draw", None)):
            done = self.lab.command(
                HOST,
                "run",
                HERE / "trial.py",
                "--check",
                "--",
                kernel,
                self.folder / "stop",
                4,
                timeout=120,
                cwd=self.folder,
            )
            self.note(
                f"check of {kernel}",
                name,
                done.returncode,
                done.stdout + done.stderr,
                done.returncode != 0,
                bool(refusal),
                refusal,
            )

    def strangers(self, name):
        """Access files are private. One that is not, or is another cluster's, submits nothing."""
        ours, loose, other = (
            self.lab.folder / "cluster",
            self.folder / "loose",
            self.folder / "other",
        )
        modes = {oct(path.stat().st_mode & 0o777) for path in ours.glob("*.access")}
        self.note("modes of access files", name, 0, "", sorted(modes), ["0o600"])
        shutil.copytree(ours, loose)
        for path in loose.glob("*.access"):
            os.chmod(path, 0o644)
        listed = ",".join(f"{self.lab.ip(host)}:7070" for host in self.lab.controllers)
        assert (
            self.lab.command(HOST, "init", "--cluster", other, "--controllers", listed).returncode
            == 0
        )
        for folder in (loose, other):
            done = self.lab.command(
                HOST,
                "submit",
                "--cluster",
                folder,
                "--name",
                name,
                "--workers",
                1,
                "--",
                "sleep",
                1,
            )
            time.sleep(1)
            self.note(
                f"submission with {folder.name} access files",
                name,
                done.returncode,
                done.stderr,
                [done.returncode != 0, self.status(name)],
                [True, {}],
                ".",
            )
            shutil.rmtree(folder)
