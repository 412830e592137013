"""A running cluster's jobs, from outside their drivers or from within."""

import os
from typing import Any, Literal

from stencil._driver import venue


class Cluster:
    """Lists and steers the jobs of the cluster in `folder`, or else in `STENCIL_CLUSTER`.

    Each method does what the `stencil` command of its name does. A request that raises `BadInput`
    or `Refused` has changed nothing. After `OutcomeUnknown`, repeat it with the `key` that the
    error gives, and it is applied once.
    """

    def __init__(self, folder: str | os.PathLike[str] | None = None) -> None:
        self._folder = folder and os.path.abspath(folder)

    def jobs(self) -> dict[str, dict[str, Any]]:
        """Each name's live job, or else its latest, as `stencil jobs --json` describes it."""
        jobs = venue.reports(self._folder, "jobs")
        jobs.sort(key=lambda it: it["state"] not in ("finished", "failed", "cancelled"))
        return {it["name"]: it for it in jobs}

    def suspend(self, name: str, *, key: str | None = None) -> None:
        """Returns once a job has saved and released its workers. It waits for `release`."""
        venue.reports(self._folder, "suspend", name, key=key)

    def release(self, name: str, *, key: str | None = None) -> None:
        """Lets a suspended job continue."""
        venue.reports(self._folder, "release", name, key=key)

    def update(
        self,
        name: str,
        *,
        workers: int | Literal["all"] | None = None,
        priority: int | None = None,
        key: str | None = None,
    ) -> None:
        """Changes a live job's number of workers, or its priority. It does not roll back."""
        venue.reports(self._folder, "update", name, workers=workers, priority=priority, key=key)
