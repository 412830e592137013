"""Functions that Numba or JAX compiles give plain Python's answer, or are refused."""

import dataclasses
import functools
import os
import subprocess
import sys
import types

import jax
import numba
import numpy as np
import pytest
from numba.experimental import jitclass
from numba.extending import overload, register_jitable
from support import run

import stencil


@pytest.fixture
def launch():
    with stencil.Job(reference=True) as job:
        job.graph(1)
        yield lambda kernel: float(job.launch(kernel, reduce="max"))


def alone(kernel):
    """Launches it in a job of its own, which a task's refusal ends."""
    with stencil.Job(reference=True) as job:
        job.graph(1)
        return float(job.launch(kernel, reduce="max"))


COMPILERS = {
    "njit": numba.njit,
    "signature": numba.njit("f8(f8)"),
    "vectorize": numba.vectorize(["f8(f8)"]),
    "lazy vectorize": numba.vectorize,
    "jax": jax.jit,
}


@pytest.mark.parametrize("first", ["call", "launch"])
@pytest.mark.parametrize("kind", COMPILERS)
def test_a_change_to_what_is_frozen_is_refused(launch, kind, first):
    table = np.ones(3)

    def shift(x):
        return x + table[1]

    compiled = COMPILERS[kind](shift)
    kernel = lambda: float(compiled(1.0))  # noqa: E731
    assert (kernel() if first == "call" else launch(kernel)) == 2
    table[1] = 5
    with pytest.raises(stencil.BadInput, match=r"`table`.*`shift`.*pass it as an argument"):
        launch(kernel)
    table[1] = 1
    assert launch(kernel) == 2


def test_so_is_one_for_a_method_that_is_used(launch):
    rate = later = 2.0

    @jitclass([("a", numba.f8)])
    class Scaler:
        def __init__(self):
            self.a = 1

        def apply(self):
            return self.a * rate

        def unused(self):
            return later

    kernel = lambda: Scaler().apply()  # noqa: E731
    assert launch(kernel) == 2
    later = 3.0
    assert launch(kernel) == 2
    rate = 5.0
    with pytest.raises(stencil.BadInput, match="`apply`"):
        launch(kernel)


@pytest.mark.parametrize("order", ["h", "w", "wh", "hw", "whw"])
def test_each_function_must_be_compiled_again_after_its_callees(launch, order):
    rate = 2.0
    helper = numba.njit(lambda: rate)
    whole = numba.njit(lambda: helper())
    assert launch(whole) == 2
    rate = 5.0
    for it in order:
        {"h": helper, "w": whole}[it].recompile()
    if order.endswith("hw"):
        assert launch(whole) == 5
    else:
        with pytest.raises(stencil.BadInput, match="has changed since it was compiled"):
            launch(whole)


def test_what_is_not_frozen_may_change_after_a_call(launch):
    model, work = types.SimpleNamespace(rate=2.0, step=0), np.ones(1)
    table = functools.cache(lambda n: float(n))
    traced = jax.jit(lambda: model.rate * table(3))

    @numba.njit("f8(i8)")
    def product(n):
        return work[0] if n < 2 else n * product(n - 1)

    assert (traced(), product(3)) == (6, 6)
    model.step, model.history = 1, [table(4)]
    stencil.scratch(work)
    assert launch(lambda: float(traced()) + product(3)) == 12


@pytest.mark.parametrize("first", ["call", "launch"])
def test_jax_freezes_what_a_method_reads_of_a_static_object(launch, first):
    class Model:
        def __init__(self):
            self.rate, self.log = 2.0, []
            self.log.append(0)

        @functools.partial(jax.jit, static_argnums=0)
        def force(self):
            return self.rate

    model = Model()
    kernel = lambda: float(model.force()) + len(model.log)  # noqa: E731
    assert (kernel() if first == "call" else launch(kernel)) == 3
    model.log.append(1)
    assert first == "call" or launch(kernel) == 4
    model.rate = 5.0
    with pytest.raises(stencil.JobFailed, match="`force`"):
        alone(kernel)


@pytest.mark.parametrize("first", ["call", "launch"])
@pytest.mark.parametrize("reader", ["function", "helper"])
def test_and_what_a_function_reads_of_a_static_argument(launch, reader, first):
    class Options:
        pass

    options, other = Options(), Options()
    options.rate, other.rate = 2.0, 0
    body = direct = lambda x, options: x * options.rate
    if reader == "helper":
        body = lambda x, options: direct(x, options)  # noqa: E731
    scaled = jax.jit(body, static_argnames="options")
    kernel = lambda: float(scaled(1, options)) + other.rate  # noqa: E731
    for other.rate in 0, 1:
        assert (kernel() if first == "call" else launch(kernel)) == 2 + other.rate
    options.rate = 5.0
    with pytest.raises(stencil.JobFailed, match="has changed since it was compiled"):
        alone(kernel)


@pytest.mark.parametrize("clears_all", [False, True])
def test_a_change_is_refused_for_other_shapes_too_until_the_caches_are_cleared(launch, clears_all):
    rate = 2.0
    inner = jax.jit(lambda x: x.sum() * rate)
    outer = jax.jit(lambda x: inner(x))
    outer(np.ones(2))
    rate = 5.0
    kernel = lambda: float(outer(np.ones(3)))  # noqa: E731
    for clear in [jax.clear_caches] if clears_all else [inner.clear_cache, outer.clear_cache]:
        with pytest.raises(stencil.BadInput, match=r"`rate`.*clear_cache"):
            launch(kernel)
        clear()
    assert launch(kernel) == kernel() == 15


def test_so_is_one_after_a_call_with_other_types_until_numba_recompiles(launch):
    rate = 1.0
    scaled = numba.njit(lambda x: rate * x)
    scaled(1)
    rate = 5.0
    with pytest.raises(stencil.BadInput, match=r"`rate`.*recompile"):
        launch(lambda: scaled(1.0))
    scaled.recompile()
    assert launch(lambda: scaled(1.0)) == 5


def test_an_array_that_jax_has_narrowed_is_frozen_for_all_functions(launch):
    table = np.ones(3)
    first, largest = jax.jit(lambda x: (x * table).sum()), jax.jit(lambda x: x.max())
    first(1.0)
    table[1] = 5
    assert launch(lambda: table.max()) == 5
    kernel = lambda: float(largest(table))  # noqa: E731
    with pytest.raises(stencil.BadInput, match="make a new array"):
        launch(kernel)
    table = table.copy()
    assert launch(kernel) == kernel() == 5


@pytest.mark.parametrize("kind", ["njit", "jax"])
def test_to_take_a_change_back_does_not_mend_what_was_compiled_meanwhile(launch, kind):
    rate = 2.0
    scaled = COMPILERS[kind](lambda x: x * rate)
    scaled(1)
    rate = 5.0
    scaled(1.0)
    rate = 2.0
    with pytest.raises(stencil.BadInput, match="has changed since it was compiled"):
        launch(lambda: float(scaled(1.0)))


def test_a_class_travels_with_its_registration_as_a_pytree(job):
    @jax.tree_util.register_dataclass
    @dataclasses.dataclass
    class Rates:
        heat: float
        power: int = dataclasses.field(metadata={"static": True})

    @jax.tree_util.register_pytree_node_class
    class Box:
        def __init__(self, item):
            self.item = item

        def tree_flatten(self):
            return [self.item], None

        @classmethod
        def tree_unflatten(cls, _, items):
            return cls(*items)

    def kernel():
        ((path, _),) = jax.tree.leaves_with_path(box.item)
        return float(raised(box)) + (jax.tree_util.keystr(path) == ".heat")

    box, raised = Box(Rates(3.0, 2)), jax.jit(lambda it: it.item.heat ** int(it.item.power))
    job.graph(2)
    for box.item.heat in 3.0, 4.0:
        assert job.launch(kernel, reduce="max") == kernel() == box.item.heat**2 + 1


TEACHES = """import numba, statistics, stencil
teach = lambda: numba.extending.overload(statistics.fmean)(lambda it: lambda it: sum(it) / len(it))
with stencil.Job() as job:
    job.graph(1)
    {}
    assert job.launch(numba.njit(lambda: statistics.fmean((3.0, 5.0))), reduce="max") == 4
"""


def test_what_numba_is_taught_about_a_library_needs_a_set_up_call(tmp_path):
    (tmp_path / "model.py").write_text(TEACHES.format("teach()"))
    assert "given to job.setup" in run("run", tmp_path / "model.py", "--reference", code=1)[1]
    (tmp_path / "model.py").write_text(TEACHES.format("job.setup(teach)"))
    run("run", tmp_path / "model.py", "--reference")


def test_numba_does_not_freeze_what_a_large_array_holds(launch):
    forcing, bound = np.zeros(200_000), np.zeros(200_000)
    filled, replaced = numba.njit("f8()")(lambda: forcing[1]), numba.njit("f8()")(lambda: bound[1])
    forcing[:], bound = 5, np.ones(200_000)
    assert launch(filled) == filled() == 5
    with pytest.raises(stencil.BadInput, match="has changed since it was compiled"):
        launch(replaced)


def test_a_function_travels_with_its_overloads(launch):
    rate = 2.0
    scaled = register_jitable(lambda x: rate * x)
    shifted = register_jitable(inline="always")(lambda x: scaled(x) + 1)

    def first(a):
        raise NotImplementedError

    overload(first)(lambda a: lambda a: a[0])
    whole = numba.njit("f8()")(lambda: shifted(2.0) + first(np.ones(2)))
    assert launch(lambda: whole() + scaled(1) + numba.njit(lambda: scaled(3))()) == 14
    rate = 5.0
    with pytest.raises(stencil.BadInput, match="has changed since it was compiled"):
        launch(whole)


CLEARS = """import jax, stencil
rate = 2.0
first, second = jax.jit(lambda: rate), jax.jit(lambda: -rate)
with stencil.Job() as job:
    job.graph(1)
    for rate in 2.0, 5.0:
        first.clear_cache()
        assert job.launch(lambda: float(first()), reduce="max") == rate
        print(rate)
        job.launch(lambda: float(first() + second()), reduce="max")
"""


def test_clearing_one_cache_excuses_no_other_function(tmp_path):
    (tmp_path / "model.py").write_text(CLEARS)
    output, errors = run("run", tmp_path / "model.py", "--reference", code=2)
    assert "5.0" in output and "has changed since it was compiled" in errors


EARLY = """import jax, numba, numpy as np
table = np.ones(3, np.float32)
@numba.njit
def count(n): return table[1] if n == 0 else count(n - 1)
held = [jax.jit(lambda x: (x * table).sum()), numba.vectorize(lambda x: x * table[1])]
kernels = lambda: count(2), lambda it=held[0]: float(it(1.0)), lambda it=held[1]: it(1.0)
wanted = [kernel() for kernel in kernels]
import stencil
with stencil.Job(reference=True) as job:
    job.graph(1)
    for kernel, answer in zip(kernels, wanted):
        try:
            print(job.launch(kernel, reduce="max") == answer and "right")
        except stencil.BadInput as error:
            print(str(error).rpartition("; ")[2])
"""


def test_what_was_compiled_before_stencil_was_imported_is_refused(tmp_path):
    def outcomes(text):
        (tmp_path / "model.py").write_text(text)
        return subprocess.check_output([sys.executable, tmp_path / "model.py"], text=True)

    assert outcomes(EARLY) == 3 * "move `import stencil` to the top of the script\n"
    assert outcomes(f"import stencil\n{EARLY}") == 3 * "right\n"


IMPORTS = """import numpy as np, stencil
def kernel():
    {}
    return float(jax.numpy.ones(5).sum())
with stencil.Job() as job:
    job.graph(2)
    assert job.launch(kernel, reduce="sum") == 10
"""


@pytest.mark.parametrize("line", ["{}", "np.random.rand(); {}", "{}; np.random.rand()"])
def test_what_the_import_of_jax_draws_is_not_the_kernels_draw(tmp_path, line):
    (tmp_path / "model.py").write_text(IMPORTS.format(line.format("import jax")))
    done = subprocess.run(
        [sys.executable, tmp_path / "model.py"],
        env=os.environ | {"STENCIL_REFERENCE": "1"},
        capture_output=True,
    )
    assert b"shared generator" in done.stderr if "rand" in line else done.returncode == 0


OBJECT_MODE = """import numba, numpy as np, stencil
missing, work = -999.0, stencil.scratch(np.zeros(1))
def lookup(): return work[0]
@numba.jit(forceobj=True)
def forced(): return missing
@numba.njit
def mixed():
    with numba.objmode(found="f8"):
        found = lookup()
    return found
@numba.vectorize(["f8(f8)"], forceobj=True)
def each(x): return x + missing
def late(): return missing
with stencil.Job() as job:
    job.graph(2)
    assert job.launch(lambda: numba.jit(forceobj=True)(late)() + each(1.0), reduce="max") == -1997
    assert job.launch(forced, reduce="max") == -999
    for step in 1.0, 2.0:
        assert job.launch(lambda: work.fill(step) or mixed(), reduce="max") == step
"""


def test_object_mode_sees_the_variables_of_the_script(tmp_path):
    (tmp_path / "model.py").write_text(OBJECT_MODE)
    run("run", tmp_path / "model.py", "--reference")


def test_vectorize_needs_no_signature(launch):
    third = numba.vectorize(lambda x: x / np.float32(3))

    @numba.guvectorize("(n)->(n)")
    def copy(x, out):
        out[:] = x

    narrow, wide = np.ones(1, np.float32), np.ones(1)
    assert launch(lambda: copy(third(narrow), np.empty_like(narrow))[0]) == np.float32(1 / 3)
    refusal = pytest.raises(stencil.JobFailed, match="its signatures, the narrowest first")
    with refusal, stencil.Job(reference=True) as job:
        job.graph(1)
        job.launch(lambda: third(narrow)[0] + third(wide)[0], reduce="max")


def test_it_keeps_the_loops_that_the_driver_has_made(launch):
    third = numba.vectorize(lambda x: x / np.float32(3))
    narrow, wide = np.ones(1, np.float32), np.ones(1)
    third(wide)
    assert launch(lambda: third(narrow)[0] + third(wide)[0]) == 2 / 3


def test_a_parallel_ufunc_is_refused_with_the_true_reason():
    doubled = numba.vectorize(["f8(f8)"], target="parallel")(lambda x: 2 * x)
    refusal = pytest.raises(stencil.JobFailed, match='without target="parallel"')
    with refusal, stencil.Job(reference=True) as job:
        job.graph(1)
        job.launch(lambda: doubled(1.0), reduce="max")


RERUN = """import os, sys, numba, numpy as np, stencil
@numba.njit("f8(f8)", cache=True)
def one(x): return x + 1
@numba.vectorize(["f8(f8)"], cache=True)
def each(x): return one(x)
@numba.guvectorize(["f8[:], f8[:]"], "(n)->(n)", cache=True)
def row(x, out): out[:] = x + 1
@numba.njit("void(f8[::1])", cache=True)
def step(u): u += one(0)
with stencil.Job() as job:
    u = job.grid((4,), (2,)).field("u")
    for _ in job.steps(2):
        job.launch(lambda u: step(u) or np.copyto(u, row(each(u))), stencil.write(u))
        float(u.sum())
        if sys.argv[1] == "dies":
            os._exit(0)
    assert u.sum() == 24
"""


def test_a_rerun_is_accepted_whatever_numba_has_cached(cluster, tmp_path):
    (tmp_path / "model.py").write_text(RERUN)
    for fate in "dies", "ends":
        cluster.run("run", tmp_path / "model.py", "--name", "cached-numba", "--", fate)


POINT = """import numba, stencil
from numba.experimental import jitclass
@jitclass
class Point:
    x: float
    def __init__(self, x): self.x = x
    def doubled(self): return Point(2 * self.x)
with stencil.Job() as job:
    job.graph(1)
    assert job.launch(lambda: Point(1.0).doubled().x, reduce="max") == 2
"""


def test_a_jitclass_may_name_itself(tmp_path):
    (tmp_path / "model.py").write_text(POINT)
    run("run", tmp_path / "model.py", "--reference")


def test_so_may_one_that_a_function_defines(launch):
    def define(step):
        @jitclass([("x", numba.f8)])
        class Cell:
            def __init__(self, x):
                self.x = x

            def next(self):
                return Cell(self.x + step)

            @staticmethod
            def first():
                return Cell(step)

        return Cell, lambda: Cell(0.0).next().x

    (ones, inner), (tens, _) = define(1.0), define(10.0)
    first = tens.first
    assert launch(lambda: ones(4.0).next().x + tens(0.0).next().x) == 15
    assert launch(lambda: inner() + first().next().x) == 21


def test_even_through_other_compiled_functions(launch):
    def define(step):
        make = numba.njit(lambda x: Cell(x))
        after = numba.njit(lambda x: make(x + step))

        @jitclass([("x", numba.f8)])
        class Cell:
            def __init__(self, x):
                self.x = x

            def next(self):
                return after(self.x)

        return Cell, after

    (ones, _), (_, after) = define(1.0), define(10.0)
    assert launch(lambda: ones(4.0).next().x) == 5
    assert launch(lambda: after(0.0).next().x) == 20


@numba.njit
def count_down(n, last=1.5):
    return last if n == 0 else count_down(n - 1, last + 1)


def test_a_function_that_calls_itself_keeps_its_defaults(launch):
    @numba.njit
    def inner(n, last=2.5):
        return last if n == 0 else inner(n - 1, last + 1)

    assert launch(lambda: count_down(2) + 10 * inner(2) + count_down(0, last=100.0)) == 148.5


SIGNED = """
import numba, numpy as np, stencil
table = np.array([0.1, 0.2])

@numba.njit("f8(i8, f4)")
def count(n, x): return table[1] * x if n == 0 else count(n - 1, x)

@numba.vectorize("f8(f8)")
def each(x): return count(2, x)

@numba.njit
def odd(n): return table[0] if n == 0 else even(n - 1)

@numba.njit
def even(n): return table[1] if n == 0 else odd(n - 1)
even.compile("f8(i8)")
even.disable_compile()

def define(last):
    @numba.njit("f8(i8)")
    def inner(n): return last[0] if n == 0 else inner(n - 1)
    return inner

inner = define(table)
with stencil.Job() as job:
    job.graph(1)
    for kernel in lambda: count(2, 0.3), lambda: each(0.7), lambda: odd(3), lambda: inner(2):
        assert job.launch(kernel, reduce="max") == kernel()
"""


def test_a_function_with_a_signature_may_call_itself(tmp_path):
    (tmp_path / "model.py").write_text(SIGNED)
    run("run", tmp_path / "model.py", "--reference")


def test_even_in_a_module_of_the_users(tmp_path):
    functions, _, rest = SIGNED.partition("inner = define(table)\n")
    (tmp_path / "counts.py").write_text(f"{functions}inner = define(table)")
    (tmp_path / "model.py").write_text(f"from counts import *\n{rest}")
    run("run", tmp_path / "model.py", "--reference")
