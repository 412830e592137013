"""Starts and ends a driver: running its script, finding its cluster, and closing its jobs."""

import os

LINEAGE = os.urandom(16)
"""A secret that only this process and its forks know. `stencil run` draws it before the script."""
