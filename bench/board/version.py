"""A build of Stencil, and how to run its commands."""

import argparse
import json
import os
import subprocess
import sys
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Self

Json = dict[str, Any]

SCRIPTS = {
    name: Path(__file__).parents[1] / "python" / f"{name}.py"
    for name in ("tracers", "global_ocean")
}
ANSWER_TIMEOUT_S = 60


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
    def parse(cls, text: str) -> Self:
        label, rest = text.split("=", 1)
        path, *settings = rest.split(",")
        options = tuple(f"--{each}" for each in settings if each[0].islower())
        variables = dict(each.split("=", 1) for each in settings if each[0].isupper())
        if not Path(path).exists():
            raise argparse.ArgumentTypeError(f"{path} does not exist")
        return cls(label, Path(path).resolve(), options, variables)

    def environment(self) -> dict[str, str]:
        packages = filter(None, [str(self.path), os.environ.get("PYTHONPATH")])
        return os.environ | {"PYTHONPATH": os.pathsep.join(packages)} | self.variables

    def command(self, *words: object) -> list[str]:
        program = [sys.executable, "-m", "stencil"] if self.path.is_dir() else [str(self.path)]
        return [*program, *map(str, words)]

    def text(self, line: Sequence[str], timeout: float | None = ANSWER_TIMEOUT_S) -> str:
        """Runs a command line, and returns what it prints."""
        done = subprocess.run(
            line, env=self.environment(), capture_output=True, text=True, timeout=timeout
        )
        if done.returncode:
            raise subprocess.SubprocessError(done.stderr.strip()[-500:] or "it failed silently")
        return done.stdout

    def ask(self, *words: object) -> list[Json]:
        """Runs a command, and returns the objects that it prints."""
        return [json.loads(it) for it in self.text(self.command(*words, "--json")).splitlines()]

    def has_automatic_tiles(self) -> bool:
        return "--tiles" in self.text(self.command("bench", "ocean", "--help"))

    def run_job(self, words: Sequence[object], timeout: float | None = None) -> Json:
        """Runs one of `SCRIPTS` or a workload of `stencil bench`, and returns its report."""
        workload, *options = map(str, words)
        if workload not in SCRIPTS:
            line = self.command("bench", workload, *options, "--json")
        elif self.path.is_dir():
            line = [sys.executable, str(SCRIPTS[workload]), *options]
        else:
            raise subprocess.SubprocessError("this row needs the Python package")
        report: Json = json.loads(self.text(line, timeout).splitlines()[0])
        return report
