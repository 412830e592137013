"""Reductions and arithmetic on values, against Python's own."""

import enum
import itertools
import math
import operator
import platform
from fractions import Fraction

import numpy as np
import pytest

import stencil
from stencil import write

STAMP = 1_700_000_000_000_000_001


@pytest.mark.parametrize("dtype", ["uint8", "int32", "uint32", "int64", "uint64"])
def test_integer_reductions_are_exact(job, dtype):
    limits = np.iinfo(dtype)
    items = [limits.max - 8, 0, limits.min + 1, 3, 1, 2]
    u = job.grid((6,), (3,)).field("u", np.array(items, dtype))
    assert [int(u.min()), int(u.max()), int(u.sum())] == [min(items), max(items), sum(items)]


@pytest.mark.parametrize("language", ["c", "f"])
def test_native_kernels_reduce_and_take_integers(job, library, language):
    u = job.grid((4,), (2,)).field("u", np.full(4, STAMP))
    kernel = getattr(library, f"{language}_add_integers")
    results = job.launch(kernel, u, u.max() + 1, reduce=("sum", "min"))
    assert list(map(int, results)) == [4 * STAMP, STAMP + 1]


def test_an_integer_value_reaches_a_kernel_whole(job):
    def subtract(u, least):
        u -= least

    u = job.grid((4,), (2,)).field("u", STAMP + np.arange(4))
    job.launch(subtract, write(u), u.min())
    assert u.fetch().tolist() == [0, 1, 2, 3]


def test_integer_and_float_terms_mix_exactly(job):
    def term(task):
        return [STAMP, -float(STAMP), 0.5][task.partition]

    job.graph(3)
    assert float(job.launch(term, stencil.TASK, reduce="sum")) == 1.5
    assert int(job.launch(term, stencil.TASK, reduce="max")) == STAMP
    assert int(job.launch(term, stencil.TASK, reduce="sum", over=job.subset([])) + STAMP) == STAMP


def test_an_overflowed_sum_is_only_a_float(venue):
    with pytest.raises(stencil.JobFailed, match="overflowed"), stencil.Job(**venue) as job:
        total = job.grid((16,), (2,)).field("u", np.full(16, STAMP)).sum()
        assert float(total) == float(16 * STAMP) and float(total / 16) == float(STAMP)
        for value in (total, total - 15 * STAMP, total == total + 1, total & 1):
            with pytest.raises(stencil.BadInput, match="overflowed"):
                int(value)
        job.launch(lambda total: None, total)


def test_arithmetic_is_pythons(job):
    job.graph(1)
    numbers = [0, -3, 6, 2**31, 2**53 + 1, -0.0, 0.1, 2.0**53, math.inf]
    operations = [operator.add, operator.sub, operator.lt, operator.le, operator.eq, operator.ne]
    results = []
    for a, b in itertools.product(numbers, repeat=2):
        value, extra = job.variable(a), [operator.mul] * (abs(a * b) < 2**63)
        extra += [operator.and_, operator.or_] * (type(a) is type(b) is int)
        results += [(each(value, b), each(a, b)) for each in operations + extra]
        results += [(value.min(b), min(a, b)), (value.max(b), max(a, b))]
        results += [(-value, -a), (abs(value), abs(a))]
    assert [str(got) for got, _ in results] == [str(wanted) for _, wanted in results]


def test_the_rest_of_arithmetic_and_numpys_functions(job):
    total = job.grid((4,), (2,)).field("u", np.arange(4) + 3).sum()
    for compute in (
        *(lambda n: n**2, lambda n: n**0.5, lambda n: n**3, lambda n: 2**n, lambda n: +n),
        *(lambda n: n // 4, lambda n: 40 // n, lambda n: n % 4, lambda n: round(n / 7, 2)),
        *(np.sqrt, np.isfinite, np.log2, math.floor, lambda n: len(range(n))),
        *(lambda n: np.float64(3) / n, lambda n: np.int64(3) < n, lambda n: (np.ones(2) / n)[1]),
    ):
        assert float(compute(total)) == compute(18)


def test_a_power_that_the_workers_compute_has_pythons_bits(job):
    job.graph(1)
    numbers = np.random.default_rng(0).random(20_000).tolist()
    hard = [x for x in numbers if x**0.5 != math.sqrt(x) or x**2 != x * x]
    for number, exponent in itertools.product([*hard[:20], 0.0, 3, math.inf], (0.5, 2)):
        with job.repeat(1) as loop:
            power = (variable := job.variable(number)) ** exponent * 1
            variable += 1
            loop.until(job.variable(True))
        assert str(power) == str(number**exponent)


NUMBERS = [np.float64(x) for x in (0.0, -0.0, -0.5, 2.5, 2.0**53, math.inf, -math.inf, math.nan)]
NUMBERS += [np.int64(n) for n in (0, -3, 2**53 + 1)] + [np.True_, np.False_]


def assert_as_numpy(job, function, operands):
    """Each operand in turn is a value. Inside a loop, a function that waited would be refused."""
    job.graph(1)
    cases = [(each, at) for each in operands for at in range(len(each))]
    with job.repeat(1) as loop:
        got = [function(*it[:at], job.variable(it[at]), *it[at + 1 :]) for it, at in cases]
        loop.until(job.variable(True))
    with np.errstate(invalid="ignore"):
        assert [str(value) for value in got] == [str(function(*it).item()) for it, _ in cases]


@pytest.mark.parametrize(
    "name",
    [
        *("sqrt", "square", "abs", "fabs", "negative", "positive", "floor", "ceil"),
        *("isnan", "isinf", "isfinite", "logical_not"),
    ],
)
def test_numpys_functions_of_one_value_do_not_wait(job, name):
    takes_booleans = name not in ("square", "negative", "positive")
    numbers = [it for it in NUMBERS if takes_booleans or it.dtype != bool]
    fits = [(it,) for it in numbers if name != "square" or it.dtype == float or it < 2**31]
    assert_as_numpy(job, getattr(np, name), fits)


@pytest.mark.skipif(platform.machine() != "x86_64", reason="NumPy orders zeros otherwise")
@pytest.mark.parametrize("name", ["minimum", "maximum", "logical_and", "logical_or"])
def test_numpys_functions_of_two_values_do_not_wait(job, name):
    assert_as_numpy(job, getattr(np, name), itertools.product(NUMBERS, repeat=2))


@pytest.mark.parametrize("bound", [np.float32(0.3), np.float16(1), np.int32(1), np.uint64(1)])
def test_an_extreme_with_a_narrow_type_is_still_numpys(job, bound):
    job.graph(1)
    for function, number in itertools.product((np.minimum, np.maximum), (0.1, 7)):
        assert repr(function(job.variable(number), bound)) == repr(function(number, bound))


def test_clipping_a_value_does_not_wait(job):
    job.graph(1)
    cases = list(itertools.product(NUMBERS[:4] + NUMBERS[7:10], repeat=3))
    with job.repeat(1) as loop:
        got = [np.clip(job.variable(x), low, high) for x, low, high in cases]
        loop.until(job.variable(True))
    assert [str(value) for value in got] == [str(np.clip(*it).item()) for it in cases]


STEPS = {
    "dt = min(0.5, u.max())": "np.minimum",
    "if u.max() > 1: break": "`if`",
    "math.sqrt(u.max())": "np.sqrt",
    "total = u.sum(); float(total); float(total); str(total)": "float",
    "kept.append(u.max()); float(kept[-2])": "later",
    "u.fetch()": "job.output",
    "kept.append(u.max()); float(kept[-3])": None,
    "dt = np.minimum(0.5, np.sqrt(u.max()))": None,
    "if step % 2: float(u.max())": None,
    "float(kept[0])": None,
}


@pytest.mark.parametrize("line", STEPS)
def test_a_line_that_waits_in_every_step_is_reported_once(line, venue, tmp_path, capsys):
    script = str(tmp_path / "model.py")
    with stencil.Job(**venue) as job:
        u = job.grid((2,), (2,)).field("u")
        names = {"job": job, "u": u, "kept": [u.max()] * 3, "np": np, "math": math}
        source = f"for step in job.steps(50):\n  {line}\n[float(it) for it in kept]"
        exec(compile(source, script, "exec"), names)
    notices = capsys.readouterr().err.splitlines()
    assert [it.partition(": ")[0] for it in notices] == [f"{script}:2"] * bool(STEPS[line])
    assert all(STEPS[line] in it for it in notices)


def test_one_wait_in_each_of_many_jobs_is_not_reported(capsys):
    for _ in range(20):
        with stencil.Job(reference=True) as job:
            assert job.grid((2,), (2,)).field("u").max() == 0
    assert not capsys.readouterr().err


class Scheme(enum.IntEnum):
    UPWIND = 2


def test_a_number_reaches_a_python_kernel_in_its_own_type(job):
    numbers = [1, 0.1, True, np.True_, np.float64(0.1), np.float32(0.1), np.uint8(200)]
    numbers += [np.uint64(2**64 - 1), Scheme.UPWIND, Fraction(1, 10), np.timedelta64(2, "h"), 1j]
    wanted = list(map(repr, numbers))
    u = job.grid((2,), (2,)).field("u")
    for at, number in enumerate(numbers):
        assert job.launch(lambda n, u, at: repr(n) == wanted[at], number, u, at, reduce="min")
    assert job.launch(lambda is_zero: is_zero is np.True_, u.sum() == 0, reduce="min")


def test_formatting(job):
    job.graph(1)
    count = job.variable(STAMP)
    assert f"{count} {count:d} {count:.3} {count / 1:.1e}" == f"{STAMP} {STAMP} 1.7e+18 1.7e+18"


def test_inverting(job):
    u = job.grid((4,), (2,)).field("u", np.arange(4))
    assert int(255 & ~u.sum()) == 255 & ~6
    assert ~job.launch(lambda u: u > 0, u, reduce="min") and not ~(u.sum() > 0)


def test_booleans_and_integers_combine_as_in_numpy(job):
    job.graph(1)
    numbers = [np.True_, np.False_, np.int64(0), np.int64(1), np.int64(-6)]
    operations = [operator.and_, operator.or_, operator.add, operator.mul, operator.ne]
    results = []
    for a, b in itertools.product(numbers, repeat=2):
        value = job.launch(lambda a: a, a, reduce="max")
        results += [(each(value, b), each(a, b)) for each in operations]
        results += [(~value, ~a), (abs(value), abs(a)), (~(value & b), ~(a & b))]
    assert [str(got) for got, _ in results] == [str(wanted) for _, wanted in results]


def test_a_type_that_only_the_workers_know_is_kept_in_a_loop(job):
    def clear(u, is_large, mask):
        u[(u > 2) & is_large] = mask

    u = job.grid((6,), (2,)).field("u", np.arange(6))
    with job.repeat(1) as loop:
        is_large = job.launch(lambda u: u > 4, u, reduce="max")
        job.launch(clear, write(u), is_large, ~u.min())
        loop.until(~~is_large)
    assert u.fetch().tolist() == [0, 1, 2, -1, -1, -1]
    assert str(job.launch(lambda u: u < 0, u, reduce="sum")) == "3"


@pytest.mark.parametrize("terms", itertools.permutations([True, 1, 1.0]))
def test_of_equal_extremes_the_widest_type_wins_in_any_order(terms):
    with stencil.Job(reference=True) as job:
        job.graph(3)
        term = lambda task: terms[task.partition]  # noqa: E731
        assert str(job.launch(term, stencil.TASK, reduce="max")) == "1.0"
        others = job.subset(at for at, each in enumerate(terms) if type(each) is not float)
        assert str(job.launch(term, stencil.TASK, reduce="min", over=others)) == "1"


def test_a_variable_that_holds_a_condition_stays_one(job):
    job.graph(1)
    flag = job.variable(0)
    flag.set(flag < 1)
    for value in (flag, flag.get(), job.grid((2,), (1,)).field("any", [False, True]).max()):
        assert job.launch(lambda flag: flag is np.True_, value, reduce="min")


def test_a_plain_integer_is_not_rounded_into_a_field():
    with stencil.Job(reference=True) as job, pytest.raises(stencil.BadInput, match="would round"):
        job.grid((2,), (1,)).field("u", STAMP)


@pytest.mark.parametrize("line", ["rows.append(n)", "rows.append((step, n))", "table[step] = n"])
def test_a_history_of_a_variable_needs_its_values(line):
    loop = "for step in range(2):\n  n += 1\n  "
    with stencil.Job(reference=True) as job:
        job.graph(1)
        with pytest.raises(stencil.BadInput, match=r"n\.get"):
            exec(loop + line, {"n": job.variable(0), "rows": [], "table": {}})
        exec(loop + "rows.append(n.get())", {"n": job.variable(0), "rows": (rows := [])})
        assert list(map(int, rows)) == [1, 2]
