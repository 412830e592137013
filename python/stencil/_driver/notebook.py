"""How objects are shown, and how a job behaves in Jupyter (`journal/notebooks.md`).

A script's driver runs thousands of steps ahead of the workers, and what it has issued cannot be
taken back. In a notebook it runs only about a second ahead, and a cell ends when its work does. So
an interrupt stops the work soon, and leaves a job whose fields match the notebook's variables.
"""

import html
import sys
import time
from collections import deque
from typing import Any

from stencil.errors import Error

_RUN_AHEAD_S = 1.0
_STEPS_AHEAD_MIN = 2
_POLL_S = 0.002
_REDRAW_S = 0.25


class Described:
    """Has a `repr`, and a table for notebooks, from one list of facts."""

    __slots__ = ()

    def _facts(self) -> dict[str, object]:
        raise NotImplementedError

    def __repr__(self) -> str:
        facts = ", ".join(f"{name}={fact!r}" for name, fact in self._facts().items())
        return f"<{type(self).__name__} {facts}>"

    def _repr_html_(self) -> str:
        facts = ((name, html.escape(str(fact))) for name, fact in self._facts().items())
        rows = "".join(f"<tr><th>{name}</th><td>{fact}</td></tr>" for name, fact in facts)
        return f"<b>stencil.{type(self).__name__}</b><table>{rows}</table>"


def follower(job: Any) -> "Follower | None":
    """One for `job`, if this process is a Jupyter kernel."""
    shell = sys.modules["IPython"].get_ipython() if "IPython" in sys.modules else None
    return Follower(job, shell) if hasattr(shell, "kernel") else None


class Follower:
    """Keeps the driver of one job close to its workers, and shows their progress in each cell."""

    def __init__(self, job: Any, shell: Any) -> None:
        self._job, self._shell = job, shell
        self._commits: deque[tuple[float, int]] = deque()
        """When the committed iteration was seen to change, lately, and what it then became."""
        self._display: Any = None
        self._redraw_s = 0.0
        shell.events.register("post_run_cell", self._on_cell_end)

    def on_iteration(self) -> None:
        """Waits until the workers have about a second of work left, at their recent speed."""
        while True:
            now_s, (committed, _, has_ended) = time.monotonic(), self._job._native.progress()
            while self._commits and self._commits[0][0] < now_s - _RUN_AHEAD_S:
                self._commits.popleft()
            if not self._commits or self._commits[-1][1] != committed:
                self._commits.append((now_s, committed))
            if now_s >= self._redraw_s:
                self._redraw_s = now_s + _REDRAW_S
                self._draw()
            ahead_max = _STEPS_AHEAD_MIN + committed - self._commits[0][1]
            if has_ended or self._job.iteration - committed < ahead_max:
                return
            time.sleep(_POLL_S)

    def _draw(self) -> None:
        if self._display is None:
            self._display = sys.modules["IPython.display"].display(self._job, display_id=True)
        else:
            self._display.update(self._job)

    def _on_cell_end(self, cell: Any) -> None:
        """Waits for the cell's work. If that is interrupted too, only cancelling can stop it."""
        job, raised = self._job, getattr(cell, "error_in_exec", None)
        was_interrupted = isinstance(raised, KeyboardInterrupt)
        while job._is_open:
            try:
                if was_interrupted:
                    print("Finishing the steps under way. Interrupt again to cancel the job.")
                job._native.wait()
                break
            except (KeyboardInterrupt, Error) as error:
                if isinstance(error, Error) and type(error) is not type(raised):
                    print(f"error: {error}", file=sys.stderr)
                if was_interrupted or isinstance(error, Error):
                    job._leave(error)
                was_interrupted = True
        if self._display is not None:
            self._draw()
        self._display, self._redraw_s = None, 0.0
        self._commits.clear()
        if not job._is_open:
            self._shell.events.unregister("post_run_cell", self._on_cell_end)
