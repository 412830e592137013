"""Every setting reaches kernels and counts in a rerun, and no task may leave one changed."""

import calendar
import csv
import decimal
import functools
import importlib
import locale
import logging
import os
import shutil
import subprocess
import sys
import threading
import warnings
import zlib
from pathlib import Path

import numpy as np
import pandas as pd
import pytest
import xarray as xr
from scipy import integrate, special

import stencil

LIMIT, FOLDER = sys.getrecursionlimit(), os.getcwd()


def is_warning_an_error():
    return ("error", None, BytesWarning, None, 0) in warnings.filters


def make_warning_an_error(on):
    warnings.simplefilter("error", BytesWarning)
    del warnings.filters[: not on]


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
    "errors": (np.geterr, lambda on: np.seterr(divide="raise" if on else "warn")),
    "printing": (lambda: np.ones(1) / 3, lambda on: np.set_printoptions(precision=2 if on else 8)),
    "decimal": (
        lambda: decimal.Decimal(1) / 3,
        lambda on: setattr(decimal.getcontext(), "prec", 2 if on else 28),
    ),
    "traps": (
        lambda: decimal.getcontext().traps[decimal.Inexact],
        lambda on: decimal.getcontext().traps.update({decimal.Inexact: on}),
    ),
    "warnings": (is_warning_an_error, make_warning_an_error),
    "recursion": (sys.getrecursionlimit, lambda on: sys.setrecursionlimit(4321 if on else LIMIT)),
    "xarray": (
        lambda: xr.get_options()["arithmetic_join"],
        lambda on: xr.set_options(arithmetic_join="outer" if on else "inner"),
    ),
    "special": (special.geterr, lambda on: special.seterr(singular="raise" if on else "ignore")),
    "environment": (
        lambda: os.getenv("gain".upper()),
        lambda on: os.environ.update(GAIN="3") if on else os.environ.pop("GAIN", None),
    ),
    "folder": (os.getcwd, lambda on: os.chdir("/" if on else FOLDER)),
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


@pytest.mark.parametrize("name", SETTINGS)
def test_a_task_may_not_leave_one_changed_but_the_script_may_change_it(name):
    probe, change = SETTINGS[name]
    prepare, kernel = functools.cache(lambda: change(True)), digest_of(probe)
    change(False)
    refusal = pytest.raises(stencil.JobFailed, match=r"`once`.* it left .* changed.* in the script")

    def once():
        prepare()
        return kernel()

    with warnings.catch_warnings(), refusal, stencil.Job(reference=True) as job:
        warnings.resetwarnings()
        job.graph(1)
        undoing = job.launch(lambda: (change(True), kernel(), change(False))[1], reduce="max")
        change(True)
        assert float(undoing) == float(job.launch(kernel, reduce="max")) == kernel()
        change(False)
        job.launch(once, reduce="max")


def test_a_change_to_what_is_only_shown_ends_with_its_task(job):
    def kernel():
        found = np.geterr()["divide"] == "warn" and not logging.getLogger("sea").level
        np.seterr(all="ignore")
        warnings.simplefilter("ignore")
        logging.getLogger("sea").setLevel(logging.DEBUG)
        return found

    job.graph(16)
    assert float(job.launch(kernel, reduce="sum")) == 16


class Drift(UserWarning):
    pass


@pytest.mark.parametrize("kind", [Drift, integrate.IntegrationWarning])
def test_every_filter_of_warnings_travels(job, kind):
    def kernel():
        try:
            with warnings.catch_warnings(record=True) as shown:
                warnings.warn("too far", kind, stacklevel=1)
            return len(shown)
        except Warning:
            return -1

    job.graph(1)
    for general, own, wanted in (
        ("ignore", "error", -1),
        ("error", "always", 1),
        ("always", "ignore", 0),
    ):
        with warnings.catch_warnings():
            warnings.resetwarnings()
            warnings.filterwarnings(general, "too far")
            warnings.simplefilter(own, kind)
            assert float(job.launch(kernel, reduce="max")) == kernel() == wanted


def test_so_do_the_path_of_the_script_and_the_paths_that_it_sets_for_programs(job, monkeypatch):
    job.graph(1)
    kernel = digest_of(lambda: (sys.argv[0], subprocess.getoutput("echo $LD_LIBRARY_PATH")))
    job.launch(kernel, reduce="max")
    job.wait()
    monkeypatch.setattr(sys, "argv", ["models/sea.py"])
    monkeypatch.setenv("LD_LIBRARY_PATH", "/solver/lib")
    assert float(job.launch(kernel, reduce="max")) == kernel()


def test_so_do_the_options_of_dasks_arrays(job):
    dask, arrays = map(pytest.importorskip, ("dask", "dask.array"))
    job.graph(1)
    for size, count in ("800B", 10), ("1600B", 5):
        with dask.config.set({"array.chunk-size": size}):
            assert float(job.launch(lambda: arrays.ones(1000).npartitions, reduce="max")) == count


def test_what_a_formatter_holds_travels(job):
    job.graph(1)
    digits = [2]
    np.set_printoptions(formatter={"float": lambda x: f"{x:.{digits[0]}f}"})
    for digits[0] in (3, 4):
        assert float(job.launch(lambda: len(str(np.ones(1))), reduce="max")) == 4 + digits[0]


def test_a_formatter_that_cannot_be_pickled_fails_only_its_users():
    lock = threading.Lock()
    np.set_printoptions(formatter={"float": lambda x: str(lock.locked())})
    refusal = pytest.raises(stencil.JobFailed, match=r"`formatter\.float`")
    with refusal, stencil.Job(reference=True) as job:
        job.graph(1)
        assert float(job.launch(lambda: len(str(np.arange(1))), reduce="max")) == 3
        job.launch(lambda: len(str(np.ones(1))), reduce="max")


def test_a_missing_locale_is_refused_however_a_kernel_reaches_it(tmp_path, monkeypatch):
    if not (installed := Path("/usr/lib/locale/C.utf8")).is_dir():
        pytest.skip("there is no locale to copy")
    shutil.copytree(installed, tmp_path / "xx_XX.utf8")
    with monkeypatch.context() as patch:
        patch.setenv("LOCPATH", str(tmp_path))
        locale.setlocale(locale.LC_NUMERIC, "xx_XX.utf8")

    def run():
        with stencil.Job(reference=True) as job:
            job.graph(1)
            return float(job.launch(lambda: float(format(0.5, chr(110))), reduce="max"))

    with pytest.raises(stencil.JobFailed, match=r"the script's locale, `xx_XX\.utf8`; install"):
        run()
    monkeypatch.setenv("LOCPATH", str(tmp_path))
    assert run() == 0.5


def run_script(folder, text):
    """A kernel that may use any module is sent all of the user's, which here would be the tests."""
    (folder / "model.py").write_text(text)
    environment = os.environ | {"PYTHONPATH": str(folder / "site-packages")}
    subprocess.run([sys.executable, "model.py"], cwd=folder, env=environment, check=True)


SET_BY_IMPORT = """
import csv, importlib
import pytest, stencil

def computed():
    importlib.import_module("WIDETABLES".lower())
    return csv.field_size_limit()

def named():
    import widetables
    return csv.field_size_limit()

def run(kernel):
    with stencil.Job(reference=True) as job:
        job.graph(2)
        return [float(job.launch(kernel, reduce="max")) for _ in range(2)]

with pytest.raises(stencil.JobFailed, match=r"`field_size_limit` of csv.*import that module"):
    run(computed)
importlib.import_module("widetables")
assert run(named) == [70, 70]
"""


def test_a_setting_that_an_import_makes_in_a_task_must_be_made_in_the_script(tmp_path):
    (folder := tmp_path / "site-packages").mkdir()
    (folder / "widetables.py").write_text("import csv\ncsv.field_size_limit(70)")
    run_script(tmp_path, SET_BY_IMPORT)


LATE_IMPORT = """
import sys
import pandas as pd, stencil

def kernel():
    import pandas
    return pandas.get_option("display.precision")

pd.set_option("display.precision", 3)
with stencil.Job(reference=True) as job:
    job.graph(1)
    assert not job.launch(lambda: "PANDAS".lower() in sys.modules, reduce="max")
    assert float(job.launch(kernel, reduce="max")) == 3
"""


def test_a_library_is_not_imported_for_its_settings_but_gets_them_when_a_task_imports_it(tmp_path):
    run_script(tmp_path, LATE_IMPORT)


COLOURED = """
import colorama, gauges, numba, stencil

assert numba.njit(lambda: 1)() == 1
assert colorama.initialise.orig_stdout is not None
with stencil.Job(reference=True) as job:
    job.graph(1)
    assert float(job.launch(lambda: gauges.DEPTH, reduce="max")) == 5
"""


def test_the_streams_that_numba_wraps_for_its_messages_stay_with_the_driver(tmp_path):
    pytest.importorskip("colorama")
    (folder := tmp_path / "site-packages").mkdir()
    (folder / "gauges.py").write_text("import colorama\nDEPTH = 5")
    run_script(tmp_path, COLOURED)


OWN_LOGGER = """
import logging
class Log(logging.Logger):
    depth = 5
logging.setLoggerClass(Log)
(log := logging.getLogger(__name__)).setLevel(logging.INFO)
logging.setLoggerClass(logging.Logger)
DEPTH = log.depth
"""


def test_a_package_makes_its_own_logger(tmp_path, monkeypatch):
    (folder := tmp_path / "site-packages").mkdir()
    (folder / "sounding.py").write_text(OWN_LOGGER)
    monkeypatch.syspath_prepend(folder)
    monkeypatch.setenv("PYTHONPATH", str(folder))
    sounding = importlib.import_module("sounding")
    sounding.log.setLevel(logging.ERROR)
    with stencil.Job(reference=True) as job:
        job.graph(1)
        assert float(job.launch(lambda: sounding.DEPTH + sounding.log.level, reduce="max")) == 45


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
    run_script(tmp_path, MODEL.format(*IMPORTS[case]))


RERUN = """
import calendar, csv, os, sys
import numpy as np, stencil, stencil.state
stencil.state._Pacer.is_due = lambda *_: job.iteration == 2
np.set_printoptions(formatter={{"float": {formatter}}})

def force(u):
    u += calendar.firstweekday() + len(str(np.ones(1)))

with stencil.Job("{name}", cluster=sys.argv[1]) as job:
    u = job.grid((4,), (2,)).field("u")
    calendar.setfirstweekday(int(open("day").read()))
    for step in job.steps(6, {state}):
        if step == 0 and sys.argv[2] == "3":
            import pandas, xarray, scipy.special
        job.launch(force, stencil.write(u))
        job.wait()
        if step == int(sys.argv[2]):
            os._exit(9)
    print(u.fetch()[0])
"""


@pytest.mark.parametrize("state", ["None", "stencil.State()"])
def test_a_rerun_with_another_one_is_refused_but_a_resume_is_not(cluster, tmp_path, state):
    name = f"settings-{len(state)}"

    def drive(last=-1, day=1, formatter='lambda x: f"{x:.1f}"', prefix="", **variables):
        text = RERUN.format(name=name, formatter=formatter, state=state)
        (tmp_path / "model.py").write_text(prefix + text)
        (tmp_path / "day").write_text(str(day))
        command = [sys.executable, "model.py", cluster.folder, str(last)]
        options = {"cwd": tmp_path, "capture_output": True, "text": True, "timeout": 300}
        ran = subprocess.run(command, env=os.environ | variables, **options)
        assert ran.returncode in (0, 9) or "diverged" in ran.stderr, ran.stderr
        return {0: ran.stdout.strip(), 9: "died"}.get(ran.returncode, "refused")

    assert drive(3) == "died"
    assert drive(day=2) == drive(formatter='"{:.2f}".format') == "refused"
    assert drive(4, prefix="# A comment\n", COLUMNS="132", LC_ALL="C.utf8") == "died"
    cluster.run("export", name, tmp_path / "export")
    cluster.run("cancel", name)
    cluster.run("resume", tmp_path / "export")
    assert float(drive(day=2)) > 6 * 6


def test_one_kernels_changes_to_a_library_do_not_take_in_the_next_ones_settings():
    def weekday():
        return calendar.firstweekday()

    first = calendar.c
    with stencil.Job(reference=True) as job, pytest.MonkeyPatch.context() as patch:
        job.graph(1)
        try:
            calendar.setfirstweekday(3)
            before = int(job.launch(weekday, reduce="max"))
            calendar.setfirstweekday(0)
            patch.setattr(calendar, "setfirstweekday", lambda day: None)
            between = int(job.launch(lambda: calendar.setfirstweekday(1) or 5, reduce="max"))
            patch.undo()
            calendar.setfirstweekday(3)
            assert (before, between, int(job.launch(weekday, reduce="max"))) == (3, 5, 3)
        finally:
            first.setfirstweekday(0)
