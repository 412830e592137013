"""Runs a driver script as `python` would, with short errors and Stencil's exit codes."""

import atexit
import os
import runpy
import signal
import sys
import threading
import traceback

from stencil._capture.origin import PACKAGE_FOLDER
from stencil._driver import naming, unfinished
from stencil._shipping import files
from stencil.errors import Error, Refused

INTERRUPTED = 130
DEAF_AFTER_S = 1.0
DEBUG_ADVICE = (
    "hint: --debug saves the task that fails, and the first to make a NaN, for a debugger"
)


def main() -> int:
    sys.argv = sys.argv[1:]
    script = os.path.abspath(sys.argv[0])
    os.environ["STENCIL_SCRIPT_HOME"] = os.getcwd()
    sys.path.insert(0, os.path.dirname(script))
    if os.environ.get("STENCIL_REFERENCE"):
        exit_if_deaf_to_interrupt()
    # It must be called after the script's own handlers, which wait for its children.
    succeeded_in: list[int] = []
    atexit.register(refuse_unused_export, succeeded_in)
    if naming.has_finished(os.environ.get("STENCIL_JOB", "")):
        # An earlier script of the same submitted command has repeated the job.
        os.environ.pop("STENCIL_FINISHED", None)
    try:
        files.observe()
        run(script)
        succeeded_in.append(os.getpid())
    except SystemExit as error:
        succeeded_in.extend([] if error.code else [os.getpid()])
        raise
    except KeyboardInterrupt:
        return INTERRUPTED
    except Error as error:
        if str(error).startswith("kernel `") and "STENCIL_DEBUG_FOLDER" not in os.environ:
            print(DEBUG_ADVICE, file=sys.stderr)
        print(f"error: {error}", file=sys.stderr)
        if error.exit_code == 2:
            print_users_frames(error)
        return error.exit_code
    except Exception as error:
        print("Traceback (most recent call last):", file=sys.stderr)
        print_users_frames(error)
        print("".join(traceback.format_exception_only(error)), end="", file=sys.stderr)
        return 1
    return 0


def run(script: str) -> None:
    try:
        runpy.run_path(script, run_name="__main__")
    except BaseException as error:
        unfinished.end_all(error)
        raise
    unfinished.end_all(None)


def refuse_unused_export(succeeded_in: list[int]) -> None:
    if os.getpid() in succeeded_in and naming.is_export_unused():
        print(
            "error: the script never opened the resumed job, so any that it ran began from the "
            "start. Open that job in the script's own process, or in the first that it starts",
            file=sys.stderr,
            flush=True,
        )
        sys.stdout.flush()
        os._exit(Refused.exit_code)


def exit_if_deaf_to_interrupt() -> None:
    """The reference run hears Ctrl-C only between statements, and a kernel may never return."""
    heard = threading.Event()
    signals, wakeup = os.pipe()
    os.set_blocking(wakeup, False)

    def hear(number: int, frame: object) -> None:
        heard.set()
        raise KeyboardInterrupt

    def watch() -> None:
        while True:
            if os.read(signals, 1)[0] == signal.SIGINT and not heard.wait(DEAF_AFTER_S):
                sys.stdout.flush()
                os._exit(INTERRUPTED)

    if signal.getsignal(signal.SIGINT) is signal.default_int_handler:
        signal.signal(signal.SIGINT, hear)
        signal.set_wakeup_fd(wakeup)
        threading.Thread(target=watch, daemon=True).start()


def print_users_frames(error: Exception) -> None:
    ours = (PACKAGE_FOLDER, "<frozen ")
    frames = traceback.extract_tb(error.__traceback__)
    frames[:] = [frame for frame in frames if not frame.filename.startswith(ours)]
    print("".join(frames.format()), end="", file=sys.stderr)


if __name__ == "__main__":
    sys.exit(main())
