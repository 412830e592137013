"""Keeps a kernel's results the same on machines that are not alike."""

import os


def compares_machines() -> bool:
    """Whether a job must get the bits that it would get on the driver's machine."""
    return os.environ.get("STENCIL_COMPARE_MACHINES") != "0"
