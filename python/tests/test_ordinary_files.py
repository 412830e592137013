"""Kernels are not refused for the files that Python and common libraries use behind their backs."""

import os

import pytest
from support import HERE, Cluster, run

SCRIPT = """
import os, pathlib, stencil, support
{}
with stencil.Job() as job:
    u = job.grid((6,), (6,)).field("u")
    if "set_up" in globals():
        job.setup(set_up)
    for step in job.steps(3):
        job.launch(kernel, stencil.write(u), stencil.TASK)
        if step == 1:
            float(u.sum())
            # A script is often edited while its job runs.
            with open(__file__, "a") as script:
                script.write("# An edit.")
            for pid in support.Cluster(os.environ["STENCIL_CLUSTER"], 3, 1).pids("worker"):
                os.kill(pid, 9)
    print(float(u.sum()))
"""
NUMBA = """
import numba
@numba.njit(cache=True)
def add(u):
    u[0] += 0.5
def kernel(u, task):
    import installed
    add(u), installed.add(u)
"""
JAX = """
import jax
def kernel(u, task):
    u[...] = jax.jit(lambda it: it + 1)(u)
"""
CASES = {
    "imports": """
def kernel(u, task):
    import getpass, importlib.metadata, inspect, mimetypes, platform, traceback, uuid, warnings
    import zoneinfo, scipy.special
    importlib.metadata.version("numpy"), importlib.metadata.entry_points(), getpass.getuser()
    platform.platform(), uuid.uuid1(), zoneinfo.ZoneInfo("UTC"), mimetypes.guess_type("a.nc")
    warnings.warn("careful"), traceback.format_stack(), inspect.stack()
    u += 1
""",
    "numba": NUMBA,
    "numba with a folder": NUMBA,
    "jax": JAX,
    "jax in a set-up": f"""{JAX}
def set_up():
    jax.config.update("jax_compilation_cache_dir", "compiled")
    jax.jit(lambda it: it + 2)(1)
""",
    "logs": """
import functools, logging, logging.handlers, tqdm
@functools.cache
def logger():
    os.makedirs("logs", exist_ok=True)
    made = logging.Logger("model")
    made.addHandler(logging.FileHandler("logs/plain"))
    made.addHandler(logging.handlers.WatchedFileHandler("logs/watched"))
    made.addHandler(logging.handlers.RotatingFileHandler("logs/rotated", maxBytes=1 << 20))
    return made
def kernel(u, task):
    for _ in tqdm.trange(1):
        logger().warning("step %d", task.iteration)
    u += 1
""",
    "temporary files": """
import concurrent.futures, multiprocessing, shutil, sqlite3, subprocess, tempfile
import numpy as np
def kernel(u, task):
    with tempfile.NamedTemporaryFile(dir=".") as file, tempfile.TemporaryFile() as nameless:
        np.save(nameless, u), np.memmap(file, shape=4).fill(1)
    with tempfile.NamedTemporaryFile(dir=".", delete=False) as forgotten:
        forgotten.write(b"1")
    folder = tempfile.mkdtemp()
    sqlite3.connect(f"{folder}/a").execute("create table a (b)").connection.close()
    command = "f=$(mktemp); cat >$f <<<1; sort $f; rm $f"
    u += float(subprocess.check_output(["bash", "-c", command], cwd=folder))
    shutil.rmtree(folder)
    with concurrent.futures.ProcessPoolExecutor(1, multiprocessing.get_context("fork")) as pool:
        pool.submit(abs, 1).result()
""",
    "plots and datasets": """
def kernel(u, task):
    import matplotlib.figure, xarray
    os.makedirs("out", exist_ok=True)
    name = f"out/{task.partition}-{task.iteration}"
    if task.partition == 0:
        figure = matplotlib.figure.Figure()
        figure.text(0, 0, name), figure.savefig(f"{name}.png")
    data = xarray.Dataset({"u": ("x", u + 1)})
    data.to_netcdf(f"{name}.nc"), data.to_zarr(f"{name}.zarr", consolidated=False)
    u[...] = xarray.open_dataset(f"{name}.nc").u
""",
}
VARIABLES = {
    "numba with a folder": {"NUMBA_CACHE_DIR": "compiled"},
    "jax": {"JAX_COMPILATION_CACHE_DIR": "compiled"},
}


@pytest.fixture(scope="module")
def environment(tmp_path_factory):
    """The variables for a cluster that has the module `installed`."""
    folder = tmp_path_factory.mktemp("site-packages")
    (folder / "installed.py").write_text(NUMBA)
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PYTHONPATH", f"{folder}:{HERE}", prepend=":")
        patch.setenv("JAX_PERSISTENT_CACHE_MIN_COMPILE_TIME_SECS", "0")
        with Cluster(tmp_path_factory.mktemp("cluster"), machines=3, cores=1) as cluster:
            yield os.environ | {"STENCIL_CLUSTER": str(cluster.folder)}


@pytest.mark.parametrize("case", CASES)
def test_a_kernel_is_not_refused(environment, tmp_path, case):
    (tmp_path / "model.py").write_text(SCRIPT.format(CASES[case]))
    out, _ = run("run", "model.py", cwd=tmp_path, env=environment | VARIABLES.get(case, {}))
    assert out.split()[-1] == "18.0"
    if case in VARIABLES or "jax" in case:
        assert any((tmp_path / "compiled").iterdir())
