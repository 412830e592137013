"""Every call of the C and Fortran interfaces."""

import math
import shutil

import numpy as np
import pytest

import stencil
from stencil import halo, write

in_both_languages = pytest.mark.parametrize("language", ["c", "f"])


@in_both_languages
def test_tiles_parameters_and_sums(job, library, language):
    whole = np.random.default_rng(0).random((7, 9))
    grid = job.grid(whole.shape, (2, 3), halo=2, periodic=True)
    out, u = grid.field("out"), grid.field("u", whole)
    shift = getattr(library, f"{language}_shift")
    total = job.launch(shift, write(out), halo(u), 0.3, 5, reduce="sum")
    moved = np.roll(whole, 1, axis=0) + 0.3 * np.roll(whole, -1, axis=1)
    np.testing.assert_array_equal(out.fetch(), moved + 5 * np.arange(9))
    assert float(total) == math.fsum(moved.flat)


@in_both_languages
def test_lists_and_messages(job, library, language):
    mail = job.graph(3, [(0, 2), (1, 2), (2, 1)]).messages("mail", np.int32)
    got = job.list("got", np.int32)
    for _ in job.steps(2):
        job.launch(getattr(library, f"{language}_send"), write(mail))
        job.launch(getattr(library, f"{language}_receive"), write(got), halo(mail))
    assert [piece.tolist() for piece in got.fetch().values()] == [[], [221], [2, 112]]


def test_fortran_sends_sections_of_any_stride(job, library):
    def keep(got, mail):
        got.items = np.concatenate([*mail.values()])

    whole = np.arange(12.0).reshape(3, 4)
    grid = job.grid(whole.shape, (1, 1), periodic=(True, False))
    mail, got = grid.messages("mail"), job.list("got")
    job.launch(library.f_send_sections, write(mail), grid.field("u", whole))
    job.launch(keep, write(got), halo(mail))
    assert got.fetch()[0].tolist() == [*whole[:, 0], *whole[1, 2::-1]]


@pytest.mark.parametrize(
    ("name", "dtype", "phrase"),
    [
        ("f_send", np.float64, "int32 rather than 1-D float64"),
        ("c_send_three_bytes", np.int32, "3 bytes"),
    ],
)
def test_messages_of_another_type(venue, library, name, dtype, phrase):
    with pytest.raises(stencil.JobFailed, match=phrase), stencil.Job(**venue) as job:
        job.launch(getattr(library, name), write(job.graph(2, [(0, 1)]).messages("mail", dtype)))


def contributing(path, term, prelude=""):
    """Builds a kernel that contributes `term`."""
    linkage = 'extern "C"' if path.suffix == ".cpp" else ""
    path.write_text(f"""#include "stencil.h"
{prelude}
{linkage} int kernel(stencil_task *task) {{
  stencil_contribute(task, 0, {term});
  return STENCIL_OK;
}}""")
    return stencil.build(path, flags=["-std=c++17"] if linkage else []).kernel


@pytest.mark.skipif(not shutil.which("c++"), reason="there is no C++ compiler")
def test_a_rebuilt_library_has_its_own_constants(job, tmp_path):
    job.graph(2)
    for weight in (1, 2):
        table = f"inline constexpr double weights[] = {{{weight}, 10}};"
        kernel = contributing(tmp_path / "k.cpp", "weights[task->partition]", table)
        assert float(job.launch(kernel, reduce="sum")) == weight + 10


def test_loading_a_library_does_not_change_how_numbers_are_rounded(job, tmp_path):
    """Linking with -ffast-math can add an initialiser like this one."""
    prelude = """#include <fenv.h>
__attribute__((constructor)) static void meddle(void) { fesetround(FE_UPWARD); }
static volatile double one = 1;"""
    job.graph(8)
    kernel = contributing(tmp_path / "k.c", "one + 1e-30", prelude)
    assert float(job.launch(kernel, reduce="max")) == 1


TEAMS = """#include <omp.h>
#include "stencil.h"
int teams(stencil_task *task) {
  int threads = 0, items = 0;
  omp_set_num_threads(3);
  omp_set_max_active_levels(2);
  #pragma omp parallel reduction(+:threads)
  threads++;
  #pragma omp parallel num_threads(4) reduction(+:threads)
  threads++;
  #pragma omp parallel for num_threads(4) schedule(dynamic)
  for (int i = 0; i < 8; i++) if (omp_in_parallel()) threads = 100;
  #pragma omp parallel for num_threads(4) reduction(+:items)
  for (int i = 0; i < 8; i++) items++;
  #pragma omp parallel for num_threads(4) schedule(dynamic) reduction(+:items)
  for (int i = 0; i < threads; i++) items++;
  stencil_contribute(task, 0, 100 * threads * omp_get_max_threads() + items);
  return STENCIL_OK;
}"""
BY_HAND = """#include <omp.h>
#include "stencil.h"
int by_hand(stencil_task *task) {
  int items = 0, in_clause = stencil_integer(task, 0);
  omp_set_num_threads(stencil_integer(task, 1));
  #pragma omp parallel num_threads(in_clause) reduction(+:items)
  for (int i = omp_get_thread_num(); i < 8; i += in_clause) items++;
  #pragma omp parallel reduction(+:items)
  for (int i = omp_get_thread_num(); i < 100; i += omp_get_num_threads()) items++;
  stencil_contribute(task, 0, items);
  return STENCIL_OK;
}"""


def test_openmp_has_one_thread_whatever_a_kernel_asks_for(venue, tmp_path):
    (tmp_path / "teams.c").write_text(TEAMS)
    library = stencil.build(tmp_path / "teams.c", flags=["-fopenmp"])
    with stencil.Job(**venue) as job:
        job.graph(2)
        assert float(job.launch(library.teams, reduce="max")) == 210


def test_but_one_that_numbers_its_threads_may_ask_for_no_team(venue, tmp_path):
    (tmp_path / "hand.c").write_text(BY_HAND)
    library = stencil.build(tmp_path / "hand.c", flags=["-fopenmp"])
    with stencil.Job(**venue) as job:
        job.graph(2)
        assert float(job.launch(library.by_hand, 1, 1, reduce="max")) == 108
    refusal = "asks OpenMP for 4 threads.*Remove `num_threads`"
    for threads in (4, 1), (1, 4):
        with pytest.raises(stencil.JobFailed, match=refusal), stencil.Job(**venue) as job:
            job.graph(2)
            job.launch(library.by_hand, *threads, reduce="max")
