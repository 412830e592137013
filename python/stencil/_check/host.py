"""The host of the isolated run, in which no task sees anything that another has done.

The process loads snapshots as any host does, but calls no kernel. It forks for each task, which is
some fifty times quicker than starting Python. Threads do not survive a fork, so once a library has
started some, the process runs one task itself and ends, and the worker starts another.
"""

import os
import random
import signal
from collections.abc import Sequence
from contextlib import suppress
from typing import Any

from stencil import _native
from stencil._capture.introspect import CACHED_FUNCTION
from stencil._check import land, trace
from stencil._hosting import host as hosting
from stencil._hosting.effects import Watch
from stencil._hosting.loading import Kernels, Loaded


class _Inspected(Kernels):
    """Tries subtotals with other land, and reports what each task changes."""

    place = ("", 0, 0)

    def run(self, loaded: Loaded, arguments: Sequence[Any]) -> Any:
        # Unlike the kernel's own watch, this one knows of no declarations.
        watch = Watch(loaded.objects, (), ())
        caches = [
            (it, it.cache_info().misses) for it in loaded.objects if type(it) is CACHED_FUNCTION
        ]
        if (sea := self._host.sea()) is not None:
            land.check_subtotals(loaded.function, arguments, sea, self._host)
        result = super().run(loaded, arguments)
        changed = ["`{}`".format(it.declaration.strip('"')) for it in watch.changes()]
        changed += [
            f"the cache of `{it.__name__}`" for it, n in caches if it.cache_info().misses > n
        ]
        for variable in changed:
            trace.add("changed", variable=variable, kernel=self.place[0], iteration=self.place[2])
        return result


def serve(host: _native.Host, printer: hosting.Labelled) -> None:
    # Its observer keeps tasks from changing the files outside the check's folder.
    (files := _native.Files()).observe()
    files.pause(True)
    kernels, threads = _Inspected(host), _threads()
    while True:
        key, kernels.place, arguments, *_ = task = host.next()
        can_fork = False
        # If loading fails, `answer` gets the same error below, and reports it.
        with suppress(BaseException):
            kernels.load(key, arguments)
            can_fork = _threads() == threads
        generator = random.getstate()
        if not can_fork or (child := os.fork()) == 0:
            # Python seeds it anew after a fork, which the guards would blame on the kernel.
            random.setstate(generator)
            hosting.answer(host, task, kernels, printer)
            os._exit(0)
        if status := os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]):
            if status < 0:
                signal.raise_signal(-status)
            os._exit(status)
        host.follow_child()


def _threads() -> int:
    return len(os.listdir("/proc/self/task"))


if __name__ == "__main__":
    hosting.main(serve)
