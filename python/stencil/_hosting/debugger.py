"""pdb in a host, on the terminal of the command that started the host."""

import os
import sys
from bdb import BdbQuit
from collections.abc import Sequence
from functools import cache
from typing import Any

from stencil._hosting.loading import Kernels, Loaded
from stencil.errors import BadInput


@cache
def _debugger() -> Any:
    import pdb  # Most hosts never need it.

    if "STENCIL_WORKER" in os.environ:
        raise BadInput(
            "it called breakpoint(), and a worker has no terminal; run the script with --reference"
        )
    # A host's own input is the pipe by which it follows its parent.
    os.dup2(os.open(f"/proc/{os.getppid()}/fd/0", os.O_RDONLY), 0)
    sys.stdin = sys.__stdin__
    debugger = pdb.Pdb(stdout=sys.__stdout__, skip=["stencil.*"], nosigint=True)
    debugger.use_rawinput, debugger.quitting = os.isatty(0), False
    # A kernel's source is in `linecache`, under a name that must not be made into a path.
    debugger.canonic = str  # type: ignore[assignment]
    return debugger


def stop(kernels: Kernels) -> None:
    """What `breakpoint()` does in a kernel. Once the user has quit, no other task stops."""
    if _debugger().quitting:
        raise BdbQuit
    if kernels.active and os.environ.get("PYTHONBREAKPOINT") != "0":
        kernels.active.show_source()
        _debugger().set_trace(sys._getframe(1))


class SteppedKernels(Kernels):
    """Runs the task of `stencil debug`, in which the user may change anything."""

    def run(self, loaded: Loaded, arguments: Sequence[Any]) -> Any:
        """Stops at the start of the user's code, and again where that raises an exception."""
        debugger = _debugger()
        loaded.show_source()
        try:
            debugger.set_trace()
            return loaded.function(*arguments)
        except Exception as error:
            sys.settrace(None)
            if not debugger.quitting:
                debugger.message(f"{type(error).__name__}: {error}")
                debugger.interaction(None, error.__traceback__)
            raise
        finally:
            sys.settrace(None)
