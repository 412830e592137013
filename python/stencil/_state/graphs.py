"""Notices a resume that has given a new graph the edges of one that the script still has.

Exports know graphs by their messages, and by the edges that they were set up with. If a graph that
had no messages gains some, and a like one is added, only the script's names tell them apart.
"""

from typing import Any

from stencil._capture.descriptions import ATTRIBUTE, ITEM
from stencil._capture.table import Table, show
from stencil._driver.core import JobCore
from stencil._state.order import paths_to
from stencil.errors import Refused
from stencil.fields import Messages
from stencil.topologies import Graph


class NamedGraphs:
    """The graphs that a script reaches by names, and not by positions, as its loop begins."""

    def __init__(self, job: JobCore, *tables: Table) -> None:
        self._job, self._graphs = job, dict[str, Graph]()
        every = {id(it): it for table in tables for it in table.things if type(it) is Graph}
        for table in tables if every else ():
            for path, key in paths_to(table, {it: str(it) for it in every}).items():
                if all(kind in (ATTRIBUTE, ITEM) and type(name) is str for kind, name in path):
                    self._graphs[show(path)] = every[int(key)]
        self._set_up = {id(it): self._digest(it) for it in every.values()}
        self._every = [*every.values()]
        carriers = {id(it._topology) for it in job._fields.values() if isinstance(it, Messages)}
        self._bare = {name: it for name, it in self._graphs.items() if id(it) not in carriers}

    def save(self) -> dict[str, Any]:
        """The entry of a point: by name, digests of the edges of those that have no messages."""
        digests = {name: self._digest(it) for name, it in self._bare.items()}
        return {"graphs": digests} if digests else {}

    def check(self, saved: dict[str, Any]) -> None:
        """Call it once the job has the edges of a point."""
        then: dict[str, int] = saved.get("graphs", {})
        known = {id(it) for name, it in self._graphs.items() if name in then}
        for name in sorted(then.keys() & self._graphs.keys()):
            first = self._set_up[id(self._graphs[name])]
            if then[name] != first == self._digest(self._graphs[name]) and any(
                self._set_up[id(it)] == first and self._digest(it) == then[name]
                for it in self._every
                if id(it) not in known
            ):
                raise Refused(
                    f"a new graph would get the edges that `{name}` had when the state was saved. "
                    "Cancel this job, and resume with the new graph declared after that one, and "
                    "with messages of its own. If the name now means another graph, change it"
                )

    def _digest(self, graph: Graph) -> int:
        # Integers hash alike in every process.
        return hash(frozenset(self._job._native.edges(graph._handle)))
