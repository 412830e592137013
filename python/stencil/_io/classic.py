"""The length that a classic NetCDF file must have. Its library gives zeros for what is missing."""

import math
import os
from collections.abc import Iterator
from typing import Any, BinaryIO

_ITEM_BYTES = (0, 1, 1, 2, 4, 4, 8, 1, 2, 4, 8, 8)
"""By the number of a type."""


def needed_bytes(path: str, dataset: Any) -> int:
    """Where the last item of this `netCDF4.Dataset` ends."""
    layouts = [_layout(it) for it in dataset.variables.values()]
    slabs = [size for size, records in layouts if records is not None]
    stride = slabs[0] if len(slabs) == 1 else sum(map(_padded, slabs))
    with open(path, "rb") as file:
        ends = [
            start + size + ((records or 1) - 1) * stride
            for start, (size, records) in zip(starts(file), layouts, strict=True)
            if records != 0
        ]
    return max(ends, default=0)


def record_bytes(dataset: Any) -> dict[str, int]:
    """The room that each variable takes in a record, if a record has several."""
    layouts = {name: _layout(it) for name, it in dataset.variables.items()}
    return {name: _padded(size) for name, (size, count) in layouts.items() if count is not None}


def _layout(variable: Any) -> tuple[int, int | None]:
    """The size of one record and the number of records, or else the whole size and None."""
    if variable.ndim and variable.get_dims()[0].isunlimited():
        return math.prod(variable.shape[1:]) * variable.dtype.itemsize, len(variable)
    return math.prod(variable.shape) * variable.dtype.itemsize, None


def _padded(size: int) -> int:
    return size + -size % 4


def starts(file: BinaryIO) -> Iterator[int]:
    """Where each variable begins, which the library does not tell."""
    version = file.read(4)[3]
    width = 8 if version == 5 else 4

    def number(size: int = width) -> int:
        return int.from_bytes(file.read(size))

    def skip(size: int) -> None:
        file.seek(_padded(size), os.SEEK_CUR)

    def entries() -> Iterator[None]:
        skip(4)  # The list's tag.
        for _ in range(number()):
            skip(number())  # The entry's name.
            yield

    def skip_attributes() -> None:
        for _ in entries():
            skip(_ITEM_BYTES[number(4)] * number())

    skip(width)  # The number of records.
    for _ in entries():
        skip(width)  # A dimension's length.
    skip_attributes()
    for _ in entries():
        skip(number() * width)  # The variable's dimensions.
        skip_attributes()
        skip(4 + width)  # Its type and size.
        yield number(4 if version == 1 else 8)
