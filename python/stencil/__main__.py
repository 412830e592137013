"""The `stencil` command."""

import os
import signal
import sys

from stencil import _native


def main() -> int:
    """Runs the command line, and returns its exit code."""
    # Python would only note the signal, and never get to act on it.
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    os.environ.setdefault("STENCIL_PYTHON", sys.executable)
    return _native.main(sys.executable, ["stencil", *sys.argv[1:]])


if __name__ == "__main__":
    sys.exit(main())
