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
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from stencil._capture.scratch import scratch as scratch
    from stencil.control import Branch as Branch
    from stencil.control import History as History
    from stencil.control import Loop as Loop
    from stencil.draws import noise as noise
    from stencil.draws import random as random
    from stencil.errors import BadInput as BadInput
    from stencil.errors import Error as Error
    from stencil.errors import JobFailed as JobFailed
    from stencil.errors import OutcomeUnknown as OutcomeUnknown
    from stencil.errors import Refused as Refused
    from stencil.fields import Field as Field
    from stencil.fields import LocalField as LocalField
    from stencil.fields import Messages as Messages
    from stencil.fields import TiledField as TiledField
    from stencil.job import Job as Job
    from stencil.launches import halo as halo
    from stencil.launches import out as out
    from stencil.launches import padded as padded
    from stencil.launches import write as write
    from stencil.library import Library as Library
    from stencil.library import build as build
    from stencil.library import include_folder as include_folder
    from stencil.output import Output as Output
    from stencil.state import State as State
    from stencil.task import TASK as TASK
    from stencil.task import List as List
    from stencil.task import Outbox as Outbox
    from stencil.task import Task as Task
    from stencil.topologies import Graph as Graph
    from stencil.topologies import Grid as Grid
    from stencil.topologies import Subset as Subset
    from stencil.values import Bins as Bins
    from stencil.values import Value as Value
    from stencil.values import Variable as Variable
    from stencil.values import Vector as Vector
else:
    # Names are imported on first use: every process of a cluster starts through this package, and
    # must not pay for NumPy.
    _EXPORTS = {
        "_capture.scratch": ["scratch"],
        "control": ["Branch", "History", "Loop"],
        "draws": ["noise", "random"],
        "errors": ["BadInput", "Error", "JobFailed", "OutcomeUnknown", "Refused"],
        "fields": ["Field", "LocalField", "Messages", "TiledField"],
        "job": ["Job"],
        "launches": ["halo", "out", "padded", "write"],
        "library": ["Library", "build", "include_folder"],
        "output": ["Output"],
        "state": ["State"],
        "task": ["TASK", "List", "Outbox", "Task"],
        "topologies": ["Graph", "Grid", "Subset"],
        "values": ["Bins", "Value", "Variable", "Vector"],
    }
    _HOMES = {name: module for module, names in _EXPORTS.items() for name in names}
    # `from stencil import *` must not hide the standard module `random`.
    __all__ = sorted(_HOMES.keys() - {"random"})

    def __getattr__(name):
        if name not in _HOMES:
            raise AttributeError(f"module 'stencil' has no attribute {name!r}")
        globals()[name] = getattr(importlib.import_module(f"stencil.{_HOMES[name]}"), name)
        return globals()[name]

    def __dir__():
        return sorted(_HOMES)
