"""The preloaded library passes `nc_create` on to the caller's own copy of NetCDF."""

import subprocess
from pathlib import Path

import pytest
from test_driver_files import drive  # noqa: F401
from test_skipped_effects import Drive

LIBRARY = "int nc_create(const char *path, int flags, int *id) { return NUMBER + flags; }"
CALLER = """
int nc_create(const char *, int, int *);
int call(void) { return nc_create("a", 1, 0) + 100; }
int jump(void) { return nc_create("a", 2, 0); }
"""


@pytest.mark.parametrize(
    ("calls", "answer"),
    [
        ("ctypes.CDLL('./a.so').jump()", "12"),
        ("*(ctypes.CDLL(it).call() for it in BOTH)", "111 121"),
    ],
)
def test_it_is_found(drive: Drive, tmp_path: Path, calls: str, answer: str) -> None:  # noqa: F811
    def build(source: str, *options: str) -> None:
        line = "cc", "-O2", "-shared", "-fPIC", "-xc", "-", "-xnone", *options
        subprocess.run(line, input=source.encode(), cwd=tmp_path, check=True)

    for name, number in ("a", 10), ("b", 20):
        build(LIBRARY, f"-DNUMBER={number}", "-o", f"netcdf-{name}.so")
        build(CALLER, str(tmp_path / f"netcdf-{name}.so"), "-o", f"{name}.so")
    assert drive("run", f"begin()\nBOTH = './a.so', './b.so'\nprint({calls})\n")[0] == answer
