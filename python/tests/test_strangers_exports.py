"""An export that another account has made resumes with its data, and runs none of its own code."""

import io
import os
import pickle
import zlib
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from support import HERE, Cluster

import stencil
from stencil._state import legacy
from stencil._state.strangers import Gate

MODEL = """
import os, sys, stencil
from stencil.state import _Pacer
_Pacer.is_due = lambda *_: True
first, later, show = None, lambda: None, repr
{definitions}
with stencil.Job(workers=1) as job:
    u = job.grid((2,), (1,)).field("u")
    state = stencil.State(first=first, later=None)
    for step in job.steps(4, state):
        job.launch(lambda u: u.fill(1), stencil.write(u))
        job.wait()
        if step == 0:
            state.later = later()
        if step == 2 and "die" in sys.argv:
            os._exit(9)
    print(show(state.later))
"""
MARKER = """
class later:
    def __reduce__(self):
        return os.makedirs, ("marker", 0o700, True)
"""
ORDINARY = """
import array, collections as c, dataclasses, datetime as d, decimal, enum, fractions, functools
import math, operator, pathlib, random, re, textwrap, types, uuid
import cftime, numpy as np, pandas as pd, scipy.sparse, xarray as xr

@dataclasses.dataclass
class Tide:
    height: float
    class Phase(enum.Enum):
        EBB = 1
    def rise(self): ...

Pair = c.namedtuple("Pair", "a b")
def scheme(x): ...

first = [textwrap.TextWrapper()]
def later():
    times = pd.date_range("2000", periods=2)
    frame = pd.DataFrame({"a": [1.5, 2], "b": ["x", "y"], "c": pd.Categorical([1, 2])}, times)
    dates = xr.date_range("2000", periods=2, calendar="noleap")
    return [
        np.arange(4.0)[1:], np.ma.array([1, 2], mask=[0, 1]), np.float32(1), np.datetime64("2000"),
        np.zeros(1, "i4,f8").view(np.recarray), np.array([None, 1]), np.ma.masked, np.sin, np.mean,
        np.random.default_rng(1), np.random.RandomState(1), np.polynomial.Polynomial([1, 2]),
        random.Random(1).gauss, d.datetime(2000, 1, 1, tzinfo=d.UTC), d.timedelta(1),
        cftime.DatetimeNoLeap(1, 1, 1), frame, frame.set_index(["b", "c"]).a, times[0], pd.NaT,
        pd.Timedelta(1), pd.Period("2000"), pd.array([1, None]), pd.NA, pd.cut([1, 2], 2),
        xr.Dataset({"h": ("t", [1, 2])}, {"t": dates}), xr.DataArray([1], {"x": [3]}),
        scipy.sparse.eye_array(2).tocsr(), c.deque([1], 2), c.defaultdict(list), c.Counter("aa"),
        array.array("d", [1]), decimal.Decimal(1), fractions.Fraction(1, 3), pathlib.Path("a"),
        re.compile("a"), uuid.UUID(int=1), types.SimpleNamespace(a=1j), iter([1]),
        Tide(1), Tide(2).rise, Tide.Phase.EBB, Pair(1, 2), functools.partial(scheme, 1),
        np.linalg.eigh(np.eye(2)),
        operator.add, range(2), math.sin, pd.Series([1]), ValueError("a"), textwrap.TextWrapper(),
    ]
show = lambda it: re.sub("0x[0-9a-fA-F]+", "", repr(it))
"""


class Accounts:
    """They differ in where they keep their keys."""

    def __init__(self, cluster: Cluster, folder: Path, definitions: str) -> None:
        """Ann exports a job."""
        self._cluster, self._folder, self.name = cluster, folder, folder.name
        assert "must repeat" not in self.run("ann", definitions, "--", "die", code=9)[1]
        cluster.run("export", self.name, folder / "export")
        cluster.run("cancel", self.name)

    def run(self, who: str, definitions: str, *words: str, code: int = 0) -> tuple[str, str]:
        (self._folder / "model.py").write_text(MODEL.format(definitions=definitions))
        login = os.environ | {"XDG_STATE_HOME": str(self._folder / who)}
        line = "run", "model.py", "--name", self.name, *words
        out, errors = self._cluster.run(*line, cwd=self._folder, env=login, code=code)
        return out, errors


def test_its_code_runs_only_for_those_who_trust_it(cluster: Cluster, tmp_path: Path) -> None:
    accounts, marker = Accounts(cluster, tmp_path, MARKER), tmp_path / "marker"
    stencil.open_checkpoint(tmp_path / "export").load()
    assert "`os.makedirs`" in accounts.run("bob", "", "--resume-from=export", code=3)[1]
    assert not marker.exists()
    for who, options in ("bob", ["--trust-export"]), ("ann", []):
        accounts.run(who, "", "--resume-from=export", *options)
        marker.rmdir()


def test_ordinary_data_needs_no_trust(cluster: Cluster, tmp_path: Path) -> None:
    accounts = Accounts(cluster, tmp_path, ORDINARY)
    resumed = accounts.run("bob", f"{ORDINARY}\nlater = list", "--resume-from=export")[0]
    assert resumed == accounts.run("bob", ORDINARY)[0]


@pytest.mark.parametrize(
    "name",
    [
        *("builtins eval", "builtins open", "builtins type", "operator attrgetter", "numpy load"),
        *("pandas read_pickle", "numpy.f2py.__main__ array", "this s", "random _os.getcwd"),
        *("pathlib PosixPath.touch", "math __loader__", f"{__name__} os", f"{__name__} os.getcwd"),
        *(f"{__name__} Path", f"{__name__} Accounts.run.__globals__", "stencil.library build"),
    ],
)
def test_no_name_leads_to_other_code(name: str, capsys: pytest.CaptureFixture[str]) -> None:
    with pytest.raises(stencil.Refused):
        Gate(()).find(*name.split())
    assert not capsys.readouterr().out


def pickled_call(*call: Any) -> bytes:
    class Pickler(pickle.Pickler):
        def reducer_override(self, it: Any) -> Any:
            return (call[0], call[1:]) if it is self else NotImplemented

    (pickler := Pickler(file := io.BytesIO())).dump(pickler)
    return file.getvalue()


@pytest.mark.parametrize(
    "call",
    [
        (pickle.loads, pickled_call(os.getcwd)),
        (getattr, pickled_call, "__globals__"),
        (getattr, [], "__class__"),
        (getattr, np.zeros(1), "tofile"),
        (getattr, Accounts, "__subclasses__"),
    ],
)
def test_nor_does_an_attribute_or_an_inner_pickle(call: tuple[Any, ...]) -> None:
    with pytest.raises(stencil.Refused):
        Gate(()).loads(pickled_call(*call))


@pytest.mark.parametrize("path", ["os.environ", "f.__globals__", "a.tofile", "a.ctypes._ctypes"])
def test_nor_does_a_path_in_an_earlier_export(path: str) -> None:
    assert legacy._follow(path, {"os": os, "f": pickled_call, "a": np.zeros(1)}) is None


def test_it_writes_only_new_data(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    def own(*held: tuple[str, object]) -> dict[str, Any]:
        return {"own folder": zlib.compress(pickle.dumps(held))}

    def written(**held: object) -> dict[str, Any]:
        return {"loop's files": {"written": {at: (it, False, True) for at, it in held.items()}}}

    monkeypatch.chdir(HERE)
    Gate(()).check_files(own(("out", True), ("out/log", b"1"), ("latest", "out/log")))
    names = "../beside", ".profile", str(tmp_path / "full"), "numpy.py", "kernels.c"
    forged = [own((it, b"other")) for it in names] + [own(("link", ".."))]
    forged += written(**{"out/../x": b""}), written(**{"out/link": "/", "out/link/x": b""})
    for saved in forged:
        with pytest.raises(stencil.Refused, match="would write"):
            Gate(()).check_files(saved)
