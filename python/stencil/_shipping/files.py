"""Tells jobs of the files that the script uses, and lets them wait for their tasks first.

Under `stencil run` and `stencil submit`, a preloaded library shows every use, by any code. Under
plain `python` only Python's own are heard, so jobs are also told if the script has other code.
The client decides when to wait (`crates/client/src/job/files`).
"""

import atexit
import os
import subprocess
import sys
import threading
import time
import weakref
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import cache, lru_cache
from itertools import islice
from pathlib import Path
from types import FrameType
from typing import Any

from stencil import _native
from stencil._capture.origin import PACKAGE_FOLDER, is_listed, is_users_file
from stencil._libraries.linking import dependencies
from stencil._shipping import file_contents, file_events, left_behind, unended
from stencil._shipping.guard import Guard
from stencil.errors import Error, Refused

_PROGRAMS = {"subprocess.Popen", "os.system", "os.posix_spawn", "os.fork"}
_NAMINGS = {file_events.MADE, file_events.REMOVED, "shutil.rmtree"}
_HEARD = file_events.EVENTS | _PROGRAMS | {"import", "os.utime", "ctypes.dlopen", "ctypes.dlsym"}
_HEARD |= _NAMINGS
_OWN_CODE = PACKAGE_FOLDER, "<frozen importlib", "<frozen zipimport"
_LISTED_MAX = 1000
"""How many of the working directory's files are looked at."""


class Denied(Refused, PermissionError):
    """A driver may not destroy its job's results. A script that ignores this can go on."""


class _Thread(threading.local):
    is_paused = False
    last_path: str | None = None


_files = _native.Files()
_thread = _Thread()
_is_users_file = lru_cache(4096)(is_users_file)
_jobs: dict[_native.Job, int] = {}
"""The open jobs, each with the thread that drives it."""
_outputs: dict[_native.Job, tuple[tuple[Path, Callable[[str], bool] | None], ...]] = {}
_has_unheard_code = _has_started_program = _has_had_job = False
_is_protecting = False
"""Whether it protects the results of jobs that it may continue, until the script opens one."""
_guards: list[Guard] = []
"""What keeps other code than Python's from those results meanwhile, or fences it later."""
_may_be_replaced = False
"""Whether it is a script that has a job open which another driver could take."""
_children_before: set[str] | None = None
"""The process's children before it started a program unobserved, until the next launch."""
_programs: list[Any] = []
_denials: deque[str] = deque(maxlen=1)
_unwinding: dict[str, BaseException] = {}
"""By name, the error with which the script has left each job that another driver has taken."""
opened_by_python: set[str] = set()
"""The paths that `os.open` has opened for writing. Such a descriptor has no buffer of its own."""


class Recent:
    """Collects the paths that the process changes from now on."""

    def __init__(self) -> None:
        self._changes: dict[str, bool] = {}
        self.has_gaps = False
        """Whether some are known to be missing."""
        self.take()
        _collectors.add(self)

    def take(self) -> dict[str, bool]:
        """Those since the last call, each with whether it has only been added to."""
        changes, is_whole = _files.take_recent_changes()
        for each in _collectors:
            each.has_gaps |= not is_whole
            each._changes |= {at: it and each._changes.get(at, True) for at, it in changes.items()}
        taken, self._changes = self._changes, {}
        return taken

    def is_incomplete(self) -> bool:
        """Whether the script may have changed others too."""
        return self.has_gaps or (_has_unheard_code and not _files.is_observed)


_collectors: weakref.WeakSet[Recent] = weakref.WeakSet()


@cache
def listen() -> None:
    """Begins to hear how the script uses files."""
    for name, module in [*sys.modules.items()]:
        _on_import(name, getattr(module, "__dict__", {}).get("__file__"))
    os.register_at_fork(after_in_child=_begin_afresh)
    file_events.wrap_libraries()
    sys.addaudithook(_hear)


def listen_to_script() -> None:
    """Call it as a script begins that lacks the preloaded library."""
    if _protect_unended_job():
        with suppress(OSError):
            _guards.append(Guard(_files, covers_programs=True))
    listen()


def _protect_unended_job() -> bool:
    global _is_protecting
    for cluster, names in unended.find().items():
        with suppress(Error):
            for name in () if os.environ.get("STENCIL_REFERENCE") else names:
                _files.protect(cluster, name, False)
                _is_protecting = True
    return _is_protecting


def observe() -> None:
    """Call it before a script that has the preloaded library. That may be a rerun."""
    name, cluster = os.environ.get("STENCIL_JOB"), os.environ.get("STENCIL_CLUSTER")
    is_repeated = bool(os.environ.pop("STENCIL_FINISHED", None))
    if name and cluster and not os.environ.get("STENCIL_REFERENCE"):
        _files.protect(cluster, name, is_repeated)
    else:
        _protect_unended_job()
    # A submitted script learns only from its job whether that is resumed.
    _files.set_removed_aside("STENCIL_RESUMED" in os.environ or "STENCIL_SUBMISSION" in os.environ)
    _files.observe()
    listen()


def follow(job: _native.Job, name: str, trail: Path | None) -> None:
    """Call it as soon as a job has been opened, with its trail's folder if it can be rerun."""
    global _is_protecting, _may_be_replaced, _has_had_job
    listen()
    _lift_guards()
    if not _jobs:
        left_behind.clear()
    if name == os.environ.get("STENCIL_JOB") and not job.exported_place():
        drop_set_aside()
    since_ms = None if _files.is_observed else int(1000 * process_began())
    if _is_protecting and _last_denial() and not (job.is_catching_up() or job.exported_place()):
        raise Refused(
            f"the new job `{name}` would begin among the results of one that has not ended, which "
            "the script was not allowed to clear. Give it another folder, or end that job with "
            "`stencil cancel`, and run the script again. `stencil jobs` lists it"
        )
    was_protected = _is_protecting or name == os.environ.get("STENCIL_JOB")
    _is_protecting = False
    # A script that is run again writes the files of its earlier jobs again.
    has_gaps = _has_had_job or (since_ms and (_has_started_program or _has_unheard_code))
    is_script, _has_had_job = _files.is_observed or unended.is_script(), True
    _files.review_early_uses(is_script, int(1000 * process_began()) if has_gaps else None)
    job.watch_files(_files, was_protected, [*changes().items()], since_ms, trail)
    if since_ms and (_has_started_program or _has_unheard_code) and job.is_catching_up():
        with unobserved():
            _refuse_if_cleared(job, since_ms)
    job.fence_files(_files, name)
    _jobs[job] = threading.get_ident()
    file_events.wrap_silent_functions()
    _may_be_replaced |= bool(trail) and unended.is_script()
    if _has_unheard_code:
        _note_unheard_code()


def _lift_guards() -> None:
    while _guards:
        _guards.pop().lift()


def _refuse_if_cleared(job: _native.Job, since_ms: int) -> None:
    """A result may also have been removed by the user, so its folder must have changed just now."""
    explained = {os.path.dirname(path) for path, _ in _files.changes()}
    for path in job.missing_results():
        folder = next(filter(Path.exists, Path(path).parents))
        if str(folder) not in explained and 1000 * folder.stat().st_ctime > since_ms:
            job.refuse(
                f"the script has removed `{path}`, which holds results of this job that a rerun "
                "does not write again. Clear results before the first run, and not in the script. "
                "Restore the file if you can, and run the mended script again"
            )


def lift_fence(name: str) -> None:
    """Call it before the process opens the job `name`, which it may have had before."""
    _unwinding.pop(name, None)
    _files.lift_fence(name)


def on_leaving(name: str, error: BaseException | None) -> None:
    """Lifts the job's fence, unless what the script does next could harm a successor's files."""
    global _may_be_replaced
    _files.keep_fence(name)
    if _files.may_be_replaced(name) and (error or _files.is_observed):
        if isinstance(error, OSError) and not isinstance(error, Error):
            error.add_note(f"It seems that another driver has taken over the job `{name}`")
        # A notebook goes on to other work once it has handled the error.
        _unwinding.update({name: error} if error and not _files.is_observed else {})
    elif not ("STENCIL_SUBMISSION" in os.environ and name == os.environ.get("STENCIL_JOB")):
        lift_fence(name)
        if len(_jobs) <= 1:
            _may_be_replaced = False
            _lift_guards()


def _pass_fences(path: str, is_change: bool) -> None:
    if _unwinding:
        _lift_fences_of_handled_errors()
    if why := _files.pass_fences(path, is_change):
        raise Denied(why)


def _lift_fences_of_handled_errors() -> None:
    error = sys.exception()
    raised = [error] if error else []
    while raised and (error := raised[-1].__context__) and error not in raised:
        raised.append(error)
    if not threading.main_thread().is_alive():
        raised.append(getattr(sys, "last_value", BaseException()))
    for name in [name for name, it in _unwinding.items() if it not in raised]:
        lift_fence(name)


@atexit.register
def _clean_up() -> None:
    _files.remove_gates()
    drop_set_aside()


def close(job: _native.Job) -> None:
    """Notes that `job` has ended."""
    if "STENCIL_SUBMISSION" in os.environ:
        with suppress(Error):
            job.note_what_tasks_left(_files)
    _jobs.pop(job, None)
    _outputs.pop(job, None)
    _files.forget_losses()
    if not _jobs:
        file_events.unwrap_silent_functions()


def _last_denial() -> str | None:
    return next(iter(_denials), _files.last_denial())


def explain(error: BaseException) -> None:
    """Tells of a denied call, which may be why a program or a library has failed."""
    if not isinstance(error, Error) and (why := _last_denial()):
        error.add_note(f"Before this error, a call was denied: {why}")


def is_refusal(job: _native.Job, error: BaseException) -> bool:
    """Whether `error` may follow from the script's being run again, and is no fault of its job."""
    kinds = FileExistsError, FileNotFoundError, subprocess.CalledProcessError
    if isinstance(error, kinds) and job.may_be_repeating():
        error.add_note(
            "The script is being run again, and its earlier run may have made or removed a file "
            "here already. The job is kept: let this step be repeated, and run the script again"
        )
        return True
    is_behind = job.is_catching_up() or job.is_before_exported_loop()
    return isinstance(error, left_behind.Lacking) or bool(_last_denial() and is_behind)


def review_programs() -> None:
    """Call it before a launch. A program that is still running may use any file at any time."""
    global _children_before
    if _children_before is not None:
        if _children() - _children_before:
            _note_unheard_code()
        _children_before = None


def note_output(job: _native.Job, given: str, names: Callable[[str], bool] | None = None) -> None:
    """Call it before `job` writes an output there, or in files beside it with these `names`."""
    if path := _files.resolve(given, True):
        job.note_output(path)
        _outputs[job] = *_outputs.get(job, ()), (Path(path), names)


def is_in_output(path: str) -> bool:
    """Whether it is a part of an open job's output."""
    it = Path(path)
    return any(
        it.is_relative_to(own) or (names and it.parent == own.parent and names(it.name))
        for outputs in [*_outputs.values()]
        for own, names in outputs
    )


def is_scripts_file(path: str) -> bool:
    """Whether it belongs neither to installed software nor to Stencil."""
    return bool(_files.resolve(path, False)) and not is_in_output(path)


def programs() -> list[Any]:
    """The `Popen` of each program that the script has started, and that still runs."""
    _programs[:] = (it for it in _programs if it.pid is None or it.poll() is None)
    return [it for it in _programs if it.pid]


def note_change(path: str, access: file_events.Access) -> None:
    """Notes a change to one of the script's `changes` that nothing has announced."""
    _files.note(path, access)


def set_aside() -> dict[str, Path]:
    """A link to each file that a resumed script has removed before its loop."""
    return _files.set_aside()


def drop_set_aside() -> None:
    """Completes those removals."""
    _files.drop_set_aside()


def has_changed(path: str) -> bool:
    """Whether the process is known to have opened it for writing."""
    return path in dict(_files.changes())


def driving_threads() -> set[int]:
    """The ids of the threads that have a job open."""
    return {*_jobs.values()}


def has_made(path: str) -> bool:
    """Whether the process is known to have made or replaced it, and not only changed an old one."""
    return _files.has_made(path)


def changes(are_unheard_lost: bool = False) -> dict[str, bool]:
    """The paths that the process has changed, each with whether it has destroyed a file there.

    Under plain `python` they include the working directory's files that are newer than the process.
    """
    unheard = []
    if not _files.is_observed:
        with unobserved(), suppress(OSError), os.scandir(os.getcwd()) as entries:
            began, streams = process_began(), {os.fstat(it).st_ino for it in (1, 2)}
            found = ((it.path, it.stat()) for it in islice(entries, _LISTED_MAX) if it.is_file())
            unheard = [at for at, it in found if it.st_ctime >= began and it.st_ino not in streams]
    return dict.fromkeys(unheard, are_unheard_lost) | dict(_files.changes())


@contextmanager
def unobserved() -> Iterator[None]:
    """For Stencil's own uses of files, and the programs that it starts."""
    before = _thread.is_paused, _files.pause(True)
    _thread.is_paused = True
    try:
        yield
    finally:
        _thread.is_paused = before[0]
        _files.pause(before[1])


@unobserved()
def _children() -> set[str]:
    found: set[str] = set()
    for thread in os.listdir("/proc/self/task"):
        with suppress(OSError), open(f"/proc/self/task/{thread}/children") as children:
            found.update(children.read().split())
    return found


def process_began() -> float:
    """Rounded up, so that what was written just before is not taken for the script's work."""
    with open("/proc/self/stat", "rb") as status:
        ticks = int(status.read().rpartition(b")")[2].split()[19]) + 1
    return time.time() - time.clock_gettime(time.CLOCK_BOOTTIME) + ticks / os.sysconf("SC_CLK_TCK")


def _begin_afresh() -> None:
    global _files
    _files = _native.Files()
    _jobs.clear()


def _hear(event: str, details: tuple[Any, ...]) -> None:
    global _children_before, _has_started_program
    if event not in _HEARD or _thread.is_paused:
        return
    with unobserved():
        caller = sys._getframe().f_back
        if event == "import":
            _on_import(*details[:2])
        elif event.startswith("ctypes."):
            _on_foreign_library(getattr(details[0], "_name", details[0]), caller)
            for guard in _guards if _has_unheard_code and event == "ctypes.dlsym" else ():
                guard.cover_compiled_code()
                guard.before_lookup(*details)
            if _files.is_observed and "libc.so" in str(getattr(details[0], "_name", "")):
                # The C library's own handle would lead past the preloaded one.
                details[0]._handle = sys.modules["ctypes"].CDLL(None)._handle
        elif event == "os.utime":
            is_named = _jobs and isinstance(details[0], str | os.PathLike) and _is_scripts(caller)
            if is_named and (path := _files.resolve(os.fsdecode(details[0]), True)):
                _files.note(path, "touch")
        elif event in _NAMINGS:
            _on_naming(event, details, caller)
        elif event not in _PROGRAMS:
            for path, access in file_events.uses(event, details):
                _on_use(path, access, event, caller)
            if event == "open" and details[1] is None and details[2] & os.O_ACCMODE:
                _note_bare_descriptor(_thread.last_path)
            if _thread.last_path and file_events.is_creation(event):
                _files.note(_thread.last_path, "creation")
                _deny(_files.denial(_thread.last_path, "replace"))
                if not _files.is_observed:
                    _files.note(_thread.last_path, "replace")
        elif _is_scripts(caller):
            _has_started_program = True
            if not (_files.is_observed or _is_own_command(event, details)):
                _pass_fences(os.path.abspath("any file"), is_change=True)
            if event == "subprocess.Popen" and caller and "self" in caller.f_locals:
                _programs[:] = *programs(), caller.f_locals["self"]
            for each in _collectors:
                each.has_gaps |= not _files.is_observed
            if _children_before is None and not _files.is_observed:
                _children_before = _children()
            for job in _driven_here():
                job.before_program(_files.is_observed or _is_own_command(event, details))


def _on_naming(event: str, details: tuple[Any, ...], by: FrameType | None) -> None:
    """Lets a call succeed whose work the earlier run did at this moment."""
    if not (_jobs and _is_scripts(by) and (path := _files.resolve(os.fsdecode(details[0]), False))):
        return
    if event != "shutil.rmtree":
        if _files.after_naming(path, event == file_events.MADE, bool(details[1])):
            details[1].clear()
    elif details[1] is None and not os.path.lexists(path):
        with suppress(OSError):
            if _files.after_naming(path, False, True):
                os.mkdir(path)


def _note_bare_descriptor(path: str | None) -> None:
    if len(opened_by_python) >= _LISTED_MAX:
        opened_by_python.intersection_update(file_contents.open_paths())
    opened_by_python.update([path] if path else [])


def _deny(why: str | None) -> None:
    if why:
        _denials.append(why)
        raise Denied(why)


def _on_use(given: str, access: file_events.Access, event: str, by: FrameType | None) -> None:
    _thread.last_path = None
    if not _jobs and access in ("look", "list"):
        if left_behind.has_any() and _is_scripts(by) and (path := _files.resolve(given, True)):
            left_behind.before_use(path, access)
        return
    if not _is_scripts(by):
        if access == "list" and _files.is_observed and (path := _files.resolve(given, True)):
            _files.excuse_listing(path)
        return
    if not (path := _files.resolve(given, event not in ("os.rename", "os.remove"))):
        _deny(_files.denial_of_unwatched_removal(given) if access == "remove" else None)
        return
    # An observer sees whether a library really opens the file for updating.
    is_change = access not in ("look", "list", "read", *["opening"] * _files.is_observed)
    _pass_fences(path, is_change)
    left_behind.before_use(path, access)
    if access not in ("list", "remove") and os.path.isdir(path) and not os.path.islink(path):
        return
    is_moved = (event, access) == ("os.rename", "remove") and not os.path.isdir(path)
    for job in _driven_here():
        job.before_file_use(path, "update" if access == "opening" else access)
    if access != "opening":
        _deny(_files.denial(path, access))
    _thread.last_path = path
    if access == "read" or (access == "look" and _is_question(by)):
        _files.note(path, "question")
    elif access == "list" and _is_question(by):
        _files.note(path, "listing")
    for each in () if _files.is_observed else ["move"] * is_moved + [access]:
        _files.note(path, each)


def _driven_here() -> list[_native.Job]:
    return [job for job, thread in [*_jobs.items()] if thread == threading.get_ident()]


def _is_scripts(frame: FrameType | None) -> bool:
    """Whether `frame` works for the script, and not for an import, a notebook or Stencil."""
    is_notebooks = False
    while frame and not _is_users_file(source := frame.f_code.co_filename):
        if source.startswith(_OWN_CODE) and source != file_events.__file__:
            return False
        is_notebooks |= frame.f_globals.get("__name__") == "IPython.core.interactiveshell"
        frame = frame.f_back
    return frame is not None or not is_notebooks


def _is_own_command(event: str, details: tuple[Any, ...]) -> bool:
    """The `stencil` command reports no files to a driver, whether or not that is observed."""
    words = [*map(str, details[1])] if event in ("subprocess.Popen", "os.posix_spawn") else [""]
    return os.path.basename(words[0]) == "stencil" or words[1:3] == ["-m", "stencil"]


def _is_question(frame: FrameType | None) -> bool:
    """Whether the script has called a function that only tells it about a file."""
    called = ""
    while frame and not _is_users_file(frame.f_code.co_filename):
        called, frame = frame.f_code.co_name, frame.f_back
    return called in file_events.QUESTIONS


def _on_import(name: str, source: object) -> None:
    if str(source).endswith(".so") and not (is_listed(name) or name.startswith("cftime.")):
        _on_compiled_code(source)


def _on_foreign_library(source: object, frame: FrameType | None) -> None:
    while frame and str(frame.f_globals.get("__name__")).startswith(("ctypes", "numpy.ctypeslib")):
        frame = frame.f_back
    if frame and not is_listed(frame.f_globals.get("__name__")):
        _on_compiled_code(source)


@cache
@unobserved()
def _on_compiled_code(source: object) -> None:
    """A library is harmless if, like a kernel's, it links to no function that takes a path."""
    with suppress(OSError, Error):
        if os.sep in str(source) and not _has_unheard_code:
            shipped, compared = dependencies(path := Path(str(source)), ())
            parts = [(path.name, path.read_bytes()), *shipped.items()]
            if not _native.pack_library(parts, compared, False)[2]:
                return
    _note_unheard_code()


def _note_unheard_code() -> None:
    global _has_unheard_code
    _has_unheard_code = True
    if _may_be_replaced and not (_guards or _files.is_observed):
        with suppress(OSError), unobserved():
            _guards.append(Guard(_files, covers_programs=False))
    for guard in _guards:
        guard.cover_compiled_code()
    _files.note_unheard_code()
