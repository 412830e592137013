"""Runs files of tests side by side, each in a new process, and the longest first.

    run_files.py [--jobs N] [--first NAME] [--record] [FILE...] [-- PYTEST_OPTION...]

So a test never meets the globals or the shared cluster of another file, and always follows the same
tests of its own. A long file is dealt into parts, each of which also gets a process.
"""

import argparse
import math
import os
import re
import shlex
import shutil
import subprocess
import sys
import tempfile
import time
import tomllib
from collections import Counter
from concurrent.futures import ThreadPoolExecutor, as_completed
from pathlib import Path
from typing import NamedTuple

HERE = Path(__file__).parent
DURATIONS = HERE / "durations.toml"
# A part takes about this long at most, and a file that is not listed is taken to.
PART_S = 300
# A test may leave a job open, which sets the exit code of its process. With one xdist worker the
# code is pytest's own, and a crash is reported with its test's name. Other plugins import too much.
PYTEST = "-m pytest -q -rfE -n 1 --disable-plugin-autoload -p xdist -p timeout -p no:cacheprovider"
PASSED = (0, 5)  # The second means that the options left no test in this part.


class Part(NamedTuple):
    file: Path
    number: int
    of: int
    expected_s: float

    @property
    def words(self) -> list[str]:
        """The arguments with which pytest runs it."""
        return [os.path.relpath(self.file), *[f"--part={self.number}/{self.of}"] * (self.of > 1)]


class Outcome(NamedTuple):
    part: Part
    has_passed: bool
    output: str
    seconds: float


def plan(files: list[Path], durations: dict[str, float], first: str | None) -> list[Part]:
    """The parts of these files, in the order in which they begin."""
    parts = []
    for file in files:
        seconds = durations.get(file.stem, PART_S)
        count = max(1, math.ceil(seconds / PART_S))
        parts += [Part(file, number + 1, count, seconds / count) for number in range(count)]
    return sorted(parts, key=lambda part: (part.file.stem != first, -part.expected_s))


def run(part: Part, options: list[str]) -> Outcome:
    """Keeps the part's temporary folder only if it fails."""
    folder, began_s = tempfile.mkdtemp(prefix="pytest-"), time.monotonic()
    command = [sys.executable, *PYTEST.split(), f"--basetemp={folder}", *options, *part.words]
    # Not a pipe, which a process that a test has left behind would hold open.
    with tempfile.TemporaryFile("w+", errors="replace") as log:
        code = subprocess.call(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        log.seek(0)
        output = log.read()
    if code in PASSED:
        shutil.rmtree(folder, ignore_errors=True)
    return Outcome(part, code in PASSED, output, time.monotonic() - began_s)


def tally(outcomes: list[Outcome]) -> Counter[str]:
    """The sums of pytest's last lines, such as "3 passed, 1 xfailed in 2.50s"."""
    counts: Counter[str] = Counter()
    for outcome in outcomes:
        for line in re.findall(r"^(\d+ \w+.*) in [\d.]+s", outcome.output, re.M)[-1:]:
            for number, kind in re.findall(r"(\d+) ([a-z ]+)", line):
                counts[{"warning": "warnings", "error": "errors"}.get(kind, kind)] += int(number)
    return counts


def record(outcomes: list[Outcome], durations: dict[str, float]) -> None:
    measured: Counter[str] = Counter()
    for outcome in outcomes:
        measured[outcome.part.file.stem] += math.ceil(outcome.seconds)
    entries = sorted((durations | measured).items())
    lines = [f"{name} = {seconds}\n" for name, seconds in entries if (HERE / f"{name}.py").exists()]
    heading = "# The seconds that each file takes. `run_files.py --record` writes this.\n"
    DURATIONS.write_text(heading + "".join(lines))


def main(words: list[str]) -> int:
    end = words.index("--") if "--" in words else len(words)
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--first", help="the name of a file that begins before the others")
    parser.add_argument("--record", action="store_true", help=f"update {DURATIONS.name}")
    parser.add_argument("files", type=Path, nargs="*", default=sorted(HERE.rglob("test_*.py")))
    given, options = parser.parse_args(words[:end]), words[end + 1 :]
    durations = tomllib.loads(DURATIONS.read_text())
    parts, outcomes = plan(given.files, durations, given.first), []
    pool = ThreadPoolExecutor(given.jobs)
    try:
        for done in as_completed([pool.submit(run, part, options) for part in parts]):
            outcomes.append(outcome := done.result())
            verdict = "passed" if outcome.has_passed else "FAILED"
            line = f"{shlex.join(outcome.part.words)} {verdict} in {outcome.seconds:.0f} s"
            details = "" if outcome.has_passed else outcome.output
            print(f"{details}[{len(outcomes)}/{len(parts)}] {line}", flush=True)
    finally:
        pool.shutdown(cancel_futures=True)
    if given.record:
        record(outcomes, durations)
    failed = [outcome for outcome in outcomes if not outcome.has_passed]
    for outcome in failed:
        print(*re.findall(r"^(?:FAILED|ERROR) .*", outcome.output, re.M), sep="\n")
        print("    To repeat it: pytest", shlex.join([*options, *outcome.part.words]))
    counts = tally(outcomes)
    print(", ".join(f"{number} {kind}" for kind, number in counts.most_common()) or "No test ran")
    return 1 if failed or not counts else 0


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
