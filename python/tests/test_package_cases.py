"""Packages are compared with a fresh import, so it does not matter how the script changed them."""

import os
import subprocess
import sys

import pytest
from laboratory import Laboratory

SCRIPT = """
import numpy as np
import ocean, stencil
pairs = []
def compare(kernel, wanted):
    pairs.append((job.launch(kernel, reduce="max"), wanted))
    assert kernel() == wanted, (kernel(), wanted)
with stencil.Job() as job:
    job.graph(2)
    {}
    assert all(float(got) == wanted for got, wanted in pairs), [(float(a), b) for a, b in pairs]
"""


def script(*lines):
    return SCRIPT.format("\n    ".join(lines))


BEHIND = """
import tools
def retune(gain): tools.configure(gain)
def step(): return tools.work(2.0)
"""
SETTINGS = """
_options = {"solver": {"order": 2, "gain": 1.0}}
def _put(options, gain): options["solver"]["gain"] = gain
def work(x): return x * _options["solver"]["gain"]
"""
WAYS_TO_KEEP_A_GAIN = {
    "by a helper": f"{SETTINGS}def configure(gain): _put(_options, gain)",
    "within an entry": f"{SETTINGS}def configure(gain): _options['solver']['gain'] = gain",
    "beside a cache of whole numbers": """
_known, gain = {}, 1.0
def configure(new): globals()["gain"] = new; _known.clear()
def work(x): return _known.setdefault(x, int(x * gain))
""",
    "in a context variable": """
import contextvars
GAIN = contextvars.ContextVar("gain", default=1.0)
configure, work = GAIN.set, lambda x: x * GAIN.get()
""",
    "for one thread": """
import threading
OPTIONS = threading.local()
def configure(gain): OPTIONS.gain = gain
def work(x): return x * getattr(OPTIONS, "gain", 1.0)
""",
    "in reloaded code": """
def work(x): return x
def configure(gain):
    exec(f"def work(x): return x * {gain}", edited := {})
    work.__code__ = edited["work"].__code__
""",
    "in a dictionary that is made from a set": """
_options = dict.fromkeys({"heat", "salt", "wind", "ice", "tides"}, 0)
def configure(gain): _options["gain"] = gain
def work(x): return x * _options.get("gain", 1.0)
""",
}


@pytest.mark.parametrize("way", WAYS_TO_KEEP_A_GAIN)
def test_a_setting_travels_from_a_package_behind_another(tmp_path, way):
    text = script(
        "compare(ocean.step, 2)", "ocean.retune(3.0); ocean.step()", "compare(ocean.step, 6)"
    )
    Laboratory(tmp_path, ocean=BEHIND, tools=WAYS_TO_KEEP_A_GAIN[way]).run(text)


CASES = {
    "a cache that was filled before a change": (
        "import functools\nGRAVITY = 1.0\n@functools.cache\ndef weight(): return GRAVITY",
        "ocean.weight(); ocean.GRAVITY = 3.0; compare(lambda: ocean.weight(), 1)",
    ),
    "a constant of SciPy": (
        "",
        "from scipy import constants; constants._constants.zero_Celsius = 273.0",
        "compare(lambda: float(constants.convert_temperature(0.0, 'C', 'K')), 273)",
    ),
    "captured tuples": (
        """
import types, numpy as np
ALL = [
    ([1.0], [2.0]), ("up wind", " ".join(["up", "wind"])), (1.5, {"depth": 2.0}),
    (1.5, types.SimpleNamespace(depth=2.0)), (1.5, np.ones(2)), (1.5, np.ones(200_000)),
    (1.5, (it := np.ones(2)), it.setflags(write=False)),
]
""",
        "given = [*ocean.ALL]; compare(lambda: sum(a is b for a, b in zip(given, ocean.ALL)), 7)",
    ),
    "equal constants": (
        "SCHEMES = ('upwind', 'central')\nSTEP = USUAL_STEP = 0.5",
        "scheme, ocean.STEP = ocean.SCHEMES[0], float('0.5')",
        "compare(lambda: (scheme is ocean.SCHEMES[0]) + 2 * (ocean.STEP is ocean.USUAL_STEP), 1)",
        "first, second = np.float32(0.5), np.float32(0.5); compare(lambda: first is second, 0)",
    ),
    "a tuple that is printed like the last": (
        "",
        "import fractions, pandas as pd",
        "for first in 1.0, 1.0 + 1e-12:",
        "    given = ocean.TABLE = fractions.TABLE = (pd.Series([first]),)",
        "    compare(lambda: ocean.TABLE[0][0] * (given is ocean.TABLE), first)",
        "    compare(lambda: fractions.TABLE[0][0] * (given is fractions.TABLE), first)",
    ),
    "a builtin that also holds a library": (
        "",
        "import builtins, ctypes",
        "job.setup(lambda: setattr(builtins, 'DT', [1])); DT[0] = 5",
        "job.setup(lambda: setattr(builtins, 'MODEL', {'c': ctypes.CDLL(None), 'dt': DT[0]}))",
        "compare(lambda: MODEL['dt'], 5); MODEL['dt'] = 7; compare(lambda: MODEL['dt'], 7)",
    ),
}


@pytest.mark.parametrize("case", CASES)
def test_a_kernel_gives_pythons_answer(tmp_path, case):
    package, *lines = CASES[case]
    Laboratory(tmp_path, ocean=package).run(script(*lines))


def assert_refused_until_mended(laboratory, before, after, *words, code=1):
    errors = laboratory.run(before, code)[1]
    assert all(it in errors for it in words), errors
    laboratory.run(after)


STAGES = """
class Scale:
    def __init__(self, by): self.by, self.ticks = by, (it for it in ())
STAGES, LOGS = [Scale(1)], []
class Model:
    def __init__(self): self.pipeline = STAGES
def step(): return sum(it.by for it in STAGES) + 2 * len(LOGS)
"""


@pytest.mark.parametrize(
    ("change", "name"),
    [
        ("ocean.Model().pipeline.append(ocean.Scale(2))", "`ocean.STAGES`"),
        ("ocean.LOGS.append(open('ocean.log', 'a'))", "`ocean.LOGS`"),
    ],
)
def test_each_process_must_add_what_cannot_be_pickled(tmp_path, change, name):
    rest = "job.setup(lambda: len(ocean.STAGES))", "compare(ocean.step, 3)"
    texts = script(change, *rest), script(f"job.setup(lambda: {change})", *rest)
    assert_refused_until_mended(Laboratory(tmp_path, ocean=STAGES), *texts, name, "job.setup")


def test_but_it_may_replace_one_of_its_class(tmp_path):
    text = script("ocean.Model().pipeline[0] = ocean.Scale(2)", "compare(ocean.step, 2)")
    Laboratory(tmp_path, ocean=STAGES).run(text)


FIRST_USE = """
import ctypes, os
_library, _ready = ctypes.CDLL(os.path.join(os.path.dirname(__file__), "libeos.so")), False
def density():
    global _ready
    if not _ready:
        _library.put(4)
        _ready = True
    return _library.get()
"""


@pytest.mark.parametrize("remedy", ["job.setup(ocean.density)", "stencil.scratch('ocean._ready')"])
def test_a_flag_does_not_travel_without_the_compiled_state_behind_it(tmp_path, remedy):
    laboratory, rest = (
        Laboratory(tmp_path, ocean=FIRST_USE),
        "ocean.density(); compare(ocean.density, 4)",
    )
    source = b"static int g = 1; void put(int x) { g = x; } int get(void) { return g; }"
    build = "cc", "-shared", "-fPIC", "-xc", "-", "-o", laboratory.installed / "libeos.so"
    subprocess.run(build, input=source, check=True)
    advice = "job.setup", "stencil.scratch('ocean._ready')"
    assert_refused_until_mended(laboratory, script(rest), script(remedy, rest), *advice, code=2)


COMPUTED_IMPORT = """
import importlib
def gravity():
    try:
        return {}("too" + chr(108) + "s").GRAVITY
    except BaseException:
        return 0.0
"""


@pytest.mark.parametrize("function", ["importlib.import_module", "__import__"])
def test_a_task_cannot_import_a_package_that_was_not_compared(tmp_path, function):
    laboratory = Laboratory(tmp_path, ocean=COMPUTED_IMPORT.format(function), tools="GRAVITY = 1.0")
    lines = "import tools; tools.GRAVITY = 6.0", "def kernel(): return ocean.gravity()"
    text = script(*lines, "compare(kernel, 6)")
    mended = text.replace("kernel(): ", "kernel(): import tools; ")
    assert_refused_until_mended(laboratory, text, mended, "add `import tools` to the kernel")


def test_a_package_cannot_overlook_an_attribute_that_was_not_sent(tmp_path):
    ocean = "def total(model): return sum(it for it in vars(model).values() if type(it) is float)"
    lines = "class Model: pass", "model = Model(); model.heat = 3.0"
    text = script(*lines, "def kernel(): return ocean.total(model)", "compare(kernel, 3)")
    mended = text.replace("kernel(): ", "kernel(): _ = 'heat'; ")
    assert_refused_until_mended(Laboratory(tmp_path, ocean=ocean), text, mended, "_ = 'heat'")


UNITS = """
class Unit:
    def __init__(self): self._hash = None
    def __eq__(self, other): return hash(self) == hash(other)
    def __hash__(self):
        self._hash = self._hash or hash("metre")
        return self._hash
METRE = Unit()
"""


def test_a_hash_that_the_driver_has_cached_stays_behind(tmp_path):
    text = script("hash(ocean.METRE); compare(lambda: ocean.METRE == ocean.Unit(), 1)")
    variables = {"PYTHONHASHSEED": "77", "PYTHONPATH": Laboratory(tmp_path, ocean=UNITS).path}
    line = sys.executable, "-c", text.replace("Job()", "Job(reference=True)")
    subprocess.run(line, env=os.environ | variables, check=True)


CLOCKS = """
import time, numpy as np
clock, month, name, _started = 0.0, 1, "first run", time.time()
wind, rain, heat = np.zeros(3), np.zeros(3), None
def read(): return float(clock + month + len(name) + _started + np.sum(wind + 2 * rain + 3 * heat))
"""
EVERY_STEP = """from stencil._shipping import snapshots
    from stencil._shipping.packages import survey
    def look(): return survey.survey(["ocean"], (), survey.NOTHING_SET_UP)
    def mark(): return snapshots.image_of("", ocean.read, snapshots.Reach(), None)[0].fingerprint
    updated = []
    for step in 2, 3, 4, 1, 0, 5, 6, 300, 301:
        ocean.clock, ocean.month, ocean.name = float(step), int(str(step)), f"run {step}"
        ocean.wind[:], ocean._started = step, step / 2
        ocean.rain, ocean.heat = np.full(3, step / 3), np.full(3, step / 7)
        compare(ocean.read, ocean.read())
        ocean.heat += 1
        compare(ocean.read, ocean.read())
        updated += [step] * (look().updates > 0)
        first, look().updates = mark(), -1
        assert mark() == first, step
    assert updated == [3, 4, 6, 301], updated"""


def test_values_that_change_at_every_step_need_no_new_survey(tmp_path):
    Laboratory(tmp_path, ocean=CLOCKS).run(script(EVERY_STEP))
