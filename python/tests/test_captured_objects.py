"""Objects whose identity, memory or class a plain copy would not keep."""

import array
import collections
import ctypes
import dataclasses
import datetime
import dis
import enum
import fractions
import math
import mmap
import os
import pickle
import sys
import types
import zlib

import numpy as np
import pandas as pd
import pytest
import scipy.constants
from numpy.lib import stride_tricks
from support import run

import stencil
from stencil._shipping.pickler import Reach
from stencil._shipping.snapshots import image_of

RESIZES = """
import numpy as np, stencil
record, rate = np.zeros(5_000_000), 1.0
with stencil.Job() as job:
    job.graph(1)
    for rate, sizes in enumerate([(), (6_000_000,), (10,), (5_000_000, 10), (5_000_000,), (1,)]):
        for size in sizes:
            record.resize(size, refcheck=False)
        record[-1] = rate
        assert job.launch(lambda: record[-1] + len(record), reduce="max") == rate + len(record)
"""


def test_a_captured_array_may_be_resized(tmp_path):
    (tmp_path / "model.py").write_text(RESIZES)
    run("run", "model.py", "--reference", cwd=tmp_path)


def assert_like_plain_python(kernel):
    with stencil.Job(reference=True) as job:
        job.graph(1)
        assert job.launch(kernel, reduce="max") == kernel()


class Solver:
    def __init__(self, view):
        self.work = np.zeros((3, 3))
        self.view = view(self.work)


class Labelled(np.ndarray):
    unit = 1


def labelled(work):
    view = work.view(Labelled)
    view.unit = 2
    return view


VIEWS = {
    "window": (lambda w: stride_tricks.sliding_window_view(w, (2, 2)), np.sum),
    "strided": (lambda w: stride_tricks.as_strided(w[1:], (2,), (32,)), np.sum),
    "masked": (lambda w: np.ma.array(w, mask=np.eye(3), fill_value=7), lambda v: v.filled().sum()),
    "part of masked": (lambda w: np.ma.array(w, mask=np.eye(3))[1:], np.sum),
    "no mask": (np.ma.array, np.sum),
    "mask": (lambda w: np.ma.array(np.ones(72), mask=w.ravel().view(bool)), np.ma.count),
    "records": (lambda w: w.view("f8,f8,f8").view(np.recarray), lambda v: v.f1.sum()),
    "subclass": (labelled, lambda v: float(v.sum()) * v.unit),
    "buffer": (lambda w: np.frombuffer(memoryview(w)), np.sum),
    "ctypes": (lambda w: np.ctypeslib.as_array(np.ctypeslib.as_ctypes(w)), np.sum),
    "memoryview": (memoryview, lambda v: v[1, 1]),
}


@pytest.mark.parametrize("is_held", [False, True])
@pytest.mark.parametrize("kind", VIEWS)
def test_a_view_of_scratch_stays_a_view(kind, is_held):
    def kernel():
        solver.work[...] = np.arange(9.0).reshape(3, 3)
        return float(read(solver.view))

    view, read = VIEWS[kind]
    solver = Solver(view)
    stencil.scratch(solver if is_held else solver.work)
    assert_like_plain_python(kernel)


def test_a_kernel_may_write_scratch_through_a_masked_view():
    def kernel():
        sea[1:] = 2.0
        return work.sum()

    work = stencil.scratch(np.zeros(4))
    sea = np.ma.array(work, mask=[1, 0, 0, 0])
    assert_like_plain_python(kernel)


BUFFERS = {
    "bytearray": lambda: bytearray(16),
    "array": lambda: array.array("B", bytes(16)),
    "ctypes": lambda: (ctypes.c_uint8 * 16)(),
    "mmap": lambda: mmap.mmap(-1, 16),
}


@pytest.mark.parametrize("kind", BUFFERS)
def test_scratch_arrays_over_one_buffer_share_it(kind):
    def kernel():
        first[1] = 3.0
        return second[0] + (third[15] > 0)

    raw = BUFFERS[kind]()
    first, second = stencil.scratch(np.frombuffer(raw)), np.ndarray((1,), buffer=raw, offset=8)
    third = memoryview(raw).cast("B")
    assert_like_plain_python(kernel)


@pytest.mark.parametrize("kind", ["bytearray", "array"])
def test_they_share_it_with_the_buffer_itself(kind):
    def kernel():
        work[0], raw[1] = 1, 2
        return raw[0] + work[1]

    raw = BUFFERS[kind]()
    work = stencil.scratch(np.frombuffer(raw, np.uint8))
    assert_like_plain_python(kernel)


def test_a_rerun_compares_a_bytearray_unless_it_is_scratch():
    def fingerprint(raw):
        return image_of("", lambda: raw, Reach(), None)[0].fingerprint

    first, second = bytearray(b"a"), bytearray(b"b")
    assert fingerprint(first) == fingerprint(first.copy()) != fingerprint(second)
    assert fingerprint(stencil.scratch(first)) == fingerprint(stencil.scratch(second))


def test_items_that_only_containers_hold_keep_their_identity():
    def nested():
        first = known["upwind"]
        return any(it is first for it in chosen)

    known = {"upwind": (1.0, float("0")), "limits": [float("1e30")]}
    chosen = [known["upwind"], known["limits"][0], (*[*known["upwind"]],)]
    assert_like_plain_python(lambda: chosen[0] is known["upwind"])
    assert_like_plain_python(lambda: chosen[2] is known["upwind"])
    assert_like_plain_python(lambda: chosen[1] is max(known["limits"]))
    assert_like_plain_python(nested)


def test_objects_that_a_kernel_compares_keep_their_identity():
    def kernel(default=(fill := float("-999"))):
        found = (
            *(missing is np.nan, missing in [np.nan], missing is math.nan, limit is np.inf),
            *(scheme is upwind, scheme is schemes["a"], any(scheme is it for it in (upwind,))),
            *(value is fill, default is fill, count is never, ratio is scipy.constants.golden),
        )
        return sum(int(it) << at for at, it in enumerate(found))

    upwind, never = (1.0, float("0")), int("-9999")
    schemes, ratio = {"a": upwind}, scipy.constants.golden
    missing, limit, scheme, value, count = np.nan, np.inf, upwind, fill, never
    with stencil.Job(reference=True) as job:
        job.graph(1)
        assert job.launch(kernel, reduce="max") == kernel()
        for value in float("-999"), fill, 1.0:  # noqa: B007
            assert job.launch(kernel, reduce="max") == kernel()
        missing, limit, scheme, count = math.nan, float("inf"), (*[*upwind],), int("-9999")
        assert job.launch(kernel, reduce="max") == kernel()


def test_a_changing_number_may_become_numpys_nan(job):
    job.graph(1)
    for missing in 1.0, np.nan, float("nan"), np.nan, 2.0:
        assert job.launch(lambda: missing in [np.nan], reduce="max") == (missing is np.nan)  # noqa: B023


def test_a_nan_of_the_scripts_own_is_found_in_a_list():
    markers = [missing := float("nan")]
    assert_like_plain_python(lambda: int(missing in markers))


def converting(base):
    class Converts(base):
        def __new__(cls, *given):
            doubled = ([*it, *it] if isinstance(it, list) else it + it for it in given)
            made = super().__new__(cls, *doubled)
            made.unit = "m"
            return made

    return Converts


def doubling(base):
    class Doubles(base):
        def __setitem__(self, key, value):
            super().__setitem__(key, 2 * value)

        def extend(self, values):
            super().extend(2 * it for it in values)

    made = Doubles(float) if base is collections.defaultdict else Doubles()
    made.unit = "m"
    return made


def test_a_subclass_does_not_convert_its_values_again(job):
    def kernel():
        return zlib.crc32(repr((things, [it.unit for it in things], tables[2]["new"])).encode())

    things = [converting(type(it))(it) for it in (1.5, 3, 1j, "a", b"a")]
    things += [converting(tuple)([1]), converting(collections.namedtuple("Place", "lat"))(1.0)]
    tables = [*map(doubling, (dict, collections.OrderedDict, collections.defaultdict))]
    things += [*tables, layers := doubling(list)]
    job.graph(1)
    for step in 1, 2:
        layers.extend([step])
        for table in tables:
            table["new"] = step
        assert job.launch(kernel, reduce="max") == kernel()
    tables[0].unit = "km"
    assert job.launch(kernel, reduce="max") == kernel()


@pytest.mark.parametrize(
    "base", [np.float64, datetime.timedelta, fractions.Fraction, frozenset, set]
)
def test_nor_does_a_subclass_of_a_rarer_type(base):
    class Shifted(base):
        def __new__(cls, first, *rest):
            return super().__new__(cls, shift(first), *rest)

        def __init__(self, first, *_):
            if base is set:
                super().__init__(shift(first))

    def shift(given):
        return [it + 1 for it in given] if isinstance(given, list) else given + 1

    thing = Shifted([1] if base in (set, frozenset) else 1)
    assert_like_plain_python(lambda: zlib.crc32(f"{thing} {type(thing).__name__}".encode()))


@pytest.mark.parametrize(
    "thing", [pd.Timedelta(5), np.str_("a"), datetime.datetime(2020, 10, 25, 1, fold=1)], ids=repr
)
def test_a_subclass_keeps_all_that_its_base_holds(thing):
    class Own(type(thing)):
        def __new__(cls, *given, **named):
            return super().__new__(cls, *given, **named)

    own = Own(*thing.timetuple()[:4], fold=1) if hasattr(thing, "fold") else Own(thing)
    assert_like_plain_python(lambda: zlib.crc32(repr(own).encode()))


def test_a_dictionary_may_be_its_own_attributes():
    class Bunch(dict):
        def __init__(self, **items):
            super().__init__(**items)
            self.__dict__ = self

    def kernel():
        work["heat"] += 1
        return work.heat

    work = stencil.scratch(Bunch(heat=1))
    assert_like_plain_python(kernel)


def same(first, second):
    return first is second


def test_a_helper_can_compare_with_a_packages_constant():
    angle, other = math.pi, math.pi * 1.0
    assert_like_plain_python(lambda: same(angle, math.pi) + 2 * same(other, math.pi))


def test_a_packages_compared_tuple_has_the_arrays_that_the_script_gave_it(job, monkeypatch):
    job.graph(1)
    for first in 1.0, 1.0 + 1e-12:
        monkeypatch.setattr(fractions, "TABLE", given := (np.array([first]),), raising=False)
        kernel = lambda: fractions.TABLE[0][0] * (given is fractions.TABLE)  # noqa: E731
        assert job.launch(kernel, reduce="max") == first


class Metres(float):
    pass


@pytest.mark.parametrize(
    ("values", "read"),
    [
        ((float("nan"), -float("nan")), lambda it: math.copysign(1, it)),
        ((Metres(1.5), 1.5), lambda it: type(it) is float),
        ((10**5000, 10**5000 + 1), lambda it: it % 7),
        (((10**5000,), (10**5000, 1), (10**5000, 1)), len),
    ],
)
def test_a_host_keeps_its_own_number_only_if_that_is_exactly_alike(job, values, read):
    job.graph(1)
    try:
        for value in values:
            fractions.LIMIT = value
            assert job.launch(lambda: same(1, 2) + read(fractions.LIMIT), reduce="max") == read(
                value
            )
    finally:
        del fractions.LIMIT


def test_equal_numbers_of_a_package_can_cease_to_be_one_object(job):
    job.graph(1)
    first, second = float("1.5"), float("1.5")
    kernel = lambda: same(fractions.USUAL, fractions.CHOSEN)  # noqa: E731
    try:
        for chosen in first, second:
            fractions.USUAL, fractions.CHOSEN = first, chosen
            assert job.launch(kernel, reduce="max") == kernel()
    finally:
        del fractions.USUAL, fractions.CHOSEN


@pytest.mark.parametrize(
    ("make", "read"),
    [
        (lambda x: [np.array([x])], lambda it: it[0][0]),
        (lambda x: {"a": np.array([x])}, lambda it: it["a"][0]),
        (lambda x: np.ma.array([x]), lambda it: it[0]),
        (lambda x: np.array([(1, x)], "i1,f8"), lambda it: it[0][1]),
        (lambda x: np.array([{0: np.array([x])}]), lambda it: it[0][0][0]),
        (lambda x: type("Rates", (), {"first": x}), lambda it: it.first),
    ],
)
def test_a_packages_compared_tuple_has_what_repr_leaves_out(job, make, read):
    job.graph(1)
    try:
        for first in 1.0, 1.0 + 1e-12:
            given = fractions.TABLE = (make(first),)
            kernel = lambda: read(fractions.TABLE[0]) * (given is fractions.TABLE)  # noqa: B023, E731
            assert job.launch(kernel, reduce="max") == first
    finally:
        del fractions.TABLE


def test_a_helper_can_compare_with_a_packages_tuple():
    given, other = pickle.bytes_types, (*pickle.bytes_types,)
    assert_like_plain_python(
        lambda: same(given, pickle.bytes_types) + 2 * same(other, pickle.bytes_types)
    )


@pytest.mark.parametrize("item", [1.5, "upwind", (1.5,)])
def test_a_helper_can_compare_with_an_item_of_a_packages_tuple(job, item):
    job.graph(1)
    try:
        for step in range(2):
            fractions.TABLE = (item, 2)
            kernel = lambda: [step, same(item, fractions.TABLE[0])][1]  # noqa: B023, E731
            assert job.launch(kernel, reduce="max") == 1
    finally:
        del fractions.TABLE


def test_or_with_a_packages_tuple_of_strings_and_its_items():
    given, other, held = dis.cmp_op, (*dis.cmp_op,), {"test": dis.cmp_op[1]}
    assert_like_plain_python(
        lambda: (
            same(given, dis.cmp_op)
            + 2 * same(other, dis.cmp_op)
            + 4 * same(held["test"], given[1])
            + 8 * same(other[1], dis.cmp_op[1])
        )
    )


def test_or_with_a_tuple_whose_items_the_kernel_captures_too(tmp_path, monkeypatch):
    (tmp_path / "site-packages").mkdir()
    text = "import math\nDT = 0.5\nTABLE = (DT, ('up wind', 1e9), math.sin, 'up wind')\n"
    (tmp_path / "site-packages/schemes.py").write_text(text)
    monkeypatch.syspath_prepend(tmp_path / "site-packages")
    monkeypatch.setenv("PYTHONPATH", str(tmp_path / "site-packages"), os.pathsep)
    schemes = __import__("schemes")
    given, inner, large = schemes.TABLE, schemes.TABLE[1], schemes.TABLE[1][1]

    def kernel():
        pairs = (given, schemes.TABLE), (inner, given[1]), (large, schemes.TABLE[1][1])
        return sum(same(*it) for it in pairs) + same(given[0], schemes.DT) + given[1][1]

    with stencil.Job(reference=True) as job:
        job.graph(1)
        assert job.launch(kernel, reduce="max") == 1e9 + 4
        given = schemes.TABLE = (schemes.DT, inner := ("up wind", large := 2e9))
        assert job.launch(kernel, reduce="max") == 2e9 + 4


def test_or_with_a_long_tuple(tmp_path, monkeypatch):
    (tmp_path / "site-packages").mkdir()
    (tmp_path / "site-packages/sites.py").write_text(
        "NAMES = (*map('site {}'.format, range(3000)),)"
    )
    monkeypatch.syspath_prepend(tmp_path / "site-packages")
    monkeypatch.setenv("PYTHONPATH", str(tmp_path / "site-packages"), os.pathsep)
    sites = __import__("sites")
    given, last = sites.NAMES, sites.NAMES[-1]
    assert_like_plain_python(lambda: same(given, sites.NAMES) + 2 * same(last, sites.NAMES[-1]))


def test_such_a_helper_leaves_other_variables_of_modules_alone():
    settings = types.ModuleType("made_by_the_script")
    settings.dt = 0.5
    assert_like_plain_python(lambda: same(1, 2) + settings.dt)
    with stencil.Job(reference=True) as job:
        job.graph(1)
        try:
            # These two are printed alike.
            for first in 1.0, 1.0 + 1e-12:
                fractions.TABLE = (np.array([first]),)
                assert job.launch(lambda: same(1, 2) + fractions.TABLE[0][0], reduce="max") == first
        finally:
            del fractions.TABLE


@pytest.mark.parametrize("names", [("__rate", "__unset"), "__rate"])
def test_a_slot_may_have_a_private_name(job, names):
    class Base:
        __slots__ = names

        def set(self, rate):
            self.__rate = rate

        def rate(self):
            return getattr(self, "_Base__unset", self.__rate)

    class Settings(Base):
        __slots__ = ("__rate",)

        def __init__(self):
            self.__rate = 10.0

        def rate(self):
            return self.__rate + super().rate()

    job.graph(1)
    settings = Settings()
    for rate in 1.0, 2.0:
        settings.set(rate)
        assert job.launch(lambda: settings.rate(), reduce="max") == 10 + rate
    assert Base.__slots__ is names


def test_the_members_of_an_enumeration_keep_their_attributes(job):
    class Planet(enum.Enum):
        EARTH = (6.0, 2.0)

        def __init__(self, mass, radius):
            self.mass, self.radius, self.log = mass, radius, (it for it in ())

        def gravity(self):
            return self.mass / self.radius**2

    job.graph(1)
    for Planet.EARTH.mass in 6.0, 8.0:
        assert job.launch(lambda: Planet.EARTH.gravity(), reduce="max") == Planet.EARTH.mass / 4


@pytest.mark.parametrize("default", [dataclasses.MISSING, 5.0])
def test_an_enumeration_that_inherits_from_a_dataclass_is_told_the_remedy(default):
    @dataclasses.dataclass
    class Body:
        mass: float
        radius: float = dataclasses.field(default=default)

    class Mixed(Body, enum.Enum):
        EARTH = 1.0, 2.0

    class Plain(enum.Enum):
        EARTH = Body(1.0, 2.0)

    with pytest.raises(stencil.Error, match=r"enum `Mixed`.* each member's value"):
        assert_like_plain_python(lambda: Mixed.EARTH.radius)
    assert_like_plain_python(lambda: Plain.EARTH.value.radius)


ANNOTATED = """
import dataclasses, typing, stencil
{}
@dataclasses.dataclass
class Parameters:
    warming: Kelvin
parameters = Parameters(2.0)
with stencil.Job() as job:
    job.graph(1)
    assert job.launch(lambda: parameters.warming + {}, reduce="max") == 3
"""
ANNOTATIONS = [
    ('Kelvin = typing.NewType("Kelvin", float)', "Kelvin(1)"),
    ('Kelvin = list[typing.NewType("Level", int)] | None', "1"),
    ('Kelvin = typing.Callable[typing.ParamSpec("P"), typing.TypeVar("T")]', "1"),
    ('Kelvin = tuple[*typing.TypeVarTuple("Axes")]', "1"),
    ('Kelvin = typing.Annotated[typing.Optional["Parameters"], "K"]', "1"),
]
if sys.version_info >= (3, 12):
    ANNOTATIONS += [
        ("type Kelvin = float", "Kelvin.__value__(1)"),
        ("type Kelvin = list[Kelvin] | Parameters", "1"),
        ("type Kelvin = OnlyForTypeCheckers", "1"),
        ("type Pair[T] = tuple[T, T]\nKelvin = Pair[float]", "1"),
        (
            "class Kelvin[T: float, *A, **P]:\n    def one[U](x: U) -> U: return x",
            "Kelvin.one(1)",
        ),
    ]


@pytest.mark.parametrize(("definition", "one"), ANNOTATIONS)
def test_the_scripts_own_types_travel(tmp_path, definition, one):
    (tmp_path / "model.py").write_text(ANNOTATED.format(definition, one))
    run("run", "model.py", "--reference", cwd=tmp_path)


@pytest.mark.parametrize("make", [float, int, np.float32, complex, str.upper, str.encode, tuple])
def test_equal_values_are_one_object_only_if_they_are_in_the_driver(make):
    def same(first, second):
        return first is second

    kernel = lambda: same(one, other)  # noqa: E731
    with stencil.Job(reference=True) as job:
        job.graph(1)
        for text, is_shared in ("1000", False), ("1001", True), ("1002", True), ("1003", False):
            one = make(text)
            other = one if is_shared else make(text)
            assert job.launch(kernel, reduce="max") == kernel() == is_shared
