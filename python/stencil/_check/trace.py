"""What one run did: a file with a line of JSON for each event, which all its processes add to."""

import json
import os
from pathlib import Path
from typing import Any, TypeAlias

Event: TypeAlias = dict[str, Any]

VARIABLE = "STENCIL_CHECK_TRACE"
"""The environment variable that holds the file's path."""
_PATH = os.environ.get(VARIABLE, "")


def add(event: str, **details: Any) -> None:
    """Adds an event to this run's trace."""
    with open(_PATH, "a") as file:
        file.write(json.dumps({"event": event, **details}) + "\n")


def read(path: Path) -> list[Event]:
    """The events of a run that has ended."""
    return [json.loads(line) for line in path.read_text().splitlines()]


def only(events: list[Event], *kinds: str, job: str | None = None) -> list[Event]:
    """The events of these kinds, of one job or of all."""
    return [it for it in events if it["event"] in kinds and job in (None, it.get("job"))]
