"""The `stencil` command."""

import os
import signal
import sys

from stencil import _native


def main() -> int:
    """Runs the command line, and returns its exit code."""
    # Python's handler would never run, because the command stays in native code.
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    _native.Files.stop_reporting()
    os.environ.setdefault("STENCIL_PYTHON", sys.executable)
    return _native.main(sys.executable, ["stencil", *sys.argv[1:]])


if __name__ == "__main__":
    sys.exit(main())
