"""A laboratory's installed model sees what the script has set in it, or the job is refused."""

import re
import subprocess
import sysconfig

import pytest
from laboratory import Laboratory
from support import Cluster

CONSTANTS = """
import types
GRAVITY, _omega, earth = 1.0, 1.0, types.SimpleNamespace(radius=1.0)
def spin(rate):
    global _omega
    _omega = rate
def load(values):
    globals().update(values)
def coriolis():
    return _omega * earth.radius
"""

OCEAN = """
import functools, json, threading
import numpy as np
import constants

def linear(t): return t
def square(t): return t * t
density, _limiter, TABLE, reader, lock = linear, linear, {"gain": 1.0}, None, threading.Lock()
OPTIONS, STAGES = {"limit": 1.0, "scheme": linear}, [linear]
MIXED, DEFAULT = {"limit": 1.0, "lock": lock, "scheme": lambda t: t}, object()

class Linear:
    def __call__(self, t): return t
class Cubic:
    def __call__(self, t): return t**3
eos = Linear()

class Model:
    def __init__(self, gravity): constants.GRAVITY = gravity

def configure(path): globals().update(json.load(open(path)))
def choose(name):
    global _limiter, eos
    _limiter, eos = globals()[name], Cubic()
def set_up_planet(values): constants.load(values)
def open_forcing(path):
    global reader
    reader = open(path, 'rb')

cfl, log = 1.0, None
@functools.lru_cache(0)
def sixth(): return cfl
def fifth(): return sixth()
def fourth(): return fifth()
def third(): return fourth()
def second(): return third()

def step(t, mode=DEFAULT):
    assert mode is DEFAULT, (log.name, MIXED)
    with lock:
        t = functools.reduce(lambda t, stage: stage(t), STAGES, t)
    t = OPTIONS["scheme"](t) * OPTIONS["limit"] + MIXED["scheme"](t) * MIXED["limit"]
    t += density(t) + _limiter(t) + eos(t) + float(np.sum(TABLE["gain"])) + second()
    return t * constants.GRAVITY * constants.coriolis() + (len(reader.name) if reader else 0)
"""

SCRIPT = """
import functools, ocean, stencil
import numpy as np, pandas as pd, xarray as xr
with stencil.Job() as job:
    job.graph(2)
    kernel, got, wanted = lambda: ocean.step(2.0), [], []
    def compare():
        got.append(job.launch(kernel, reduce="max"))
        wanted.append(kernel())
    compare()
{}
    assert len(set(wanted)) == len(wanted), wanted
    assert [*map(float, got)] == wanted, ([*map(float, got)], wanted)
"""

SETTINGS = {
    "functions": [
        "ocean.density = ocean.square",
        "ocean.density = np.cbrt",
        "ocean.density = functools.partial(np.multiply, 3)",
        "ocean.STAGES.append(ocean.square)",
        "ocean.STAGES.append(ocean.Cubic())",
        "ocean.STAGES[1:] = [ocean.Cubic().__call__]",
        "ocean.OPTIONS['scheme'] = ocean.square",
        "ocean.choose('square')",
        "ocean.eos = ocean.Linear()",
    ],
    "data": [
        "ocean.TABLE = xr.Dataset({'gain': 4.0})",
        "ocean.TABLE['gain'] = 5.0",
        "ocean.TABLE = pd.DataFrame({'gain': [6.0, 7.0]})",
        "ocean.TABLE.loc[0, 'gain'] = 8.0",
        "ocean.OPTIONS['limit'] = 4.0",
        "ocean.MIXED['limit'] = 5.0",
        "ocean.configure('run.json')",
    ],
    "a package that it imports": [
        "import constants; constants.GRAVITY = 9.0",
        "constants.earth.radius = 2.0",
        "constants.spin(3.0)",
    ],
    "through a constructor": ["ocean.Model(2.0)"],
    "through a call": ["ocean.set_up_planet(eval('dict(GRAV' + 'ITY=5.0)'))"],
    "a set-up function": ["job.setup(lambda: ocean.open_forcing('run.json'))"],
    "a set-up function's assignment": [
        "def prepare(): ocean.reader = open('run.json', 'rb')\n    job.setup(prepare)"
    ],
}


@pytest.fixture
def lab(tmp_path):
    """Runs a script beside packages that count as installed, and returns its errors."""

    def run_script(text, code=0, **packages):
        (tmp_path / "run.json").write_text('{"cfl": 7.0}')
        packages = {"constants": CONSTANTS, "ocean": OCEAN, **packages}
        return Laboratory(tmp_path, **packages).run(text, code)[1]

    return run_script


def script(lines):
    return SCRIPT.format("\n".join(f"    {line}\n    compare()" for line in lines))


def assert_refused_until_declared(lab, text, name, **packages):
    """The refusal must name a variable, and the declaration that it offers must mend the script."""
    errors = lab(text, code=2, **packages)
    assert f"`{name}`" in errors and "job.setup" in errors, errors
    declaration = re.search(r"stencil\.scratch\(.*\)", errors)[0]
    lab(f"import stencil, {name.partition('.')[0]}; {declaration}\n{text}", **packages)


@pytest.mark.parametrize("kind", SETTINGS)
def test_what_the_script_sets_travels(lab, kind):
    lab(script(SETTINGS[kind]))


@pytest.mark.parametrize(
    "line", ["ocean.reader = open('run.json', 'rb')", "ocean.open_forcing('run.json')"]
)
def test_the_use_of_what_cannot_travel_is_refused(lab, line):
    errors = lab(script([line]), code=2)
    assert "`ocean.reader`" in errors and "job.setup" in errors, errors


def test_what_cannot_travel_is_no_obstacle_once_it_is_declared(lab):
    text = script(["ocean.log = ocean.MIXED['log'] = open('run.json', 'rb'); ocean.cfl = 2.0"])
    assert_refused_until_declared(lab, text, "ocean.log")


PRESETS = """
import threading
class Planet:
    def __init__(self, gravity): self.gravity = gravity
class Scale:
    def __call__(self, t): return 3 * t
class Shift:
    def __call__(self, t): return t + 1
class Locked(Scale):
    def __init__(self): self.lock, self.turns = threading.Lock(), (it for it in ())
earth, mars, UPWIND, CENTRED = Planet(9.0), Planet(4.0), object(), object()
body, scheme, HOOKS, STAGES = earth, UPWIND, {}, []
def register(name, hook): HOOKS[name] = hook
def move(planet):
    global body
    body = planet
def step(t):
    for hook in (*HOOKS.values(), *STAGES):
        t = hook(t)
    return t * body.gravity + earth.gravity + (scheme is CENTRED)
"""


@pytest.mark.parametrize(
    "lines",
    [
        ["ocean.body = ocean.mars", "ocean.scheme = ocean.CENTRED", "ocean.body = ocean.earth"],
        ["ocean.body = ocean.Planet(2.0)"],
        ["ocean.move(ocean.mars)", "ocean.register('a', ocean.Shift())"],
        ["ocean.HOOKS['z'] = ocean.Scale()", "ocean.HOOKS['a'] = ocean.Shift()"],
        ["job.setup(lambda: ocean.STAGES or ocean.STAGES.append(ocean.Locked()))"],
    ],
    ids=["presets", "a new record", "calls", "hooks", "a stage that each process adds"],
)
def test_a_packages_own_objects_can_be_chosen_and_added(lab, lines):
    lab(script(lines), ocean=PRESETS)


TABLES = """
earth, mars, low, high = {"gravity": 9.0}, {"gravity": 4.0}, [1.0], [2.0, 5.0]
body, weights = earth, low
def step(t): return t * body["gravity"] * sum(weights) + earth["gravity"] + sum(low)
"""


def test_a_preset_may_be_a_dictionary_or_a_list(lab):
    lab(script(["ocean.body = ocean.mars", "ocean.weights = ocean.high"]), ocean=TABLES)


@pytest.mark.parametrize("line", ["STAGES.append(ocean.Locked())", "HOOKS['a'] = ocean.Locked()"])
def test_the_use_of_an_added_item_that_cannot_travel_is_refused(lab, line):
    assert "job.setup" in lab(script([f"ocean.{line}"]), code=2, ocean=PRESETS)


def test_an_item_that_cannot_travel_is_refused_in_an_inherited_list_too(lab):
    lines = ["self = ocean.Model(); self.STAGES.append(ocean.Locked())"]
    model = f"{PRESETS}class Model:\n    STAGES = STAGES"
    assert "job.setup" in lab(script(lines), code=2, ocean=model)


PIPELINE = f"""{PRESETS}
class Model:
    def __init__(self): self.pipeline = STAGES
def stages(): return STAGES
"""


@pytest.mark.parametrize(
    "alias", ["ocean.Model().pipeline", "ocean.stages()", "(lambda it: it)(ocean.STAGES)"]
)
def test_and_in_a_list_that_goes_by_another_name(lab, alias):
    lines = [f"{alias}.append(ocean.Locked())"]
    assert "job.setup" in lab(script(lines), code=2, ocean=PIPELINE)


@pytest.mark.parametrize(
    "line",
    [
        "ocean.stages(); ocean.body = ocean.mars",
        "job.setup(lambda: ocean.STAGES[1:] or ocean.Model().pipeline.append(ocean.Locked()))",
    ],
)
def test_such_a_list_may_be_read_or_filled_by_each_process(lab, line):
    lab(script([line]), ocean=f"{PIPELINE}STAGES.append(Locked())")


WORKSPACE = """
import numpy as np
GRID = (2.5, np.zeros(4), [])
def step(t):
    GRID[1][:] = t
    if not GRID[2]: GRID[2].append(4.0)
    return GRID[1].sum() + GRID[2][0]
"""
CAPTURING = """
import ocean, stencil
def same(first, second): return first is second
grid = ocean.GRID
kernel = lambda: ocean.step(2.0) * grid[0] + same(1, ocean.GRID)
with stencil.Job() as job:
    job.graph(1)
    assert float(job.launch(kernel, reduce="max")) == 30
"""


def test_a_package_may_work_in_a_tuple_that_the_kernel_captures(lab):
    assert "stencil.scratch(ocean)" in lab(CAPTURING, code=1, ocean=WORKSPACE)
    lab(f"import ocean, stencil; stencil.scratch(ocean){CAPTURING}", ocean=WORKSPACE)


PRINTED_ALIKE = """
import numpy as np
def make(x): return [
    (np.array([x]),), ([np.array([x])],), ({"a": np.array([x])},), (np.ma.array([x]),),
    (np.array([(1, x)], "i1,f8"),), (np.array([{0: np.array([x])}]),),
]
A, B, C, D, E, F = make(1.0)
HUGE = 10**5000
"""
REPLACING = """
import ocean, stencil
def same(first, second): return first is second
a, b, c, d, e, f = ocean.make(1.0 + 1e-12)
ocean.A, ocean.B, ocean.C, ocean.D, ocean.E, ocean.F = a, b, c, d, e, f
ocean.HUGE += 1
with stencil.Job() as job:
    job.graph(1)
    for at, kernel in enumerate([
        lambda: ocean.A[0][0] * (a is ocean.A),
        lambda: ocean.B[0][0][0] * (b is ocean.B),
        lambda: ocean.C[0]["a"][0] * (c is ocean.C),
        lambda: ocean.D[0][0] * (d is ocean.D),
        lambda: ocean.E[0][0][1] * (e is ocean.E),
        lambda: ocean.F[0][0][0][0] * (f is ocean.F),
        lambda: same(1, 2) + ocean.HUGE % 7,
    ]):
        assert float(job.launch(kernel, reduce="max")) == kernel(), at
"""


def test_a_host_does_not_take_its_packages_own_for_what_is_only_printed_alike(lab):
    lab(REPLACING, ocean=PRINTED_ALIKE)


@pytest.mark.parametrize("helper", ["", "(lambda a, b: a is b)(1, 2) + "])
def test_the_script_may_change_the_sign_of_a_packages_nan(lab, helper):
    model = "import math\nFILL = float('nan')\ndef step(t): return math.copysign(t, FILL)"
    text = script(["ocean.FILL = -ocean.FILL"])
    lab(text.replace("ocean.step(2.0)", f"{helper}ocean.step(ocean.FILL and 2.0)"), ocean=model)


@pytest.mark.parametrize("held", ["file", "[file]", "Logs([file])"])
def test_no_stand_in_takes_the_place_of_what_cannot_travel(lab, held):
    lines = [f"class Logs(list): pass\n    file = open('run.json', 'rb'); ocean.held = {held}"]
    model = "held = None\ndef step(t): return float(len(type(held).__name__) + bool(held))"
    assert "`ocean.held`" in lab(script(lines), code=2, ocean=model)


ASKING = """
import collections.abc as abc, threading
held = None
def step(t):
    kinds = list, dict, tuple, type(threading.Lock()), abc.Iterable, abc.Hashable, abc.Callable
    return float(sum(isinstance(held, it) << at for at, it in enumerate(kinds)))
"""


def test_a_lock_and_what_holds_it_keep_their_classes(lab):
    text = script(f"ocean.held = {it}" for it in ("[lock]", "{1: lock}", "lock", "(lock,)"))
    lab(f"import threading; lock = threading.Lock(){text}", ocean=ASKING)


def test_and_so_does_its_method(lab):
    lab(script(["import threading; ocean.held = threading.Lock().acquire"]), ocean=ASKING)


TIMERS = """
import threading
_all = []
def _register(items, item): items.append(item)
class Timer:
    def __init__(self): self.lock = threading.Lock(); _register(_all, self)
def step(t): Timer(); return t * (type(_all) is list)
"""


def test_the_driver_and_tasks_may_both_add_locks_to_a_private_list(lab):
    text = script([]).replace("with stencil", "ocean.Timer()\nwith stencil")
    lab(text, ocean=TIMERS)


@pytest.mark.parametrize(
    "own",
    ["STAGES = []; STAGES.append(1)", "self = lambda: 0; self.STAGES = []; self.STAGES.append(1)"],
)
def test_a_scripts_own_list_is_not_taken_for_a_packages_of_the_same_name(lab, own):
    lab(script([f"{own}; ocean.body = ocean.mars"]), ocean=f"{PRESETS}STAGES.append(Locked())")


TOOLS = """
import ctypes, time
ready, library, elapsed, STARTED, _scale, _options = False, None, 0.0, time.time(), 1.0, {"add": 0}

def start():
    global ready, library
    ready, library = True, ctypes.CDLL(None)
def rescale(factor):
    global _scale
    _scale = factor
def set_option(name, value): _options[name] = value
def work(x):
    global elapsed
    if not ready:
        start()
    elapsed += time.time() - STARTED
    return library.abs(x) * _scale + _options["add"]
"""

USES_TOOLS = """
import tools
def spin_up(): tools.rescale(3.0)
def step(t): return tools.work(int(t))
"""


@pytest.mark.parametrize(
    "line", ["ocean.spin_up()", "import tools; tools.set_option('add', 5)"], ids=["number", "entry"]
)
def test_a_package_behind_another_gets_its_settings_and_keeps_its_own_business(lab, line):
    own = "stencil.scratch('tools.ready', 'tools.library', 'tools.elapsed')"
    used = f"import ocean, stencil; {own}; ocean.step(1.0)"
    errors = lab(used + script([line]), code=2, ocean=USES_TOOLS, tools=TOOLS)
    assert "job.setup" in errors, errors
    text = script([f"def configure(): {line}\n    job.setup(configure)"])
    lab(used + text, ocean=USES_TOOLS, tools=TOOLS)


MEMO = """
_known, gain = {}, 1.0
def forget(): _known.clear()
def work(x): return _known.setdefault(x, x * gain)
"""
USES_MEMO = """
import tools
def retune(gain): tools.gain = gain; tools.forget()
def step(t): return tools.work(t)
"""


def test_a_package_may_clear_a_cache_of_the_one_behind_it(lab):
    text = script(["ocean.retune(2.0)"]).replace(
        "wanted.append(kernel())", "wanted.append(next(it))"
    )
    lab(f"it = iter([2.0, 4.0]){text}", ocean=USES_MEMO, tools=MEMO)


TWO_KERNELS = """
import ocean, stencil
def kernel(gain): return ocean.step(2.0, gain)
with stencil.Job() as job:
    job.graph(2)
    float(job.launch(lambda: ocean.step(3.0, 1.0), reduce="min"))
    for gain in (1.0, 2.0, 3.0):
        ocean.reset()
        assert float(job.launch(kernel, gain, reduce="min")) == 2 * gain
"""


def test_even_if_another_kernel_has_used_it(lab):
    ocean = "import tools\ndef reset(): tools.forget()\ndef step(*given): return tools.work(*given)"
    lab(TWO_KERNELS, ocean=ocean, tools=MEMO.replace("work(x)", "work(x, gain)"))


HANDLES = """
import os
_known = {}
def forget(): _known.clear()
def work(x): return x * gain * (_known.setdefault("handle", os.getpid()) == os.getpid())
gain = 1.0
"""


def test_but_its_handles_stay_in_their_process(lab):
    text = script(["ocean.retune(2.0); kernel()"])
    assert_refused_until_declared(lab, text, "tools._known", ocean=USES_MEMO, tools=HANDLES)


WRAPPED_HANDLES = """
import collections, os, types
_known, gain, File = dict(), 1.0, collections.namedtuple("File", "fd")
def forget(): _known.clear()
def wrap(fd): return {}
def work(x): return x * gain * (_known.setdefault("it", wrap(os.getpid())) == wrap(os.getpid()))
"""


@pytest.mark.parametrize(
    "entry", ["fd, 'r'", "{'open': [fd]}", "File(fd)", "types.SimpleNamespace(fd=fd)"]
)
def test_also_those_within_its_entries(lab, entry):
    tools = WRAPPED_HANDLES.format(entry)
    text = script(["ocean.retune(2.0); kernel()"])
    assert_refused_until_declared(lab, text, "tools._known", ocean=USES_MEMO, tools=tools)


FLAGS = """
_known, gain, _library = dict(library=dict(ready=False), log=dict()), 1.0, []
def forget(): _known["log"]["last"] = "forget"
def _start(state):
    if not state["ready"]:
        _library.append("started")
        state["ready"] = True
def work(x):
    _start(_known["library"])
    return x * gain * len(_library)
"""


def test_nor_does_a_flag_within_them_travel(lab):
    text = f"import ocean; ocean.retune(2.0); ocean.step(2.0){script([])}"
    lab(text, ocean=USES_MEMO, tools=FLAGS)


LAZY = """
import threading
order, _lock = 2, None
def set_order(chosen):
    global order
    order = chosen
def start():
    global order, _lock
    order, _lock = int(order), threading.Lock()
def step(t):
    if _lock is None:
        start()
    return t + order
"""


def test_a_setting_of_one_is_not_taken_for_a_first_use_flag(lab):
    lab(script(["ocean.set_order(1)"]), ocean=LAZY)


BARS = """
import io, stencil, threading, tqdm
def work():
    sum(tqdm.tqdm(range(3), file=io.StringIO()))
    return sum(it.name == "tqdm_monitor" for it in threading.enumerate())
def {0}(): return 0
with stencil.Job() as job:
    job.graph(1)
    for _ in range(3):
        assert job.launch(work, reduce="max") == 1
        job.launch({0}, reduce="max")
"""


@pytest.mark.parametrize("name", ["other", "monitor"])
def test_a_host_keeps_what_a_class_makes_with_its_first_instance(lab, name):
    lab(BARS.format(name))


SINGLETON = """
class Config:
    _instance = path = None
    scale = 1.0
    def __new__(cls, scale=None):
        if cls._instance is None:
            cls._instance = super().__new__(cls)
            cls._instance.gain, cls._instance.path = 1.0, None
        cls.scale = scale or cls.scale
        return cls._instance
def step(t): return t * Config().gain * Config.scale
"""


@pytest.mark.parametrize("line", ["ocean.Config().gain = 3.0", "ocean.Config(3.0)"])
def test_but_not_what_the_drivers_first_instance_has_made(lab, line):
    lab(script([line]), ocean=SINGLETON)


FILLED_ONCE = """
class Water:
    _instance, _density = None, 1.0
    def __new__(cls):
        if cls._instance is None:
            cls._instance = super().__new__(cls)
            {}
        return cls._instance
    @classmethod
    def _load(cls): cls._density = 3.0
def step(t): return t * Water()._density
"""
TAKES_TURNS = """
import ocean, stencil
with stencil.Job() as job:
    job.graph(1)
    for _ in range(2):
        assert job.launch(lambda: ocean.step(1.0), reduce="max") == 3.0
        assert job.launch(lambda: ocean.step(2.0), reduce="max") == 6.0
"""


@pytest.mark.parametrize("line", ["cls._density = 3.0", "cls._density *= 3.0", "cls._load()"])
def test_a_hosts_singleton_does_not_outlive_what_was_made_with_it(lab, line):
    lab(TAKES_TURNS, ocean=FILLED_ONCE.format(line))


FINGERPRINT = """
import ocean, tools
from stencil._shipping.pickler import Reach
from stencil._shipping.snapshots import image_of
import sys
print(image_of("", lambda: ocean.step(1), Reach(), None)[0].fingerprint, file=sys.stderr)
"""


def test_the_time_at_which_such_a_package_was_imported_is_in_no_fingerprint(lab):
    first, second = (lab(FINGERPRINT, ocean=USES_TOOLS, tools=TOOLS) for _ in range(2))
    assert first == second and "Fingerprint(" in first


SHAPES = """
from re._constants import MARK
TABLE, gain = {"mark": MARK, "rate": 1.0}, 1.0
def step(t): return t * gain * TABLE["rate"] + MARK + TABLE["mark"]
"""


def test_a_constant_that_looks_like_data_but_cannot_be_pickled_stays_the_hosts(lab):
    lab(script(["ocean.gain = 2.0", "ocean.TABLE['rate'] = 3.0"]), ocean=SHAPES)


def test_nor_does_one_of_pythons_own_matter_because_the_script_assigns_its_name(lab):
    line = "import re; job.MARK = 1; kernel = lambda: len(re.escape('MARK'))"
    lab(script([line]))


SEA = """
import jax, numba
rate, clock, OPTIONS = 1.0, 0.0, {"gain": 1.0, "step": 0}

@numba.njit
def force(): return rate
@numba.njit("float64()")
def eager(): return rate
@numba.njit(parallel=True)
def total():
    found = 0.0
    for _ in numba.prange(2):
        found += rate
    return found
@jax.jit
def traced(): return rate * OPTIONS["gain"]
def step(): return force() + clock
"""

FROZEN = """
import numba, sea, stencil
@numba.njit
def own(): return sea.rate
with stencil.Job() as job:
    job.graph(2)
    def compare(kernel):
        assert float(job.launch(kernel, reduce="max")) == float(kernel())
    {}
"""


def test_a_change_to_what_a_compiled_function_has_frozen_is_refused(lab):
    lines = """for kernel in sea.force, sea.step, own, sea.total, lambda: float(sea.traced()):
        sea.rate = 2.0
        job.launch(kernel, reduce="max")
        sea.rate = 3.0
        try:
            job.launch(kernel, reduce="max")
        except stencil.BadInput as error:
            assert "`sea.rate`" in str(error) and "as an argument" in str(error), error
        else:
            raise AssertionError(kernel)"""
    lab(FROZEN.format(lines), sea=SEA)


def test_a_change_to_what_it_has_not_frozen_is_not(lab):
    lines = """sea.rate = 2.0
    for sea.clock in 1.0, 2.0:
        sea.OPTIONS["step"] += 1
        for kernel in sea.step, own, sea.total, lambda: float(sea.traced()):
            compare(kernel)"""
    lab(FROZEN.format(lines), sea=SEA)


def test_nor_is_one_after_which_it_is_compiled_again(lab):
    lines = """for sea.rate in 2.0, 3.0:
        for kernel in sea.force, sea.eager, own:
            kernel.recompile()
        for kernel in sea.force, sea.eager, own:
            compare(kernel)"""
    lab(FROZEN.format(lines), sea=SEA)


MODULE = """#include <Python.h>
static PyObject *version(PyObject *self, PyObject *none) { return PyLong_FromLong(VERSION); }
static PyMethodDef methods[] = {{"version", version, METH_NOARGS}, {0}};
static PyModuleDef module = {PyModuleDef_HEAD_INIT, "built", 0, -1, methods};
PyMODINIT_FUNC PyInit_built(void) { return PyModule_Create(&module); }
int plain(void) { return VERSION; }
"""

RERUN = """
import ctypes, functools, os, sys, stencil
from stencil.state import _Pacer
{}
job = stencil.Job()
job.graph(12)
_Pacer.is_due = lambda *_: True
for step in job.steps(int(sys.argv[1]), stencil.State()):
    values = [job.launch(lambda: version(), reduce=how) for how in ("min", "max")]
print(*map(int, values), flush=True)
job.wait()
if sys.argv[2] == "dies":
    os._exit(0)
"""

IMPORTS = {
    "own": "from built import version",
    "installed": "from reinstalled import version",
    "ctypes": "def version(): return ctypes.CDLL('./built.so').plain()\nversion()",
}


@pytest.mark.parametrize("kind", IMPORTS)
def test_a_driver_that_is_run_again_brings_its_rebuilt_code(tmp_path, monkeypatch, kind):
    (tmp_path / "site-packages").mkdir()
    (tmp_path / "built.c").write_text(MODULE)
    (tmp_path / "model.py").write_text(RERUN.format(IMPORTS[kind]))
    monkeypatch.setenv("PYTHONPATH", str(tmp_path / "site-packages"), prepend=":")
    monkeypatch.setenv("PYTHONDONTWRITEBYTECODE", "1")
    build = ["cc", "-shared", "-fPIC", f"-I{sysconfig.get_path('include')}", "built.c", "-o", "new"]
    with Cluster(tmp_path / "cluster", machines=1, cores=2) as cluster:
        for version, ending in enumerate(["dies", "ends"], 1):
            subprocess.run([*build, f"-DVERSION={version}"], cwd=tmp_path, check=True)
            (tmp_path / "new").replace(tmp_path / "built.so")
            source = f"def version(): return {version}"
            (tmp_path / "site-packages/reinstalled.py").write_text(source)
            words = "model.py", "--name", "job", "--", 5 * version, ending
            assert cluster.run("run", *words, cwd=tmp_path)[0].split() == [str(version)] * 2


CACHES = """
import functools
rate, _tables = 1.0, {}
@functools.cache
def table(): return rate
class Model:
    @staticmethod
    @functools.lru_cache(4)
    def table(): return 10 * rate
def forget(): _tables.clear()
def step(t): return t * table() + Model.table()
def read(u): return _tables.setdefault("first", u[0])
"""


def test_a_packages_caches_can_be_cleared(lab):
    lines = ["ocean.rate = 2.0; ocean.table.cache_clear(); ocean.Model.table.cache_clear()"]
    more = """
    u = job.grid((2,), (2,)).field("u")
    for month in range(3):
        u.upload(float(month))
        ocean.forget()
        assert job.launch(lambda u: ocean.read(u), u, reduce="min") == month"""
    lab(script(lines) + more, ocean=CACHES)


CHOICES = """
import constants, functools, threading
class Planet:
    def __init__(self, gravity): self.gravity = gravity
class Schemes:
    A, B = object(), object()
class Shift:
    def __call__(self, t): return t + 1
class Locked:
    def __init__(self): self.lock = threading.Lock()
    def __call__(self, t): return 3 * t
PLANETS, MOONS = {"earth": Planet(9.0), "mars": Planet(4.0)}, [Planet(1.5), Planet(0.5)]
body, moon, scheme, rates, star = PLANETS["earth"], MOONS[0], Schemes.A, {"k": 1.0}, Planet(30.0)
HOOKS, STAGES, _opened = {"own": Locked(), "late": Shift()}, [Locked()], {}
def register(name, hook): HOOKS[name] = hook
def add_stage(stage): STAGES.append(stage)
def scaled(factor): return lambda t: factor * t
def add_ice(): register("ice", Locked())
def go_high_order(): constants.use(3)
def go_implicit(): constants.implicit()
def prepare(): _opened["a"] = Locked()
def opened():
    if "a" not in _opened:
        _opened["a"] = Locked()
    return _opened["a"]
def step(t, usual=star, *, usual_rates=rates):
    for hook in (*HOOKS.values(), *STAGES, opened()):
        t = hook(t)
    t = t * body.gravity + PLANETS["earth"].gravity + 7 * (body is PLANETS["mars"])
    t = t * moon.gravity + MOONS[0].gravity + (scheme is Schemes.B)
    t = t * star.gravity + usual.gravity
    return t * rates["k"] + usual_rates["k"] + constants.order()
"""

ORDERS = """
_order, _is_implicit = 1, False
def use(order):
    global _order
    _order = int(order)
def implicit():
    global _is_implicit
    _is_implicit = True
def order(): return _order + 10 * _is_implicit
"""

CHOSEN = {
    "an entry": ["ocean.body = ocean.PLANETS['mars']", "ocean.body.gravity = 5.0"],
    "an item": ["ocean.moon = ocean.MOONS[1]"],
    "a class's marker": ["ocean.scheme = ocean.Schemes.B"],
    "a default": ["ocean.star.gravity = 3.0", "ocean.star = ocean.Planet(2.0)"],
    "a dictionary": ["ocean.rates['k'] = 2.0", "ocean.rates = {'k': 3.0}"],
    "computed keys": [f"key = {it}; ocean.HOOKS[key or 0] = ocean.Shift()" for it in ("'b'", 1)],
    "a removal": ["del ocean.HOOKS['late']"],
    "a closure": ["ocean.register('late', ocean.scaled(5))"],
    "private settings": ["ocean.prepare(); ocean.go_high_order()", "ocean.go_implicit()"],
    "set-up": ["job.setup(ocean.add_ice)"],
}


@pytest.mark.parametrize("kind", CHOSEN)
def test_a_choice_travels_however_it_is_made(lab, kind):
    lab(script(CHOSEN[kind]), ocean=CHOICES, constants=ORDERS)


@pytest.mark.parametrize("line", ["add_ice()", "add_stage(ocean.Locked())"])
def test_what_a_package_has_added_travels_with_a_new_lock(lab, line):
    lab(script([f"ocean.{line}"]), ocean=CHOICES, constants=ORDERS)


@pytest.mark.parametrize("line", ["add_ice()", "add_stage(ocean.Locked())"])
def test_but_is_refused_if_it_cannot_travel(lab, line):
    model = CHOICES.replace("threading.Lock()", "(it for it in ())")
    assert "job.setup" in lab(script([f"ocean.{line}"]), code=2, ocean=model, constants=ORDERS)


REBUILT = """
GRAVITY, _table, _rivers = 1.0, {}, []
class Column:
    def __init__(self, depth): self.__setstate__(depth)
    def __getstate__(self): return self.depth
    def __setstate__(self, depth): self.depth, self.pressure = depth, GRAVITY * depth
class Forcing:
    def __init__(self): self.__setstate__(True)
    def __getstate__(self): return True
    def __setstate__(self, _): self.day = -1.0
    def at(self, day):
        import os
        if self.day != day:
            self.day, _table[os.getpid()] = day, 10 * day
        return _table.get(os.getpid(), 0.0)
class River:
    def __init__(self): self.__setstate__(True)
    def __getstate__(self): return True
    def __setstate__(self, _):
        import os, time
        self.opened = time.time()
        vars(os).setdefault("rivers", []).append(self)
    def count(self):
        import os
        return len(getattr(os, "rivers"))
"""
REBUILDS = {
    "made before the setting": ("Column(3.0)", "ocean.GRAVITY = 2.0", "pressure", "`pressure`"),
    "notes what its process has read": ("Forcing()", "it.at(2.0)", "at(2.0)", "`ocean._table`"),
    "registers itself": ("River()", "", "count()", "`opened`"),
}
USES_ONE = """
import functools, ocean, stencil
with stencil.Job() as job:
    job.graph(1)
    {}
    kernel = lambda: ocean.GRAVITY + {}
    got = float(job.launch(kernel, reduce="max"))
    assert got == kernel(), (got, kernel())
"""


@pytest.mark.parametrize("kind", REBUILDS)
def test_an_object_that_would_be_rebuilt_differently_must_be_made_by_the_kernel(lab, kind):
    made, then, used, name = REBUILDS[kind]
    captured = USES_ONE.format(f"it = ocean.{made}; {then}", f"it.{used}")
    assert name in lab(captured, code=2 if "ocean" in name else 1, ocean=REBUILT)
    lab(
        USES_ONE.format(f"it = functools.cache(lambda: ocean.{made})", f"it().{used}"),
        ocean=REBUILT,
    )
