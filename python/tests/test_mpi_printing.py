"""Every line that a rank prints is shown."""

import fcntl
import os
import struct
import termios

import pytest
from mpi_lab import build_loop
from support import PATIENCE_S, run, start, wait_for


@pytest.mark.parametrize(
    ("ending", "code"),
    [
        ("MPI_Finalize(); return me == 1 ? 3 : 0", 3),
        ("MPI_Recv(0, 0, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE)", 1),
    ],
)
def test_a_failed_job_shows_all_that_its_ranks_printed(where, tmp_path, ending, code):
    build_loop(tmp_path, before=rf'for (int i = 0; i < 100; i++) printf("%d %d\n", me, i);{ending}')
    printed, _ = run("mpirun", *where, "-n", 6, "./model", cwd=tmp_path, code=code)
    assert printed.splitlines() == [f"{rank} {line}" for rank in range(6) for line in range(100)]


def test_a_stream_that_is_opened_again_loses_nothing(where, tmp_path):
    each = r"""printf("%d a\n", step), dprintf(log, "%d b\n", step), ftruncate(log, 0);
    if (step == 99) break"""
    build_loop(tmp_path, before='puts("first"); int log = creat("/dev/stdout", 0644)', each=each)
    printed, _ = run("mpirun", *where, "-n", 1, "./model", cwd=tmp_path)
    assert printed.splitlines() == ["first", *(f"{n} {it}" for n in range(100) for it in "ab")]


def test_a_full_pipe_is_waited_for(where, tmp_path):
    build_loop(tmp_path, before='printf("%300000s", "")', each="break")
    line = "mpirun", *where, "-n", 1, "./model"
    reader, writer = os.pipe()
    os.set_blocking(writer, False)
    with start(*line, cwd=tmp_path, stdout=writer), open(reader) as pipe:
        os.close(writer)
        full = struct.pack("i", fcntl.fcntl(reader, fcntl.F_GETPIPE_SZ))
        wait_for(lambda: fcntl.ioctl(reader, termios.FIONREAD, full) == full)
        assert len(pipe.read()) == 300000


def test_a_failed_write_is_reported_and_a_rerun_shows_the_lines(own_cluster, tmp_path):
    build_loop(tmp_path, before='puts("result")', each="break")
    line = "mpirun", "--cluster", own_cluster.folder, "--name", "job", "-n", 1, "./model"
    with open(os.memfd_create("sealed", os.MFD_ALLOW_SEALING)) as sealed:
        fcntl.fcntl(sealed, fcntl.F_ADD_SEALS, fcntl.F_SEAL_GROW)
        driver = start(*line, cwd=tmp_path, stdout=sealed)
    assert "cannot write what the ranks" in driver.communicate(timeout=PATIENCE_S)[1]
    assert driver.returncode and run(*line, cwd=tmp_path)[0] == "result\n"
