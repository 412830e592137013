"""Settings with known defaults reach kernels, end with a task, and are in no fingerprint."""

import builtins
import calendar
import csv
import ctypes
import functools
import importlib
import locale
import os
import shutil
import sqlite3
import subprocess
import sys
import threading
import time
import zlib
from contextlib import suppress
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pandas as pd
import pytest

import stencil
from stencil._shipping import snapshots
from stencil._shipping.pickler import Reach


def set_gain(on):
    vars(builtins).update(GAIN=2) if on else vars(builtins).pop("GAIN", None)


SETTINGS = {
    "formatter": (
        lambda: np.ones(1) / 3,
        lambda on: np.set_printoptions(formatter={"float": lambda x: f"{x:.2f}"} if on else None),
    ),
    "masked": (
        lambda: np.ma.masked_all(1),
        lambda on: np.ma.masked_print_option.set_display("X" if on else "--"),
    ),
    "precision": (
        lambda: pd.Series([1 / 3]),
        lambda on: pd.set_option("display.precision", 3 if on else 6),
    ),
    "float_format": (
        lambda: pd.Series([1 / 3]),
        lambda on: pd.set_option("display.float_format", "{:.1f}".format if on else None),
    ),
    "locale": (
        lambda: locale.setlocale(locale.LC_NUMERIC),
        lambda on: locale.setlocale(locale.LC_NUMERIC, "C.UTF-8" if on else "C"),
    ),
    "weekday": (
        lambda: calendar.monthcalendar(2020, 1),
        lambda on: calendar.setfirstweekday(6 if on else 0),
    ),
    "csv": (lambda: csv.field_size_limit(), lambda on: csv.field_size_limit(77 if on else 131072)),
    "digits": (
        lambda: sys.get_int_max_str_digits(),
        lambda on: sys.set_int_max_str_digits(999 if on else 4300),
    ),
    "builtin": (lambda: getattr(builtins, "GAIN", 0), set_gain),
}


@pytest.fixture(autouse=True)
def defaults():
    yield
    for _, change in SETTINGS.values():
        change(False)


def digest_of(probe):
    return lambda: zlib.crc32(str(probe()).encode())


def test_a_kernel_sees_them_as_they_were_at_its_launch(job, subtests):
    job.graph(1)
    for name, (probe, change) in SETTINGS.items():
        with subtests.test(name):
            kernel, got, wanted = digest_of(probe), [], []
            for on in (False, True, False):
                change(on)
                got.append(job.launch(kernel, reduce="max"))
                wanted.append(kernel())
            assert wanted[0] != wanted[1]
            assert [*map(float, got)] == wanted


def changing(kernel, change, on):
    return lambda: (kernel(), change(on))[0]


def test_a_change_ends_with_its_task(job, subtests):
    job.graph(16)
    for name, (probe, change) in SETTINGS.items():
        for on in (True, False) if name != "builtin" else (True,):
            with subtests.test(name, on=on):
                change(not on)
                kernel = digest_of(probe)
                for each in (changing(kernel, change, on), kernel):
                    assert float(job.launch(each, reduce="sum")) == 16 * kernel()
        change(False)


def test_what_a_formatter_or_a_builtin_holds_travels(job):
    job.graph(1)
    digits, builtins.GAIN = [2], [1]
    np.set_printoptions(formatter={"float": lambda x: f"{x:.{digits[0]}f}"})

    def kernel():
        return len(str(np.ones(1))) * GAIN[0]  # noqa: F821

    for held in (digits, builtins.GAIN, digits):
        held[0] += 1
        assert float(job.launch(kernel, reduce="max")) == kernel()


def test_a_replaced_builtin_travels(job, monkeypatch):
    job.graph(1)

    def kernel():
        return len(oct(8))

    assert float(job.launch(kernel, reduce="max")) == 4
    monkeypatch.setattr(builtins, "oct", lambda x: f"{x:o}")
    assert float(job.launch(kernel, reduce="max")) == 2


def test_they_are_in_no_fingerprint_and_their_defaults_in_no_image():
    def kernel():
        return pd.Series, csv.reader, calendar.month, locale.atof

    def image():
        return snapshots.image_of("kernel", kernel, Reach(), lambda _: b"")[0]

    before = image()
    assert not before.preferences
    for name, (_, change) in SETTINGS.items():
        # Whether NumPy has a formatter has always counted.
        change(name != "formatter")
    assert image().data != before.data
    assert image().fingerprint == before.fingerprint


def test_a_formatter_that_cannot_be_pickled_fails_only_its_users():
    lock = threading.Lock()
    np.set_printoptions(formatter={"float": lambda x: str(lock.locked())})
    refusal = pytest.raises(stencil.JobFailed, match="formatter for `float`")
    with refusal, stencil.Job(reference=True) as job:
        job.graph(1)
        assert float(job.launch(lambda: len(str(np.arange(1))), reduce="max")) == 3
        job.launch(lambda: len(str(np.ones(1))), reduce="max")


def test_a_missing_locale_fails_only_its_users(tmp_path, monkeypatch):
    if not (installed := Path("/usr/lib/locale/C.utf8")).is_dir():
        pytest.skip("there is no locale to copy")
    shutil.copytree(installed, tmp_path / "xx_XX.utf8")
    with monkeypatch.context() as patch:
        patch.setenv("LOCPATH", str(tmp_path))
        locale.setlocale(locale.LC_NUMERIC, "xx_XX.utf8")
    with stencil.Job(reference=True) as job:
        job.graph(1)
        kernel = lambda: {"n": len(time.strftime("%Y") + f"{np.pi:.1f}")}["n"]  # noqa: E731
        assert float(job.launch(kernel, reduce="max")) == 7
    for kernel in (
        lambda: locale.atof("1"),
        lambda: len(f"{np.pi:n}"),
        lambda: len(format(np.pi, "n")),
        lambda: len(time.strftime("%B")),
    ):
        refusal = pytest.raises(stencil.JobFailed, match=r"the script's locale, `xx_XX\.utf8`")
        with refusal, stencil.Job(reference=True) as job:
            job.graph(1)
            job.launch(kernel, reduce="max")


def test_what_a_package_sets_as_a_task_imports_it_stays_and_no_more(tmp_path, monkeypatch):
    (tmp_path / "site-packages").mkdir()
    source = "import builtins, csv\ncsv.field_size_limit(70)\nbuiltins.ROWS = 7"
    (tmp_path / "site-packages/widetables.py").write_text(source)
    monkeypatch.syspath_prepend(tmp_path / "site-packages")
    monkeypatch.setenv("PYTHONPATH", str(tmp_path / "site-packages"))

    def kernel():
        import widetables  # noqa: F401

        found = csv.field_size_limit(1) + builtins.ROWS
        builtins.ROWS = 1
        return found

    with stencil.Job(reference=True) as job:
        job.graph(64)
        assert float(job.launch(kernel, reduce="sum")) == 64 * 77


def test_what_a_set_up_function_opens_in_builtins_is_each_process_s_own(job, monkeypatch):
    for name in ("TABLES", "LIBS", "WEIGHTS"):
        monkeypatch.setattr(builtins, name, None, raising=False)

    def set_up():
        builtins.TABLES, builtins.LIBS = sqlite3.connect(":memory:"), [ctypes.CDLL(None)]
        builtins.WEIGHTS = [1]

    def kernel():
        return TABLES.execute("select 4").fetchone()[0] + LIBS[0].abs(-3) * WEIGHTS[0]  # noqa: F821

    job.graph(4)
    job.setup(set_up)
    for weight in (1, 2):
        builtins.WEIGHTS[0] = weight
        assert float(job.launch(kernel, reduce="max")) == kernel()
    builtins.TABLES.close()


EAGER = """
import importlib, sys, threading, time
threading.Thread(target=importlib.import_module, args=["PANDAS".lower()]).start()
while "pandas" not in sys.modules:
    time.sleep(0.001)
DAYS = 360
"""
MODEL = """
import builtins, importlib, types, warnings
import stencil.state
stencil.state._Pacer.is_due = lambda *_: True
warnings.filterwarnings("error", "the loop changes")
{}
with stencil.Job(reference=True) as job:
    job.graph(1)
    for _ in job.steps(2, stencil.State(count=0)):
        assert float(job.launch(lambda: {}, reduce="max")) == 360
        {}
"""
IMPORTS = {
    "own calendar": ("import calendar", "calendar.DAYS", ""),
    "by a thread": ("", "importlib.import_module('EAGER'.lower()).DAYS", ""),
    "in a notebook": (
        "builtins.get_ipython = lambda: types.SimpleNamespace(kernel=None)",
        "360",
        "importlib.import_module('pandas')",
    ),
}


@pytest.mark.parametrize("case", IMPORTS)
def test_an_import_is_not_taken_for_settings(tmp_path, case):
    (tmp_path / "site-packages").mkdir()
    (tmp_path / "site-packages/eager.py").write_text(EAGER)
    if case == "own calendar":
        (tmp_path / "calendar.py").write_text("DAYS = 360")
    (tmp_path / "model.py").write_text(MODEL.format(*IMPORTS[case]))
    environment = os.environ | {"PYTHONPATH": str(tmp_path / "site-packages")}
    subprocess.run([sys.executable, "model.py"], cwd=tmp_path, env=environment, check=True)


def test_a_host_still_sees_what_a_compiled_module_imports(job):
    def kernel():
        log = importlib.import_module("stencil._capture.imports")._log()
        # Like a compiled module, it has no frame of its own.
        run = functools.partial(importlib.import_module, "absent_inner")
        loader = SimpleNamespace(create_module=lambda _: None, exec_module=run)
        specs = {"outer": importlib.machinery.ModuleSpec("outer", loader)}
        sys.meta_path.append(SimpleNamespace(find_spec=lambda name, *_: specs.get(name)))
        with suppress(ImportError):
            importlib.import_module("outer")
        sys.meta_path.pop()
        return float(("outer", "absent_inner", False) in log.imports)

    job.graph(1)
    assert float(job.launch(kernel, reduce="max")) == 1


def test_what_a_cached_function_sets_stays_for_its_kernel_alone(job):
    def choose_week():
        calendar.setfirstweekday(6)

    @functools.cache
    def prepare():
        choose_week()
        pd.set_option("display.precision", 3)

    def plain():
        return 10 * calendar.firstweekday() + pd.get_option("display.precision")

    def kernel():
        prepare()
        return plain()

    job.graph(16)
    for day in (0, 1):
        calendar.setfirstweekday(day)
        got = [float(job.launch(it, reduce="sum")) for it in (kernel, plain) * 2]
        assert got == [16 * 63, 16 * plain()] * 2


def test_a_change_through_an_alias_or_a_shared_helper_ends_with_its_task(job):
    alias = calendar.setfirstweekday

    def choose_week():
        calendar.setfirstweekday(6)

    prepare = functools.cache(lambda: choose_week())
    job.graph(16)
    for kernel in (
        lambda: (calendar.firstweekday(), alias(6))[0],
        lambda: (calendar.firstweekday(), prepare(), choose_week())[0],
    ):
        assert float(job.launch(kernel, reduce="sum")) == 0


WEEKS = """
import calendar
_calls = []
def first_day():
    if not _calls:
        _calls.append(calendar.setfirstweekday(6))
    return calendar.firstweekday()
"""


def test_what_a_package_sets_on_its_first_call_stays(tmp_path, monkeypatch):
    (tmp_path / "site-packages").mkdir()
    (tmp_path / "site-packages/sundays.py").write_text(WEEKS)
    monkeypatch.syspath_prepend(tmp_path / "site-packages")
    monkeypatch.setenv("PYTHONPATH", str(tmp_path / "site-packages"))
    sundays = importlib.import_module("sundays")
    with stencil.Job(reference=True) as job:
        job.graph(64)
        for kernel in (lambda: sundays.first_day(), lambda: max(sundays.first_day(), 0)):
            assert float(job.launch(kernel, reduce="sum")) == 64 * 6


def test_the_driver_s_value_outlasts_an_import_in_a_task(tmp_path, monkeypatch):
    (tmp_path / "site-packages").mkdir()
    (tmp_path / "site-packages/late.py").write_text("import calendar\ncalendar.setfirstweekday(6)")
    monkeypatch.setenv("PYTHONPATH", str(tmp_path / "site-packages"))
    calendar.setfirstweekday(1)

    def kernel():
        day = calendar.firstweekday()
        importlib.import_module("LATE".lower())
        return day

    with stencil.Job(reference=True) as job:
        job.graph(64)
        assert float(job.launch(kernel, reduce="sum")) == 64


def test_the_script_can_go_back_to_what_an_earlier_set_up_function_set(job, monkeypatch):
    monkeypatch.setattr(builtins, "LEVELS", None, raising=False)
    job.graph(1)
    job.setup(lambda: setattr(builtins, "LEVELS", 1))
    job.setup(lambda: setattr(builtins, "LEVELS", 2))
    for builtins.LEVELS in (1, 2, 1):
        assert float(job.launch(lambda: LEVELS, reduce="max")) == builtins.LEVELS  # noqa: F821


SWITCH = """
import calendar
_days = [None]
def use(day):
    if _days[-1] != day:
        calendar.setfirstweekday(day)
        _days.append(day)
    return calendar.firstweekday()
"""


def test_what_a_package_has_set_gives_way_to_what_it_sets_for_another_kernel(tmp_path, monkeypatch):
    (tmp_path / "site-packages").mkdir()
    (tmp_path / "site-packages/switch.py").write_text(SWITCH)
    monkeypatch.syspath_prepend(tmp_path / "site-packages")
    monkeypatch.setenv("PYTHONPATH", str(tmp_path / "site-packages"))
    switch = importlib.import_module("switch")
    first, second = lambda day: switch.use(day), lambda day: max(switch.use(day), 0)
    with stencil.Job(reference=True) as job:
        job.graph(64)
        for kernel, day in ((first, 6), (second, 2), (first, 2)):
            assert float(job.launch(kernel, day, reduce="sum")) == 64 * day


@pytest.mark.parametrize("mark", [True, [1]])
def test_a_set_up_function_does_not_find_its_own_builtin_already_there(job, monkeypatch, mark):
    for name in ("MARK", "LIBC"):
        monkeypatch.setattr(builtins, name, None, raising=False)

    def set_up():
        if not getattr(builtins, "MARK", None):
            builtins.MARK, builtins.LIBC = mark, ctypes.CDLL(None)

    job.graph(4)
    job.setup(set_up)
    assert float(job.launch(lambda: LIBC.abs(-3), reduce="max")) == 3  # noqa: F821
