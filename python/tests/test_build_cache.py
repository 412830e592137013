"""`stencil.build` gives the code of the sources, whatever happened during or after other builds."""

from collections.abc import Callable
from pathlib import Path

import pytest

import stencil
from stencil._libraries import compiling

SOURCE = """#include "stencil.h"
#include "rate.h"
int kernel(stencil_task *task) { stencil_contribute(task, 0, RATE); return STENCIL_OK; }"""


@pytest.fixture
def source(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Path:
    (tmp_path / "cache").mkdir()
    monkeypatch.setattr(compiling, "_cache", lambda: tmp_path / "cache")
    (tmp_path / "rate.h").write_text("#define RATE 1\n")
    (tmp_path / "k.c").write_text(SOURCE)
    return tmp_path / "k.c"


def rates(source: Path) -> set[float]:
    """What the kernel gives at the instruction levels."""
    library, found = stencil.build(source), set()
    for level in "x86-64-v2", "x86-64-v3", "x86-64-v4":
        with pytest.MonkeyPatch.context() as patch:
            patch.setenv("STENCIL_LEVEL", level)
            with stencil.Job(reference=True) as job:
                job.graph(1)
                found.add(float(job.launch(library.kernel, reduce="sum")))
    return found


@pytest.mark.parametrize("left", [1, 2], ids=["undone_at_once", "undone_later"])
def test_an_edit_during_a_build_is_not_kept(
    source: Path, monkeypatch: pytest.MonkeyPatch, left: int
) -> None:
    header, wrapper = source.with_name("rate.h"), source.with_name("wrapper")
    wrapper.write_text(f"""
        edit() {{ echo "#define RATE $1" > {header}.new; mv {header}.new {header}; }}
        case "$*" in
        *-mavx*) ;;
        *" -c "*) if mkdir {source.parent}/once; then edit 2; cc "$@"; edit {left}; exit; fi ;;
        esac
        exec cc "$@"
    """)
    monkeypatch.setenv("CC", f"sh {wrapper}")
    assert rates(source) == {left}
    header.write_text("#define RATE 1\n")
    assert rates(source) == {1}


@pytest.mark.parametrize("damage", [lambda _: b"", lambda it: it[:200] + bytes(len(it) - 200)])
def test_an_entry_that_a_power_cut_spoiled_is_compiled_again(
    source: Path, damage: Callable[[bytes], bytes]
) -> None:
    assert rates(source) == {1}
    entries = [*source.with_name("cache").iterdir()]
    assert entries
    for entry in entries:
        entry.write_bytes(damage(entry.read_bytes()))
    assert rates(source) == {1}
