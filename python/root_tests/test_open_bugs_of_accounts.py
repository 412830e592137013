"""What nodes of another account still get wrong. `docs/known-issues.md` describes it."""

import os
import shutil
import subprocess
from pathlib import Path

import pytest
from test_leaks import Account, shared  # noqa: F401

MODEL = """import stencil
with stencil.Job() as job:
    job.output("out/u.zarr", job.grid((1,), (1,)).field("u")).write()
"""


@pytest.mark.xfail(strict=True, raises=PermissionError, reason="Output under the nodes' account")
def test_output_needs_no_access_lists(shared: Path) -> None:  # noqa: F811
    ann, nodes = Account(shared, 47311), Account(shared, 47312)
    (shared / "model.py").write_text(MODEL)
    (out := shared / "out").mkdir()
    # That file system has no access lists.
    subprocess.run(["mount", "-t", "ramfs", "-o", "mode=777", "none", out], check=True)
    try:
        with nodes.cluster():
            ann.make_folder(ann.lab, 0o700)
            for name in "client.access", "controllers":
                os.chown(shutil.copy(nodes.lab / name, ann.lab), ann.number, ann.number)
            driver = ann.start("run", "model.py")
            errors = driver.communicate()[1]
    finally:
        subprocess.run(["umount", "--lazy", out], check=True)
    if "cannot write the output folder" in errors and "Permission denied" in errors:
        raise PermissionError(errors)
    assert driver.returncode == 0, errors
