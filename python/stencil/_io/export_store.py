"""Reads an export. Zarr takes a missing chunk for fill, which is right only on land."""

from __future__ import annotations

import os
from pathlib import Path
from typing import TYPE_CHECKING

from zarr.storage import LocalStore, WrapperStore

from stencil import _native
from stencil.errors import BadInput

if TYPE_CHECKING:
    from zarr.abc.store import ByteRequest
    from zarr.core.buffer import Buffer, BufferPrototype


class ExportStore(WrapperStore[LocalStore]):
    """The export that a resume from `folder` would take. It is an error for a file to vanish."""

    def __init__(self, folder: Path) -> None:
        self._folder = _native.choose_export(folder)
        # Files only ever go, so this listing has all those that the check then finds. A resume
        # needs no coordinate, so that is not checked.
        self._files = {"partition/c.0", *_files_in(self._folder)}
        _native.check_export(self._folder)
        super().__init__(LocalStore(self._folder, read_only=True))

    async def get(
        self, key: str, prototype: BufferPrototype, byte_range: ByteRequest | None = None
    ) -> Buffer | None:
        found = await super().get(key, prototype, byte_range)
        if found is None and key in self._files:
            raise BadInput(
                f"{self._folder / key} is missing. If a newer export has replaced this one, open "
                "that, and call `load` on a dataset that must outlast its export"
            )
        return found


def _files_in(folder: Path) -> list[str]:
    arrays = [each for each in folder.iterdir() if each.is_dir()]
    return [f"{array.name}/{name}" for array in arrays for name in os.listdir(array)]
