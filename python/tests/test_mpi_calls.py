"""The MPI library and its compilers. Results come from Open MPI, or from the documented rules."""

import os
import re
import subprocess
from pathlib import Path

import pytest
from mpi_lab import build_loop, running
from mpi_scenarios import generate
from support import HERE, PATIENCE_S, finish, run, start

OPEN_MPI = "mpirun --allow-run-as-root --oversubscribe --bind-to none --mca mpi_yield_when_idle 1"
# Open MPI 4.1.4's default code for files gave five results in six runs of one program.
OPEN_MPI += " --mca io ^ompio"
SHAPES = [("c", 1), ("c", 4), ("c", 7), ("mpif.h", 2), ("mpi", 3), ("mpi_f08", 5)]
SEEDS = range(int(os.environ.get("MPI_SEEDS", len(SHAPES))))


@pytest.fixture(scope="module", autouse=True)
def cache(tmp_path_factory):
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("XDG_CACHE_HOME", str(tmp_path_factory.mktemp("cache")))
        yield


@pytest.fixture(scope="module")
def rules(cache, tmp_path_factory):
    """Runs a case of mpi_rules.c."""
    folder = tmp_path_factory.mktemp("rules")
    run("mpicc", "-Wall", "-Werror", HERE / "mpi_rules.c", cwd=folder)
    return lambda *case, ranks=4, code=0: run(
        "mpirun", "--reference", "-n", ranks, "./a.out", *case, cwd=folder, code=code
    )


@pytest.mark.parametrize("seed", SEEDS)
def test_a_generated_program_writes_what_it_does_under_open_mpi(seed, tmp_path):
    language, ranks = SHAPES[seed % len(SHAPES)]
    compiler, name, *options = ["mpicc", "p.c"] if language == "c" else ["mpif90", "p.f90"]
    if language != "c":
        options = ["-ffree-line-length-none", "-fallow-argument-mismatch"]
    (tmp_path / name).write_text(generate(language, ranks, seed))
    build = [compiler, "-w", *options, f"../{name}"]
    theirs, ours = tmp_path / "theirs", tmp_path / "ours"
    theirs.mkdir(), ours.mkdir()
    variables = {**os.environ, "TMPDIR": str(theirs)}
    for line in build, [*OPEN_MPI.split(), "-n", str(ranks), "./a.out"]:
        subprocess.run(line, cwd=theirs, env=variables, check=True, input=b"", timeout=PATIENCE_S)
    run(*build, cwd=ours)
    run("mpirun", "--reference", "-n", ranks, "./a.out", cwd=ours)
    expected, found = (
        {it.name: it.read_bytes() for it in at.glob("out.*")} for at in (theirs, ours)
    )
    assert len(expected) > ranks and found.keys() == expected.keys()
    for name, content in expected.items():
        assert found[name].split(b"\n") == content.split(b"\n"), name


OBJECTS = """
#ifndef LAST
#define LAST -1
#endif
#define WORLD MPI_COMM_WORLD
unsigned state, sent[6], received[4], sum;
MPI_Request kept[2], brief[2];
MPI_Datatype picked, word;
MPI_Errhandler handler, found;
MPI_Comm odd;
void complain(MPI_Comm *comm, int *code, ...) { abort(); }

/* What this makes, and the receive that it starts, are part of every image. */
void prepare() {
    MPI_Group all, part;
    MPI_Comm_group(WORLD, &all), MPI_Group_range_incl(all, 1, (int[][3]){{3, 1, -2}}, &part);
    MPI_Comm_create_errhandler(complain, &handler), MPI_Comm_set_errhandler(WORLD, handler);
    MPI_Comm_create(WORLD, part, &odd), MPI_Type_match_size(MPI_TYPECLASS_INTEGER, 4, &word);
    MPI_Type_create_indexed_block(2, 2, (int[]){4, 1}, word, &picked), MPI_Type_commit(&picked);
    MPI_Send_init(sent, 1, picked, (me + 1) % 4, 0, WORLD, kept);
    MPI_Recv_init(received, 4, word, (me + 3) % 4, 0, WORLD, kept + 1), MPI_Startall(2, kept);
}

void advance() {
    int count = 0, indexes[2];
    while (count != MPI_UNDEFINED) MPI_Waitsome(2, kept, &count, indexes, MPI_STATUSES_IGNORE);
    for (int i = 0; i < 4; i++) state = state * 31 + received[i] + me;
    for (int i = 0; i < 6; i++) sent[i] = state + i;
    MPI_Startall(2, kept);
    MPI_Scan(MPI_IN_PLACE, &state, 1, MPI_UNSIGNED, MPI_SUM, me % 2 ? odd : MPI_COMM_SELF);
    MPI_Irecv(&sum, 1, word, me ^ 1, 1, WORLD, brief), MPI_Barrier(WORLD);
    if (me % 2) MPI_Rsend(&state, 1, word, me ^ 1, 1, WORLD);
    else MPI_Irsend(&state, 1, word, me ^ 1, 1, WORLD, brief + 1), MPI_Request_free(brief + 1);
    MPI_Wait(brief, MPI_STATUS_IGNORE), MPI_Barrier(WORLD), MPI_Comm_get_errhandler(WORLD, &found);
    state += sum + (found == handler), MPI_Errhandler_free(&found);
    if (step == LAST) creat("end", 0644);
}"""
ENDING = """
MPI_Waitall(2, kept, MPI_STATUSES_IGNORE), MPI_Request_free(kept), MPI_Request_free(kept + 1);
MPI_Reduce(&state, &sum, 1, MPI_UNSIGNED, MPI_BXOR, 0, WORLD);
if (!me) printf("%d %u", step - 1, sum)"""


def test_lasting_objects_give_open_mpis_result_through_rollbacks(own_cluster, tmp_path):
    build_loop(tmp_path, OBJECTS, "prepare()", "advance()", ENDING)
    with running(own_cluster, tmp_path, ranks=4) as job:
        job.roll_back()
        job.roll_back()
        printed = job.end()
    (tmp_path / "end").unlink()
    build = ["mpicc", "-w", f"-DLAST={printed.split()[0]}", "model.c"]
    options = {"cwd": tmp_path, "input": "", "text": True, "timeout": PATIENCE_S}
    for line in build, [*OPEN_MPI.split(), "-n", "4", "./a.out"]:
        theirs = subprocess.check_output(
            line, env=os.environ | {"TMPDIR": str(tmp_path)}, **options
        )
    assert printed == theirs


def test_every_call_is_in_a_test():
    header = Path(run("mpicc", "--include-folder")[0].strip(), "mpi.h").read_text()
    calls = set(re.findall(r"^(?:int|double) (MPI_\w+)\(", header, re.M))
    sources = [generate(*shape, seed) for seed, shape in enumerate(SHAPES)]
    sources += [(HERE / "mpi_rules.c").read_text(), FIXED_FORM]
    assert len(calls) > 61 and not calls - set(re.findall(r"MPI_\w+", "".join(sources)))


@pytest.mark.parametrize(
    ("case", "printed"),
    [
        ("race", "1 2 3 11 12 13"),
        ("cause", "3 1"),
        ("posted", "1 2 3"),
        ("polling", "1 4"),
        ("farm", "1 2 3 1 2 3 1 2"),
        ("identity", "1 0 1e-06 rank2 5 MPI_SUCCESS Stencil"),
        ("some", "3 2 1"),
        ("large", str(3 << 20)),
        ("synchronous", "1"),
        ("synchronous-to-blocked", "3"),
        ("synchronous-waits", "0 0 1"),
    ],
)
def test_a_result_does_not_depend_on_which_rank_is_slow(rules, case, printed):
    assert [rules(case, slow)[0].strip() for slow in range(4)] == [printed] * 4


def test_every_reduction_adds_in_the_documented_order(rules):
    values = [[1 / (3 + 7 * rank + i) for rank in range(6)] for i in range(20)]
    expected = [((a + b) + (c + d)) + (e + f) for a, b, c, d, e, f in values]
    assert expected != [a + b + c + d + e + f for a, b, c, d, e, f in values]
    assert [*map(float.fromhex, rules("sums", ranks=6)[0].split())] == expected * 3


@pytest.mark.parametrize(
    ("case", "message"),
    [
        ("early", "MPI_Barrier: it was called before MPI_Init"),
        ("deadlock", "deadlock"),
        ("truncated", "sent 8 bytes to a buffer of 4"),
        ("short", "MPI_Bcast: this rank expected 8 bytes, but was sent 4"),
        ("uneven", "MPI_Allreduce: the ranks passed different counts"),
        ("operator", "does not provide this operator for this datatype"),
        ("swapped", "is not an MPI_Datatype"),
        ("nobody", "MPI_Send: there is no rank 4"),
        ("restarted", "MPI_Start: the request is still active"),
        ("abandoned", "MPI_Request_free: wait for a receive"),
        ("ranges", "MPI_Group_range_incl: there is no rank 4"),
        ("null", "the MPI_Comm is null"),
    ],
)
def test_a_bad_call_ends_the_job(rules, case, message):
    assert message in rules(case, code=1)[1]


@pytest.mark.parametrize("ranks", [5, 70])
def test_a_nonblocking_reduction_ends_while_a_rank_waits_elsewhere(rules, ranks):
    assert rules("overlapped", ranks=ranks)[0] == str(ranks)


def test_an_abort_gives_its_code(rules):
    assert "MPI_Abort" in rules("abort", code=7)[1]


def test_a_programs_error_handler_is_called(rules):
    printed, errors = rules("handler", code=6)
    assert "the handler was called: 1 1" in printed and "there is no rank 4" in errors


THREADS = """
#include <iostream>
#include <mpi.h>
int main(int argc, char **argv) {
    int level, threads = 0;
    MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &level);
#pragma omp parallel num_threads(3) reduction(+ : threads)
    threads++;
    std::cout << (level == MPI_THREAD_FUNNELED ? "funneled " : "single ") << threads << std::endl;
    return MPI_Finalize();
}"""


@pytest.mark.parametrize(("option", "printed"), [("-fopenmp", "funneled 1"), ("-O1", "single 1")])
def test_a_program_is_told_the_truth_about_threads(tmp_path, option, printed):
    (tmp_path / "a.cpp").write_text(THREADS)
    run("mpicxx", option, "a.cpp", cwd=tmp_path)
    variables = os.environ | {"OMP_NUM_THREADS": "4"}
    found, errors = run("mpirun", "--reference", "-n", 1, "./a.out", cwd=tmp_path, env=variables)
    assert found.strip() == printed and "OMP_NUM_THREADS is ignored" in errors


PERSISTENT_SECTIONS = """
use mpi
integer :: e, r(2), a(2, 3), b(2, 3)
call MPI_Init(e)
b = 0
call MPI_Send_init(a(1, :), 3, MPI_INTEGER, 0, 0, MPI_COMM_SELF, r(1), e)
call MPI_Recv_init(b(2, :), 3, MPI_INTEGER, 0, 0, MPI_COMM_SELF, r(2), e)
do i = 1, 2
  a = reshape([1, 2, 3, 4, 5, 6], [2, 3]) * i
  call MPI_Startall(2, r, e)
  call MPI_Waitall(2, r, MPI_STATUSES_IGNORE, e)
end do
print *, b
call MPI_Finalize(e)
end"""


def test_persistent_requests_follow_array_sections(tmp_path):
    (tmp_path / "a.f90").write_text(PERSISTENT_SECTIONS)
    run("mpif90", "a.f90", cwd=tmp_path)
    printed, _ = run("mpirun", "--reference", "-n", 1, "./a.out", cwd=tmp_path)
    assert printed.split() == ["0", "2", "0", "6", "0", "10"]


FIXED_FORM = """\
      program old
      implicit none
      include 'mpif.h'
      character*12 name
      integer e, n, t, a(6), b(3)
      data a /1, 2, 3, 4, 5, 6/
      call MPI_Init(e)
      call MPI_Type_hvector(3, 1, 8, MPI_INTEGER, t, e)
      call MPI_Type_commit(t, e)
      call MPI_Gather(a, 1, t, b, 3, MPI_INTEGER, 0, MPI_COMM_SELF, e)
      call MPI_Get_processor_name(name, n, e)
      print '(a, 5i2)', name, n, b, e
      call MPI_Finalize(e)
      end
"""


def test_a_parallel_build_in_steps_shares_a_new_cache(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    (tmp_path / "old.f").write_text(FIXED_FORM)
    for build in [
        start("mpif90", "-O3", "-c", "old.f", f"-o{n}.o", cwd=tmp_path) for n in range(4)
    ]:
        assert finish(build) == ("", "")
    assert run("mpif90", "0.o", cwd=tmp_path) == ("", "")
    printed, _ = run("mpirun", "--reference", "-n", 1, "./a.out", cwd=tmp_path)
    assert printed == "rank0        5 1 3 5 0\n"


def test_what_is_not_provided_is_refused_by_name_in_the_build(tmp_path):
    (tmp_path / "a.f90").write_text("use mpi\ncall MPI_Win_fence(0, 0, i)\nend")
    (tmp_path / "a.c").write_text("#include <mpi.h>\nint main() { MPI_Win_fence(0, 0); }")
    assert "mpi_win_fence" in run("mpif90", "a.f90", cwd=tmp_path, code=1)[1]
    assert "MPI_Win_fence" in run("mpicc", "a.c", cwd=tmp_path, code=1)[1]
    option = "-fdefault-integer-8"
    assert option in run("mpif90", option, "a.f90", cwd=tmp_path, code=2)[1]


def test_the_library_replaces_none_of_a_programs_mathematics():
    def defined(*file):
        return set(
            subprocess.check_output(
                ["nm", "-gj", "--defined-only", "--without-symbol-versions", *file], text=True
            ).split()
        )

    ours = defined(Path(run("mpicc", "--include-folder")[0].strip(), "libstencil_mpi.a"))
    libm = subprocess.check_output(["cc", "-print-file-name=libm.so.6"], text=True).strip()
    assert "MPI_Init" in ours and "cbrt" in defined("-D", libm)
    assert not ours & defined("-D", libm)
