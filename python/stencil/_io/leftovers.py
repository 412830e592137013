"""Completes the outputs that an exported job had, and that the resumed one does not carry on in.

Only a driver shows records. If the exported job's was killed first, nobody else would show them.
"""

from __future__ import annotations

import json
import os
from contextlib import suppress
from pathlib import Path

import numpy as np

from stencil._io import records, stages
from stencil._io.contents import Contents
from stencil._io.drafts import has_live_driver
from stencil._io.manifest import Export, Manifest, Newcomer
from stencil._io.netcdf_files import Pattern, folder_of
from stencil._io.netcdf_store import NetcdfStore
from stencil._io.store import Store
from stencil._io.variables import Variable
from stencil._io.workspace import STAMP, Checksums, deposit_name, workspaces
from stencil._shipping.files import unobserved
from stencil.errors import BadInput, Refused


@unobserved()
def publish(export: Export, id: str) -> None:
    """Shows the records from before `export` in its output `id`, if that is still where it was."""
    path = export.notes[id].path
    root, manifest = Path(folder_of(path)), None
    with suppress(OSError, ValueError, TypeError):
        group = json.loads((root / "zarr.json").read_bytes())
        manifest = Manifest.decode(group)
    if not manifest or manifest.id != id or has_live_driver(root) or not os.access(root, os.W_OK):
        return
    job = export.job if export.job in manifest.jobs else export.notes[id].parent or ""
    author = manifest.jobs.get(job)
    # A later job that has had the store decides what it shows.
    if not author or manifest.tenure not in author.tenures or not Path(export.folder).exists():
        return
    contents, newcomer = Contents.read(root, group, manifest.arrays), Newcomer(job, author.driver)
    contents.levels_digest, staged = manifest.levels, None
    stamps = [deposit_name(it, manifest.shown, STAMP) for it in author.tenures]
    is_due = any((folder / it).exists() for folder in workspaces(root) for it in stamps)
    if first := next(stages.parts(Path(export.folder), id), None):
        record = int(first[1][:8].view(np.float64)[0])
        if is_due := record >= manifest.shown:
            parts = stages.parts(Path(export.folder), id)
            staged = Checksums(record, {at: records.checksum_of(it, at) for at, it in parts})
    variables, is_complete = {*os.environ}, True
    with suppress(BadInput):
        if not is_due and isinstance(store := _open(path, newcomer, contents), NetcdfStore):
            is_due = store.is_behind()
    # Another job that was resumed from the export may take the store, and then completes it.
    with suppress(Refused):
        if is_due:
            store = _open(path, newcomer, contents)
            is_complete = store.publish_left(export.next_iteration, staged)
    # Importing netCDF4 sets one. A rerun, which has nothing to complete, would differ by that.
    for name in {*os.environ} - variables:
        del os.environ[name]
    if not is_complete:
        raise BadInput(
            f"the export holds a record that never reached {path}, and would be lost; resume with "
            "a script that carries on in that output, or move it away to give the record up"
        )


def _open(path: str, newcomer: Newcomer, contents: Contents) -> Store:
    if pattern := Pattern.of(path):
        variables = [Variable.in_netcdf(contents, it) for it in contents.fields]
        return NetcdfStore(pattern, newcomer, contents, variables)
    return Store(path, newcomer, contents)
