"""Brings back the exported job's results that a resumed set-up has cleared or rewritten.

They have been kept aside meanwhile (`crates/python/src/exported_results.rs`).
"""

import atexit
import os
import sys
from contextlib import suppress
from pathlib import Path

from stencil import _native
from stencil._shipping import file_contents, files


def before_output() -> None:
    """Call it before an output looks for its store."""
    _put_back(files._files.exported_results_due(True))


def before_launch(job: _native.Job) -> None:
    """With no state, the set-up lasts for as much of the first iteration as is repeated."""
    is_due = files._files.has_exported_results and not job.is_before_exported_loop()
    if is_due and (exported := job.exported()):
        end_set_up(job, is_over=not (exported[1] > job.iteration() == 0))


def end_set_up(job: _native.Job, is_over: bool = True) -> None:
    """Call it before the job's steps go on. Unless it `is_over`, the set-up may clear more."""
    if not (files._files.has_exported_results and job.exported_place()):
        return
    before_output()
    for path in (due := files._files.exported_results_due(False)):
        job.before_file_use(path, "replace")
    with files.unobserved():
        kept_open = due.keys() & file_contents.open_paths() if due else set()
    _put_back(due)
    for path in due:
        files.note_change(path, "replace")
    if due:
        what = f"`{min(due)}`" + (" and others" if len(due) > 1 else "")
        print(f"note: the exported job's results are back in {what}", file=sys.stderr)
    job.follow_exported_results()
    if is_over:
        files._files.forget_exported_results()
    if kept_open:
        job.refuse(
            f"the script has begun `{min(kept_open)}` anew and keeps it open, but that holds "
            'results from before the export. They are back in it. Open it with mode "a"'
        )


@atexit.register
def _after_an_error() -> None:
    before_output()
    _put_back(files._files.exported_results_due(False))


@files.unobserved()
def _put_back(due: dict[str, Path]) -> None:
    for path, link in due.items():
        os.makedirs(os.path.dirname(path), exist_ok=True)
        link.replace(path)
        # It stays if both are names of one file.
        with suppress(FileNotFoundError):
            link.unlink()
