"""Imports modules in a new process, to learn what they hold before any script has touched them."""

import gc
import importlib
import importlib.util
import os
import pickle
import subprocess
import sys
from contextlib import suppress
from typing import Any

from stencil._capture.packages import view
from stencil._capture.table import Row
from stencil._driver import listed_imports
from stencil.errors import BadInput

Modules = tuple[tuple[str, str | None], ...]
"""The names of some modules in the order of their import, each with its file."""

THREAD_COUNTS = ("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS", "NUMBA_NUM_THREADS")
"""The environment variables that are 1 in every host."""

_NO_SPINNING = {"OPENBLAS_THREAD_TIMEOUT": "4"}
"""Otherwise each of OpenBLAS's threads spins for 30 ms or more as NumPy is imported."""

_PROGRAM = f"""
import pickle, sys
sys.path[:], sys.argv[:], question = pickle.load(sys.stdin.buffer)
from stencil._driver import compilers
compilers.in_host = True
from {__name__} import _answer
_answer(*question)
"""


def rows(modules: Modules, hash_seed: int) -> list[Row]:
    """The table of these modules of installed packages."""
    found: list[Row] = _ask(modules, False, hash_seed)
    return found


def summaries(modules: Modules, hash_seed: int) -> dict[str, listed_imports.Summaries]:
    """Those of each of these modules of a listed library."""
    found: dict[str, listed_imports.Summaries] = _ask(modules, True, hash_seed)
    return found


def forget() -> None:
    """Drops the answers about packages that are not listed."""
    for key in [key for key in _answers if not key[1]]:
        del _answers[key]


_answers: dict[tuple[Modules, bool, int], Any] = {}


def _ask(modules: Modules, is_listed: bool, hash_seed: int) -> Any:
    if (key := (modules, is_listed, hash_seed)) not in _answers:
        # The first import stands for a host's. The others show what depends on that difference.
        threads = {} if hash_seed or is_listed else dict.fromkeys(THREAD_COUNTS, "1")
        done = subprocess.run(
            [sys.executable, "-P", "-c", _PROGRAM],
            input=pickle.dumps((sys.path, sys.argv, (modules, is_listed))),
            env=_NO_SPINNING | os.environ | threads | {"PYTHONHASHSEED": str(hash_seed)},
            capture_output=True,
            check=False,
        )
        if done.returncode or not done.stdout:
            packages = sorted({name.partition(".")[0] for name, _ in modules} - {"builtins"})
            raise BadInput(
                f"a kernel uses {', '.join(packages)}, but a new process cannot import that, as "
                "each worker must; mend the import:\n"
                + done.stderr.decode(errors="replace")[-2000:]
            )
        _answers[key] = pickle.loads(done.stdout)
    return _answers[key]


def _answer(modules: Modules, is_listed: bool) -> None:
    with open(os.dup(1), "wb") as out:
        os.dup2(2, 1)
        for name, file in modules:
            # A host that can import it all the same finds that it differs from this table.
            with suppress(Exception, SystemExit):
                _import(name, file)
        gc.disable()
        loaded = view.modules_named(name for name, _ in modules)
        if is_listed:
            pickle.dump({name: listed_imports.summaries(it) for name, it in loaded.items()}, out)
        else:
            pickle.dump(view.table_of(loaded).rows, out)
    # The packages' threads and exit handlers must not run on.
    os._exit(0)


def _import(name: str, file: str | None) -> None:
    """The script may have loaded a compiled module of its own from a folder that is on no path."""
    if name in sys.modules or "." in name or not file or importlib.util.find_spec(name):
        importlib.import_module(name)
    elif (spec := importlib.util.spec_from_file_location(name, file)) and spec.loader:
        sys.modules[name] = importlib.util.module_from_spec(spec)
        spec.loader.exec_module(sys.modules[name])
