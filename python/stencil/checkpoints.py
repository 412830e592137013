"""A job's checkpoint, as xarray sees it."""

from __future__ import annotations

import os
import re
from pathlib import Path
from typing import TYPE_CHECKING

import numpy as np

from stencil._driver import venue
from stencil.errors import BadInput, Error, Refused

if TYPE_CHECKING:
    import xarray


def open_checkpoint(
    source: str | os.PathLike[str], cluster: str | os.PathLike[str] | None = None
) -> xarray.Dataset:
    """Opens a checkpoint's fields, which are read only as they are used.

    `source` is an export, or a folder of them, whose newest is taken. Otherwise it names a job on
    `cluster`, or on the cluster in `STENCIL_CLUSTER`. That job may have failed or still be running,
    and is first exported to `NAME.restart`, which every machine must reach.

    A job's next export replaces this one, and reading it is then an error. Call the dataset's
    `load` to keep it.
    """
    import xarray

    from stencil._io.export_store import ExportStore

    folder = Path(source)
    if cluster or not (_holds_exports(folder) or (folder / "stencil.json").exists()):
        folder = Path(f"{source}.restart")
        try:
            folder = Path(venue.export(cluster, str(source), str(folder))["folder"])
        except Error as error:
            # A job's own cluster exports it as they both end.
            is_given = cluster or os.environ.get("STENCIL_CLUSTER")
            is_gone = isinstance(error, BadInput | Refused) and not is_given
            if not (is_gone and _holds_exports(folder)):
                why = f"`{source}` is no export, nor a job that can be exported: {error}"
                raise BadInput(why) from None
    fields: xarray.Dataset = xarray.open_zarr(ExportStore(folder), chunks=None)
    # A mesh's rows are stored part after part.
    tables = {it.attrs.get("stencil_numbers") for it in fields.data_vars.values()} - {None}
    orders = {name: np.argsort(fields[name].values) for name in tables}
    for name, it in fields.data_vars.items():
        if (order := orders.get(it.attrs.get("stencil_numbers"))) is not None:
            fields[name] = it[order]
            del fields[name].attrs["stencil_numbers"]
    # Outputs keep their records and sums in fields of their own, and regridders their weights.
    own = re.compile(r"output \d+[: ]|stencil derived: ")
    return fields.drop_vars([name for name in fields.data_vars if own.match(str(name))])


def _holds_exports(folder: Path) -> bool:
    return any(folder.glob("export-*/stencil.json"))
