"""Ranks read the true time, and a replay gets the readings of the first run."""

import os
import signal
import time

from mpi_lab import build, build_loop, running
from support import run, wait_for

NEVER = "--checkpoint-every", 10000, "--work-lost-max", "none"
CLOCKS = """
#include <sys/resource.h>
#include <sys/time.h>
#include <time.h>
/* Each rank prints and logs all its readings, and sends them to the others. */
void read_clocks() {
    struct timespec steady;
    struct timeval day;
    struct rusage usage;
    clock_gettime(CLOCK_MONOTONIC, &steady), gettimeofday(&day, 0), getrusage(RUSAGE_SELF, &usage);
    double own[] = {MPI_Wtime(), steady.tv_nsec, day.tv_usec, usage.ru_utime.tv_usec,
                    time(0), clock()};
    /* The number of readings depends on the readings. */
    for (double until = MPI_Wtime() + 1e-4; MPI_Wtime() < until;) own[1]++;
    double sums[6];
    MPI_Allreduce(own, sums, 6, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
    char line[300], name[20];
    for (int i = 1; i < 6; i++) *sums += sums[i];
    sprintf(line, "%d %d %.6f %.6f\\n", me, step, *own, *sums);
    sprintf(name, "log.%d", me);
    int file = open(name, O_WRONLY | O_APPEND | O_CREAT, 0644);
    write(file, line, strlen(line)), close(file), fputs(line, stdout);
}"""


def assert_logs_agree(job, printed, ranks):
    """Lines are printed by the first run of an iteration, and logs are written by the last."""
    for rank in range(ranks):
        logged = job.text(f"log.{rank}").splitlines()
        assert [it for it in printed.splitlines() if it.startswith(f"{rank} ")] == logged
        steps, times = zip(
            *((int(it.split()[1]), float(it.split()[2])) for it in logged), strict=True
        )
        assert [*steps] == [*range(len(steps))] and [*times] == sorted(times)


def advance(job, iterations):
    wanted = wait_for(lambda: job.figure("iteration")) + iterations
    wait_for(lambda: job.figure("iteration") > wanted)


def test_replays_from_the_start_repeat_every_reading_wherever_the_ranks_are(own_cluster, tmp_path):
    build_loop(tmp_path, CLOCKS, each="read_clocks()", after="read_clocks()")
    with running(own_cluster, tmp_path, ranks=5, saving=NEVER) as job:
        for _ in range(2):
            advance(job, 2)
            with job.awaiting("patched"):
                own_cluster.run("move", "job", "--count", 2)
            advance(job, 1)
            with job.awaiting("resumed"):
                os.kill(wait_for(job.ranks)[0], signal.SIGKILL)
        advance(job, 1)
        assert_logs_agree(job, job.end(), ranks=5)


def records_of(export):
    """The folders of records in the job's hidden folder, whose id is in the export's name."""
    pattern = f".stencil-ranks-{next(export.glob('export-*')).name.split('-')[2]}/clocks-*"
    return [it for outer in export.parents for it in outer.glob(pattern)]


def test_old_records_are_dropped_and_a_resume_needs_none(own_cluster, tmp_path):
    build_loop(tmp_path, CLOCKS, each="read_clocks()")
    with running(own_cluster, tmp_path) as job:
        job.roll_back()
        export = job.export()
        job.save()
        job.cancel()
        first = records_of(export)
    with running(own_cluster, tmp_path, "--resume-from", export) as job:
        job.roll_back()
        wait_for(lambda: not any(it.exists() for it in first))
        job.end()
    times = [float(it.split()[2]) for it in job.text("log.0").splitlines()]
    assert first and times == sorted(times)


PAUSE = """
use mpi
integer(8) :: counts(2), rate
real(8) :: began
call MPI_Init(i)
began = MPI_Wtime()
call system_clock(counts(1), rate)
call sleep(1)
call system_clock(counts(2))
print *, MPI_Wtime() - began, real(counts(2) - counts(1), 8) / rate
call MPI_Finalize(i)
end"""


def test_a_pause_is_measured_truly(tmp_path):
    build(tmp_path, PAUSE, "model.f90")
    began = time.time()
    printed, _ = run("mpirun", "--reference", "-n", 1, "./model", cwd=tmp_path)
    by_mpi, by_fortran = map(float, printed.split())
    assert 0.99 < by_mpi < time.time() - began and 0.99 < by_fortran < time.time() - began


def test_a_program_may_use_the_names_of_the_clocks(tmp_path):
    build_loop(tmp_path, "double time = 1, clock = 2;", before='printf("%g", time + clock)')
    (tmp_path / "end").touch()
    assert run("mpirun", "--reference", "-n", 1, "./model", cwd=tmp_path)[0] == "3"
