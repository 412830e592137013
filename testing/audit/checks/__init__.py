"""Holds a record against the promises. It reads only the record, and knows nothing of how
Stencil works inside.

Each check yields the breaks that it finds, and counts what it has compared.
"""

from checks import answers, checkpoints, order, progress, requests
from checks.registry import CHECKS

__all__ = ["CHECKS", "answers", "checkpoints", "order", "progress", "requests"]
