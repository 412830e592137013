"""A job's checkpoint, as xarray sees it."""

from __future__ import annotations

import os
import re
from pathlib import Path
from typing import TYPE_CHECKING

from stencil._driver import venue
from stencil.errors import BadInput

if TYPE_CHECKING:
    import xarray


def open_checkpoint(
    source: str | os.PathLike[str], cluster: str | os.PathLike[str] | None = None
) -> xarray.Dataset:
    """Opens a checkpoint's fields, which are read only as they are used.

    `source` is an export, or a folder of them, whose newest is taken. Otherwise it names a job on
    `cluster`, or on the cluster in `STENCIL_CLUSTER`. That job may have failed or still be running,
    and is first exported to `NAME.restart`, which every machine must reach.
    """
    import xarray

    folder = Path(source)
    if cluster or not (_exports_in(folder) or (folder / "stencil.json").exists()):
        folder = Path(f"{source}.restart")
        done = venue.export(cluster, str(source), str(folder))
        # A job's own cluster exports it as they both end.
        is_left = not (cluster or os.environ.get("STENCIL_CLUSTER")) and _exports_in(folder)
        if done.returncode and not is_left:
            why = done.stderr.strip().removeprefix("error: ")
            raise BadInput(f"`{source}` is no export, nor a job that can be exported: {why}")
    fields: xarray.Dataset = xarray.open_zarr(
        max(_exports_in(folder), default=((), folder))[1], chunks=None
    )
    # Outputs keep their records and sums in fields of their own.
    return fields.drop_vars(
        [name for name in fields.data_vars if re.match(r"output \d+[: ]", str(name))]
    )


def _exports_in(folder: Path) -> list[tuple[tuple[int, ...], Path]]:
    """The whole exports, each after the numbers that order them."""
    exports = (description.parent for description in folder.glob("export-*/stencil.json"))
    return [(tuple(map(int, re.findall(r"\d+", each.name))), each) for each in exports]
