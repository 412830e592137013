"""NumPy's public functions give the same for values and vectors as for numbers and arrays."""

from collections.abc import Callable, Iterator
from decimal import Decimal
from typing import Any

import numpy as np
import pytest

import stencil

pytestmark = pytest.mark.filterwarnings("ignore")

UNFIT = {"empty_like", "may_share_memory", "shares_memory", "save", "savez", "savetxt"}
"""These have no fixed result, or write files."""
FUNCTIONS = {
    name: it
    for module in (np, np.linalg)
    for name, it in vars(module).items()
    if isinstance(it, np.ufunc | type(np.sum)) and name.removesuffix("_compressed") not in UNFIT
}
ROWS = [(50.5, -79.0, 0.0), (np.nan, 8.0, np.inf), (3, 0, 2), (True, True, False)]
CALLS: dict[str, Callable[[Any, Any], tuple[Any, ...]]] = {
    "one": lambda items, _: (items[0],),
    "two": lambda items, _: (items[0], items[1]),
    "three": lambda items, _: (*items,),
    "list": lambda items, _: ([*items],),
    "list and one": lambda items, _: ([*items], items[0]),
    "vector": lambda _, vector: (vector,),
    "vector and number": lambda _, vector: (vector, 24),
    "two vectors": lambda _, vector: (vector, vector[::-1]),
}


@pytest.fixture
def job() -> Iterator[stencil.Job]:
    with stencil.Job(reference=True) as job:
        yield job


def outcome(function: Any, arguments: tuple[Any, ...]) -> Any:
    """Its results as text, which tells booleans, integers and zeros apart. None if it raises."""
    try:
        result = function(*arguments)
        parts = result if isinstance(result, tuple | list) else [result]
        return repr([np.asarray(it).tolist() for it in parts])
    except Exception:
        return None


@pytest.mark.parametrize("row", ROWS, ids=str)
def test_each_function_agrees_with_numpy_or_raises(job: stencil.Job, row: tuple[Any, ...]) -> None:
    values, wrong, agreed = [job.variable(it).get() for it in row], {}, 0
    for name, function in FUNCTIONS.items():
        for how, call in CALLS.items():
            if (wanted := outcome(function, call(row, np.array(row)))) is not None:
                got = outcome(function, call(values, stencil.Vector(values)))
                agreed += got == wanted
                if got not in (wanted, None):
                    wrong[name, how] = got, wanted
    # The square of a boolean is the same boolean, where NumPy gives it as an `int8`.
    assert {name for name, _ in wrong} <= ({"square"} if row[0] is True else set()), wrong
    assert agreed > 700


def test_common_ones_do_not_raise(job: stencil.Job) -> None:
    nan, eight = (job.variable(it).get() for it in (np.nan, 8.0))
    assert np.nan_to_num(nan) == 0 and np.isnan(np.max([nan, eight])) and np.max(eight) == 8
    assert np.sum([eight > 0, eight > 1, eight > 2]) == 3
    assert np.array(divmod(stencil.Vector([eight, eight + 3]), 5)).tolist() == [[1, 2], [3, 1]]


def test_a_kernel_gets_its_own_number_and_not_an_equal_one(job: stencil.Job) -> None:
    def spelling(_: Any, number: Any) -> int:
        return sum(repr(number).encode())

    field = job.grid((1,), (1,)).field("u")
    numbers = [np.timedelta64(1, "h"), np.timedelta64(3600, "s"), complex(-4, 0), complex(-4, -0.0)]
    for number in [*numbers, np.longdouble(0), -np.longdouble(0), Decimal("1.0"), Decimal("1.00")]:
        assert job.launch(spelling, field, number, reduce="max") == spelling(None, number)


def test_masked_items_in_a_list_are_left_out(job: stencil.Job) -> None:
    field = job.grid((4,), (1,)).field("u", np.array([1, 2, 1e20, 4]))
    assert job.launch(lambda u: [[np.ma.masked_greater(u, 9)]] * 2, field, reduce="sum") == 14
    bins = stencil.Bins(2)
    sums = job.launch(lambda u: ([np.ma.masked_greater(u, 9)] * 2, [[0], [1]]), field, reduce=bins)
    assert sums.fetch().tolist() == [7, 7]
