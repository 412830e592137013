"""Holds a driver between two steps while its allocation's last export is made.

A job that ran on would change files which a resume needs as they were at the export.
"""

from __future__ import annotations

import os
import time

from stencil import _native

_SIGN = os.environ.get("STENCIL_HALT")
_POLL_S = 0.1


def _is_shown() -> bool:
    return _SIGN is not None and os.access(_SIGN, os.F_OK)


def is_asked(job: _native.Job) -> bool:
    """A driver that is catching up goes on, since its job is further ahead already."""
    return _is_shown() and not job.is_catching_up()


def halt(job: _native.Job) -> None:
    """Returns only if the batch script lets the driver go on."""
    job.wait_for_issued()
    while _is_shown():
        time.sleep(_POLL_S)
