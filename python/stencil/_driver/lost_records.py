"""Writes the committed records that only a failed job's checkpoint still has.

A fault can lose a record's background write. The next launch of its output would repeat that, but
a job that has failed makes none.
"""

import os
import sys
import tempfile
from collections.abc import Mapping
from pathlib import Path
from typing import Any

from stencil._driver import venue
from stencil._io.publisher import Due
from stencil._shipping.files import unobserved
from stencil.errors import Error


@unobserved()
def rewrite(cluster: str | os.PathLike[str] | None, name: str, lost: Mapping[Any, Due]) -> None:
    """Takes the `lost` record of each output from an export of the job, which it then deletes."""
    first = next(iter(lost))
    workspace = Path(first._folder, first._store.workspace)
    try:
        saved = venue.saved_iteration(cluster, name)
        if saved is None or saved < min(it.iteration for it in lost.values()):
            return
        print(f"taking the last record of {first.path} from the job's checkpoint", file=sys.stderr)
        with tempfile.TemporaryDirectory(prefix="export-", dir=workspace) as folder:
            # The nodes write to it, as they do to the workspace.
            os.chmod(folder, workspace.stat().st_mode)
            export = Path(venue.export(cluster, name, folder)["folder"])
            for output, record in lost.items():
                output._write_from(export, record)
    except (Error, OSError) as error:
        print(f"{first.path} lacks its last record until a retry: {error}", file=sys.stderr)
