"""A folder to which a user has copied one export over another."""

import re
import shutil
from contextlib import suppress
from pathlib import Path

import pytest
from test_exports import fail_at, name  # noqa: F401 (a fixture)

import stencil


@pytest.fixture
def exports(cluster, name: str) -> tuple[Path, Path]:  # noqa: F811
    """Two exports of one model, the older of which has been copied to `latest`."""
    older = fail_at(cluster, name, 3, 1)
    shutil.copytree(older, "latest")
    return older, fail_at(cluster, name, 5, 1, options=("--resume-from", "exports"))


def test_a_copy_that_lacks_any_one_file_of_the_newer_export_is_refused(exports) -> None:
    older, newer = exports
    files = [it.relative_to(newer) for it in newer.rglob("*") if it.is_file()]
    changed = [it for it in files if (older / it).read_bytes() != (newer / it).read_bytes()]
    changed.remove(Path("zarr.json"))
    assert len(changed) >= 3
    for file in changed:
        shutil.copytree(newer, "latest", dirs_exist_ok=True)
        stencil.open_checkpoint("latest")
        shutil.copy(older / file, "latest" / file)
        with pytest.raises(stencil.BadInput, match=r"files of two exports|it is too short"):
            stencil.open_checkpoint("latest")


@pytest.mark.parametrize(
    ("skipped", "words"), [((), "holds another export"), (("stencil*",), "files of two exports")]
)
def test_a_copy_between_the_resume_and_its_loading_fails_the_job(
    cluster,
    name: str,  # noqa: F811
    exports,
    skipped: tuple[str, ...],
    words: str,
) -> None:
    cluster.run("resume", "latest", "--name", f"{name}-again")
    ignore = shutil.ignore_patterns(*skipped)
    shutil.copytree(exports[1], "latest", dirs_exist_ok=True, ignore=ignore)
    line = "run", "model.py", "--name", f"{name}-again", "--", 9, -1, 1
    assert words in cluster.run(*line, code=1)[1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing ties their files together")
def test_a_mix_of_two_exports_without_lists_of_checksums_is_refused(exports) -> None:
    older, newer = exports
    description = newer / "stencil.json"
    text = description.read_text()
    (newer / re.findall(r'"checksums": "(.*?)"', text)[0]).unlink()
    description.write_text(re.sub(r'"checksums": ".*?", ', "", text))
    for chunk in older.glob("u/c.*"):
        shutil.copy(chunk, newer / "u")
    opened = None
    with suppress(stencil.BadInput):
        opened = stencil.open_checkpoint(newer)
    assert opened is None
