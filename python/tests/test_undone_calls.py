"""A set-up call is not undone if other code would go on using what it has made."""

from pathlib import Path

import pytest
from support import run
from test_libraries_like_programs import KERNELS, folder, link, put, results  # noqa: F401

import stencil

TOP = """#include <dlfcn.h>
#include <stdio.h>
#include <unistd.h>
void *untracked = (void *)dlopen;
struct Table {{
  double rate = 0;
  int is_gone = 0;
  ~Table() {{ if (((volatile Table *)this)->is_gone++) _exit(9); }}
}};
Table &table() {{ {} Table it; return it; }}
extern "C" {{"""
SCRIPT = """import stencil
kernels = stencil.build("k.cpp")
with stencil.Job() as job:
    u = job.grid((8,), (8,)).field("u")
    job.launch(kernels.setup, 2.0)
    job.launch(kernels.fill, stencil.write(u))
    print(*set(u.fetch()))
"""


@pytest.mark.parametrize("storage", ["static", "thread_local"])
def test_an_object_is_destroyed_once(storage: str) -> None:
    call = 'if (task->partition < 0) puts(""); table().rate = x'
    Path("k.cpp").write_text(KERNELS.format(TOP.format(storage), call, "table().rate") + "}")
    assert run("run", "--reference", put("job.py", SCRIPT))[0].split() == ["2.0"]


def test_a_variable_that_it_sets_is_new_to_each() -> None:
    call = 'if (task->partition >= 0 && !getenv("IS_SET_UP")) rate = x; setenv("IS_SET_UP", "", 1)'
    library = stencil.Library(link("k", KERNELS.format("double rate;", call, "rate")))
    with stencil.Job(reference=True) as job:
        u = job.grid((8,), (8,)).field("u")
        job.launch(library.setup, 2.0)
        assert results(job, u, library.fill) == [2]
