"""Runs the script of each open bug, and expects it to fail for that bug's reason."""

import os
import re
import signal
import subprocess
import sys
import tempfile
import tomllib
from contextlib import suppress
from pathlib import Path

import pytest

HERE = Path(__file__).parent
CASES = tomllib.loads((HERE / "cases.toml").read_text())
KIT_PATH = f"{HERE}:{HERE.parents[1] / 'python/tests'}"
PATIENCE_S = 420
# A script's processes and mounts end with it, and it cannot signal others. The shell reaps orphans.
ISOLATED = ["unshare", "--pid", "--kill-child", "--mount-proc", "bash", "-c", '"$@"; exit', "bash"]


class StillBroken(Exception):
    """The script has shown its bug."""


def parameters(name, case):
    if case.get("fixed"):
        return pytest.param(name, "", id=name)
    reports = ", ".join(case["reports"])
    mark = pytest.mark.xfail(reason=reports, raises=StillBroken, strict=True)
    return pytest.param(name, case["reason"], id=name, marks=mark)


def run(name, folder):
    script, *words = name.split()
    path = f"{Path(sys.executable).parent}:{os.environ['PATH']}"
    with (
        tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as own,
        (folder / "output").open("w") as output,
        suppress(subprocess.TimeoutExpired),
    ):
        subprocess.run(
            [*ISOLATED, sys.executable, HERE / f"{script}.py", *words],
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=output,
            cwd=HERE.parents[1],
            env=os.environ | {"PATH": path, "PYTHONPATH": KIT_PATH, "TMPDIR": own},
            start_new_session=True,
            preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
            timeout=PATIENCE_S,
        )
    return (folder / "output").read_text(errors="replace")


@pytest.mark.timeout(2 * PATIENCE_S)
@pytest.mark.parametrize("name, reason", [parameters(*it) for it in CASES.items()])
def test_the_promise_holds(name, reason, tmp_path):
    output = run(name, tmp_path)
    verdict = "".join(re.findall(r"^(?:BROKEN|HELD):.*", output, re.MULTILINE)[-1:])
    if verdict.startswith("BROKEN:") and re.search(reason, verdict):
        raise StillBroken(verdict)
    assert verdict.startswith("HELD:"), output


def test_each_script_is_listed_and_each_bug_is_documented():
    scripts = {f"{it.parent.name}/{it.stem}" for it in HERE.glob("*/[a-z]*.py")}
    assert scripts == {name.split()[0] for name in CASES}
    page = (HERE.parents[1] / "docs/known-issues.md").read_text().lower()
    said_to_be_tested = re.findall(r"^- \*\*(.+?)\.\*\*[^†\n]*$", page, re.MULTILINE)
    reports = {report.lower() for case in CASES.values() for report in case.get("reports", ())}
    assert reports <= {*said_to_be_tested}
