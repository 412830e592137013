"""The runner of these tests runs each once, keeps files apart, and hides no failure."""

import os
import subprocess
import sys
from pathlib import Path

import pytest
from run_files import PART_S, plan
from support import HERE

CLEAN = "import sys\ndef test_it():\n    assert not hasattr(sys, 'left')\n    sys.left = 1\n"


def run(folder: Path, *texts: str) -> subprocess.CompletedProcess[str]:
    files = [folder / f"test_{number}.py" for number in range(len(texts))]
    for file, text in zip(files, texts, strict=True):
        file.write_text(text)
    command = [sys.executable, HERE / "run_files.py", "--jobs", "1", *files]
    variables = os.environ | {"TMPDIR": str(folder)}
    return subprocess.run(command, cwd=folder, env=variables, capture_output=True, text=True)


def test_a_file_does_not_meet_the_globals_of_another(tmp_path: Path) -> None:
    done = run(tmp_path, CLEAN, CLEAN)
    assert (done.returncode, done.stdout.splitlines()[-1]) == (0, "2 passed")


@pytest.mark.parametrize(
    "text",
    ["def test_it(): assert False", "import absent", "import os\ndef test_it(): os._exit(0)"],
    ids=["failure", "import", "exit"],
)
def test_one_bad_file_fails_the_run_and_is_shown_before_the_next(tmp_path: Path, text: str) -> None:
    done = run(tmp_path, text, CLEAN)
    assert done.returncode == 1
    assert done.stdout.index("test_0.py FAILED") < done.stdout.index("test_1.py passed")
    assert "To repeat it: pytest test_0.py" in done.stdout


def test_a_run_with_no_test_fails(tmp_path: Path) -> None:
    assert run(tmp_path, "").returncode == 1


def test_long_files_are_split_and_begin_first() -> None:
    files = [Path(name) for name in ("short", "asked", "long", "new")]
    parts = plan(files, {"short": 2, "asked": 1, "long": 1.5 * PART_S}, first="asked")
    assert [" ".join(part.words) for part in parts] == [
        *("asked", "new", "long --part=1/2", "long --part=2/2", "short")
    ]


def test_the_parts_of_a_file_hold_each_test_once() -> None:
    def collect(*options: str) -> list[str]:
        command = [sys.executable, "-m", "pytest", "-qp", "no:cacheprovider", "--co", __file__]
        lines = subprocess.check_output([*command, *options], text=True).splitlines()
        return [line for line in lines if "::" in line]

    whole, parts = collect(), [collect(f"--part={number}/2") for number in (1, 2)]
    assert all(parts) and sorted(parts[0] + parts[1]) == sorted(whole)
