"""Stencil runs iterative jobs of very many tiny tasks on a cluster, to bit-exact results.

A script opens a `Job`, declares fields, and launches kernels in an ordinary loop::

    with stencil.Job() as job:
        u = job.grid((512, 512), tiles=(4, 4)).field("u", initial)
        for _ in job.steps(1000):
            u.map_overlap(diffuse, 0.2)
        result = u.fetch()

`docs/guide.md` in the source has the rest.
"""

import importlib
import sys

# Stencil looks inside Python's objects, so an untested interpreter could give wrong answers.
if (
    not (3, 11) <= sys.version_info[:2] <= (3, 14)
    or sys.implementation.name != "cpython"
    or "t" in sys.abiflags
):
    raise ImportError(
        f"Stencil has not been tested on Python {sys.version}; "
        "use CPython 3.11 to 3.14, and not its free-threaded build"
    )

from stencil._driver import compilers as _compilers
from stencil._driver import listed_imports as _listed_imports

# The names in `__init__.pyi` are imported on first use, because every process of a cluster starts
# through this package, and must not pay for NumPy.
with open(f"{__file__}i") as _stub:
    _imports = [line.split() for line in _stub if line.startswith("from ")]
_HOMES = {name: module for _from, module, _import, name, *_ in _imports}
# `from stencil import *` must not hide the standard module `random`.
__all__ = sorted(_HOMES.keys() - {"random"})


def __getattr__(name):
    if name not in _HOMES:
        raise AttributeError(f"module 'stencil' has no attribute {name!r}")
    globals()[name] = getattr(importlib.import_module(_HOMES[name]), name)
    return globals()[name]


def __dir__():
    return sorted(_HOMES)


_compilers.watch()
# A script may write its inputs before it opens a job. Stencil's own processes need not listen.
if not any(word.partition(".")[0] == "stencil" for word in sys.orig_argv[2:4]):
    importlib.import_module("stencil._shipping.files").listen_to_script()
# A host sends no kernels, so it need not know what its libraries held at first.
if "stencil._hosting.host" not in sys.orig_argv[2:4]:
    _listed_imports.watch()
