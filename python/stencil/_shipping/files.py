"""Keeps the driver's use of a file in order with the launches of kernels that use it.

A launch returns before its tasks run. Without this, a driver that rewrites an input file for the
next step would change what the last step reads, and one that reads a kernel's output would find it
unfinished. A driver that is run again must wait at the same places, so only names and its record
decide.

A launch may also run again, until a checkpoint holds it. So before an input file can change, the
driver waits for one. That adds nothing to the job's record, and need not recur in a rerun.
"""

import os
import re
import sys
import threading
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, field
from functools import cache, lru_cache, partial
from typing import Any

from stencil import _native
from stencil._capture.file_marks import Presence, Replaced, Stamp, stamp
from stencil._driver import venue
from stencil._shipping import file_names, silent_looks
from stencil._shipping.file_names import Vocabulary
from stencil._shipping.kept_files import KeptFiles
from stencil._shipping.prepared_files import PreparedFiles, Saved, listed
from stencil.errors import BadInput, Refused

_EVENTS = {"open": 1, "os.remove": 1, "os.truncate": 1, "os.rename": 2}
"""Audit events, and how many of their details are paths."""
_COMMANDS = {"subprocess.Popen": 1, "os.system": 0}
"""The audit events that start a program, and which of their details is its command."""
_LISTINGS = {"os.listdir", "os.scandir"}
_LOOKS = {"glob.glob", silent_looks.EVENT}
_READ_MAX = 1000
_FOLDER_IN_LIBRARY = re.compile(rb"(?<![\w.+/-])[\w.+/-]{2,200}/")
_WRITERS_MAX = 64
_may_name = lru_cache(4096)(file_names.may_name)


def _here() -> tuple[int, int]:
    return os.getpid(), threading.get_ident()


@dataclass
class _Uses:
    """What one job's launches do with files. Names have no folders, or are only extensions."""

    kept: KeptFiles
    driver: tuple[int, int] | None = field(default_factory=_here)
    """The process and the thread that drive the job, while what they open is the script's."""
    running: set[str] = field(default_factory=set)
    """The files that tasks may still be using."""
    writers: dict[Vocabulary, int] = field(default_factory=dict)
    """The kernels that may still be writing files, with the iteration of their last launch."""
    all_writers: set[Vocabulary] = field(default_factory=set)
    set_up: dict[bytes, tuple[int, str]] = field(default_factory=dict)
    """The libraries whose set-up may have read files that are not yet kept, with the number of
    their calls, and the folder of the last."""
    before_job: PreparedFiles | None = None
    before_loop: PreparedFiles | None = None
    """The files that the script wrote before it opened the job, and before its resumable loop."""
    presence: Presence | None = None
    """Tells tasks that no rerun can have reset an input, once kernels may have done so."""
    is_unsaved: bool = False
    """Whether a launch that can read files may run again."""
    inputs: set[str] = field(default_factory=set)
    libraries: set[bytes] = field(default_factory=set)
    """These two name what such launches may have read, whether or not they are saved."""
    folders: set[str] = field(default_factory=lambda: {""})
    """Where those files may be. Most of these strings name no folder."""
    stamps: dict[str, Stamp] = field(default_factory=dict)
    """How the inputs looked when the driver was last free to change them, if it still is."""
    changed: str | None = None
    """An input that the driver has changed since its resumable loop began."""
    cuts_early: set[str] = field(default_factory=set)
    """The kinds of kernel after which a block ends if they use files: `python`, `native`."""
    is_cut_due: bool = False
    read_in_loop: frozenset[str] = frozenset()
    """The names, with 0 for each number, of the files that such a loop may have put in a cache."""

    @property
    def all_prepared(self) -> list[PreparedFiles]:
        return [it for it in (self.before_job, self.before_loop) if it]

    def is_input(self, path: str) -> bool:
        name = os.path.basename(path)
        is_named = not self.inputs.isdisjoint(_names([path]) - {""}) or (
            "." in name[1:] and any(os.fsencode(name) in code for code in self.libraries)
        )
        return is_named and os.path.lexists(path)

    def only_reads(self, parts: frozenset[bytes], path: str) -> bool:
        """Whether the name in `path` is made of `parts`, and no kernel may write that file."""
        return _may_name(parts, path) and not any(_may_name(it, path) for it in self.all_writers)

    def watch(self) -> None:
        """Looks at the inputs that can be found, since not every writer can be heard."""
        here = venue.working_directory()
        for folder in filter(os.path.isdir, {os.path.join(here, it) for it in self.folders}):
            for name in self.inputs.union(self._named_by_libraries(folder)) - {"", ".", ".."}:
                if found := stamp(path := os.path.normpath(os.path.join(folder, name))):
                    self.stamps[path] = found

    def compare(self) -> None:
        """Notes an input that has changed since `watch`."""
        others = (path for path, before in self.stamps.items() if stamp(path) != before)
        self.changed = self.changed or next(others, None)

    def _named_by_libraries(self, folder: str) -> list[str]:
        paths = listed(folder) if self.libraries else []
        return [os.path.basename(path) for path in paths if self.is_input(path)]

    @contextmanager
    def unheard(self) -> Iterator[None]:
        """Lets Stencil itself use files, which it does at other times in another driver."""
        driver, self.driver = self.driver, None
        try:
            yield
        finally:
            self.driver = driver


_jobs: dict[_native.Job, _Uses] = {}
_resumable: set[_native.Job] = set()
"""The jobs whose resumable loops have begun."""


def note(job: _native.Job, names: frozenset[str]) -> None:
    """Notes that a kernel which may open files of these names has been launched."""
    (uses := _uses(job)).running.update(names)
    uses.is_cut_due |= "python" in uses.cuts_early


def cut_early(job: _native.Job, kinds: Iterable[str], read: Iterable[str] = ()) -> None:
    """From now on, ends the block after each launch of these kinds that the driver may wait for.

    Its waits then leave no mark in the record. A driver that has skipped steps lacks what the
    caches of its predecessor held, so it opens files at other places. Every kernel of a library
    counts if one opens files, so libraries are added only once one may name a file that the driver
    has `read` in its loop, or waits for.
    """
    uses = _uses(job)
    uses.cuts_early, uses.is_cut_due = {*kinds}, False
    uses.read_in_loop = frozenset(read)


def cuts_early(job: _native.Job) -> tuple[list[str], list[str]]:
    """What to give `cut_early` in a driver that skips the launches so far."""
    return sorted((uses := _uses(job)).cuts_early), sorted(uses.read_in_loop)


def after_launches(job: _native.Job) -> None:
    """Call it after each launch, and at the end of each loop or branch."""
    if (uses := _jobs.get(job)) and uses.is_cut_due and not job.is_in_loop():
        job.end_block()
        uses.is_cut_due = False


def _kind(known: Vocabulary) -> str:
    return "native" if isinstance(known, bytes) else "python"


def note_writer(job: _native.Job, known: Vocabulary) -> None:
    """Notes the launch of a kernel that may write files whose names have these parts."""
    uses = _uses(job)
    silent_looks.announce()
    if not uses.writers:
        with uses.unheard():
            if uses.presence:
                uses.presence.show()
            for prepared in uses.all_prepared:
                prepared.compare()
    uses.writers[known] = job.iteration()
    if len(uses.all_writers) < _WRITERS_MAX:
        uses.all_writers.add(known)
    if isinstance(known, bytes) and uses.read_in_loop and _may_name_any(known, uses.read_in_loop):
        uses.cuts_early.add("native")
    uses.is_cut_due |= _kind(known) in uses.cuts_early


@lru_cache(maxsize=16)
def _may_name_any(library: bytes, names: frozenset[str]) -> bool:
    return any(file_names.may_name(library, it) for it in names)


def note_set_up(job: _native.Job, library: bytes, calls: int) -> None:
    """Notes that so many set-up calls have been made to a library that can read files."""
    _uses(job).set_up[library] = calls, venue.working_directory()


def note_reader(
    job: _native.Job, names: Iterable[str] = (), folders: Iterable[str] = (), library: bytes = b""
) -> None:
    """Notes the launch of a kernel that can read files: those that it or its `library` names, and
    any others."""
    job.note_reader()
    uses = _uses(job)
    uses.is_unsaved = True
    uses.inputs.update(names)
    uses.folders.update(folders)
    if library and library not in uses.libraries:
        uses.libraries.add(library)
        uses.folders.update(map(os.fsdecode, _FOLDER_IN_LIBRARY.findall(library)))
        if b"stencil_init" in library:
            note_set_up(job, library, 0)
    for path in uses.before_loop.outdated() if uses.before_loop else ():
        name = os.path.basename(path)
        is_named = name in uses.inputs or os.fsencode(name) in library
        if is_named and not job.is_catching_up():
            raise Refused(
                f"the script has written the first contents of `{path}` again, and has skipped the "
                "step that changed them; give each version of that file a name of its own"
            )
    if uses.stamps:
        # From here on, a change may be the kernel's own, as to its log.
        uses.compare()
        uses.stamps.clear()


def wait(job: _native.Job) -> None:
    """Waits until the workers have done everything so far."""
    job.wait()
    _after_waiting(job)


def _wait_to_read(job: _native.Job) -> None:
    """Like `wait`, but an earlier driver may have had the file in a cache that cannot be seen."""
    job.end_block()
    job.wait_for_issued()
    _after_waiting(job)


def _after_waiting(job: _native.Job) -> None:
    if uses := _jobs.get(job):
        uses.writers.clear()
        with uses.unheard():
            for prepared in uses.all_prepared:
                prepared.watch()


def _wait_without_cut(job: _native.Job, uses: _Uses) -> None:
    job.wait_for_issued()
    uses.writers = {it: at for it, at in uses.writers.items() if _kind(it) not in uses.cuts_early}
    with uses.unheard():
        for prepared in () if uses.writers else uses.all_prepared:
            prepared.watch()


def release(job: _native.Job) -> None:
    """Waits until no launch that has been issued can read a file again."""
    if not (uses := _jobs.get(job)):
        return
    for library in uses.set_up.keys() - uses.writers.keys():
        with uses.unheard():
            may_name = partial(file_names.may_name, library)
            uses.kept.keep(library, *uses.set_up.pop(library), uses.folders, may_name)
        # The wait below must cover what has just been shipped.
        job.note_reader()
        uses.is_unsaved = True
    if uses.is_unsaved:
        uses.is_unsaved = not job.wait_until_saved()
        if job in _resumable and not uses.changed:
            uses.watch()


def in_use(job: _native.Job) -> frozenset[str]:
    """The names that have been noted, and not forgotten since."""
    return frozenset(_jobs[job].running if job in _jobs else ())


def readers(job: _native.Job) -> list[str] | None:
    """What to give `note_reader` in a driver that skips the launches so far, if anything."""
    uses = _jobs.get(job)
    return sorted(uses.inputs) if uses and (uses.is_unsaved or uses.inputs) else None


def forget(job: _native.Job) -> None:
    """Notes that `job` has no tasks left."""
    if job in _jobs:
        _jobs[job].running.clear()


def forget_writers(job: _native.Job) -> None:
    """Notes that the driver is about to run all of the job's tasks itself."""
    if job in _jobs:
        _jobs[job].writers.clear()


def close(job: _native.Job) -> None:
    """Notes that `job` has ended."""
    if (uses := _jobs.pop(job, None)) and uses.presence:
        uses.presence.hide()
    if not _jobs:
        silent_looks.leave_stat_alone()
    _resumable.discard(job)


def begin_job(job: _native.Job) -> None:
    """Notes that the script has opened a job for which it may be run again."""
    with (uses := _uses(job)).unheard():
        uses.before_job = PreparedFiles(venue.working_directory())
        uses.before_job.watch()
        uses.presence = Presence(venue.working_directory())


def replaced_inputs(names: frozenset[str], parts: frozenset[bytes]) -> list[Replaced]:
    """The files that a rerun has reset, or would reset too early, for a kernel that reads those of
    these `names`, or of names that are made of `parts`."""
    found: list[Replaced] = []
    for uses in [it for it in [*_jobs.values()] if it.driver == _here()]:
        with uses.unheard():
            if uses.before_job and uses.presence:
                changed = uses.before_job.replaced(names, partial(uses.only_reads, parts))
                found += [(*it, uses.presence.place) for it in changed]
            if uses.before_loop:
                found += [(*it, None) for it in uses.before_loop.outdated().items()]
    return found


def before_loop(job: _native.Job) -> None:
    """Notes that the script's set-up is over."""
    with (uses := _uses(job)).unheard():
        uses.before_loop = PreparedFiles(os.getcwd())


def save_prepared(job: _native.Job) -> Saved:
    """What a restart point must hold of the files that the set-up wrote."""
    with (uses := _uses(job)).unheard():
        return uses.before_loop.save() if uses.before_loop else {}


def restore_prepared(job: _native.Job, saved: Saved) -> None:
    """Makes those files what they were at that point."""
    with (uses := _uses(job)).unheard():
        if uses.before_loop:
            uses.before_loop.restore(saved)


def begin_loop(job: _native.Job) -> None:
    """Notes that the resumable loop begins. What came before it is never skipped."""
    _resumable.add(job)
    if uses := _jobs.get(job):
        uses.changed = None
        if not uses.is_unsaved:
            uses.watch()
        if uses.before_loop and not uses.writers:
            uses.before_loop.watch()


def obstacle(job: _native.Job) -> str | None:
    """Why a driver that skipped the steps so far might find other input files than this one."""
    if job in _jobs:
        _jobs[job].compare()
    if not (job in _jobs and (path := _jobs[job].changed)):
        return None
    return (
        f"the loop changes the input file `{path}`, which a stencil.State cannot restore; give "
        "each version of that file a name of its own"
    )


def _uses(job: _native.Job) -> _Uses:
    if job not in _jobs:
        _listen()
        _jobs[job] = _Uses(KeptFiles(job))
    return _jobs[job]


@cache
def _listen() -> None:
    sys.addaudithook(_wait_for_users)


def _names(paths: Iterable[str]) -> set[str]:
    names = set(map(os.path.basename, paths))
    return names | {os.path.splitext(name)[1] for name in names}


@contextmanager
def unheard() -> Iterator[None]:
    """For Stencil's own looks at files that kernels name."""
    with ExitStack() as stack:
        for uses in [it for it in _jobs.values() if it.driver == _here()]:
            stack.enter_context(uses.unheard())
        yield


def _paths(details: Iterable[Any]) -> list[str]:
    return [os.fsdecode(each) for each in details if not isinstance(each, int)]


def _wait_for_users(event: str, details: tuple[Any, ...]) -> None:
    if not _jobs:
        return
    replaced: list[str] = []
    looked_at: list[str] = []
    if event in _EVENTS:
        opened = _paths(details[: _EVENTS[event]])
        is_read = event == "open" and not details[2] & (os.O_WRONLY | os.O_RDWR)
        changed = [] if is_read else opened
        is_appended = event == "open" and details[2] & os.O_APPEND
        replaced = [] if is_appended else changed
    elif event in _COMMANDS:
        command = details[_COMMANDS[event]]
        words = _paths(command if isinstance(command, list | tuple) else [command])
        opened, changed = [], re.findall(r"""[^\s'"<>=;|&]+""", " ".join(words))
    elif event in _LISTINGS:
        opened, changed = [], []
    elif event in _LOOKS or (event == "import" and details[0] in silent_looks.PACKAGES):
        opened, changed, looked_at = [], [], _paths(details[:1])
    else:
        return
    for job, uses in [*_jobs.items()]:
        if uses.driver != _here() or job.progress()[2]:
            continue
        if _names(opened) & uses.running and not job.is_in_loop():
            forget(job)
            # What a cache holds of a file that changes is state that no restart point has saved.
            writers = *uses.all_writers, *uses.writers
            if uses.cuts_early:
                _wait_without_cut(job, uses)
            elif changed or any(_may_name(it, path) for it in writers for path in opened):
                wait(job)
            else:
                _wait_to_read(job)
        if uses.writers:
            _wait_for_writers(job, uses, event, [*opened, *changed, *looked_at])
        if uses.cuts_early == {"python"} and not changed and len(uses.read_in_loop) < _READ_MAX:
            looks = (it for it in looked_at if event in _LOOKS and not file_names.is_bare(it))
            own = filter(file_names.is_scripts_file, [*opened, *looks])
            uses.read_in_loop |= {re.sub(r"\d+", "0", os.path.basename(it)) for it in own}
        if replaced and uses.all_prepared:
            with uses.unheard():
                for each in filter(file_names.is_scripts_file, replaced):
                    for prepared in uses.all_prepared:
                        prepared.before_change(each)
        if path := next(filter(uses.is_input, changed), None):
            uses.changed = uses.changed or path
            release(job)


def _writers_of(uses: _Uses, event: str, paths: list[str]) -> list[Vocabulary]:
    """The kernels that may be writing what the script is about to look at."""
    if event in _LISTINGS:
        return [*uses.writers] if file_names.is_scripts_listing() else []
    own = [*filter(file_names.is_scripts_file, paths)]
    if event == "import":
        # What this package opens is not yet announced.
        return [*uses.writers] if own else []
    is_bare = event == silent_looks.EVENT and all(map(file_names.is_bare, own))
    writers = (it for it in uses.writers if not (is_bare and _kind(it) == "native"))
    return [it for it in writers if any(file_names.may_name(it, path) for path in own)]


def _wait_for_writers(job: _native.Job, uses: _Uses, event: str, paths: list[str]) -> None:
    """A driver that skips steps knows nothing of their launches. So only a launch of this
    iteration makes it end a block."""
    with uses.unheard():
        awaited = _writers_of(uses, event, paths)
    if not awaited or job.is_in_loop():
        return
    iteration = job.iteration()
    uncut = {_kind(it) for it in awaited if uses.writers[it] == iteration} - uses.cuts_early
    try:
        if uncut:
            wait(job)
            uses.cuts_early |= {"native"} if uses.cuts_early else set()
        else:
            job.wait_for_issued()
    except BadInput:
        *_, has_left = job.progress()
        if not has_left:
            raise
    uses.writers = {known: last for known, last in uses.writers.items() if last == iteration}
