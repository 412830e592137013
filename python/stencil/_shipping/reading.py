"""Decides from a kernel's code whether it can read or write files. If in doubt, it says yes."""

import re

from stencil._capture import code_names, datasets
from stencil._shipping.pickler import Pickler

_READ_ON_REQUEST = {
    *("scipy", "jax", "jaxlib", "ml_dtypes", "mpmath", "torch", "os", "sys", "logging", "warnings"),
    *("random", "_random", "operator", "_operator", "_functools", "copy", "copyreg", "contextlib"),
    *(
        "decimal",
        "fractions",
        "numbers",
        "statistics",
        "datetime",
        "bisect",
        "heapq",
        "re",
        "inspect",
    ),
}
"""Packages that read none of the user's files, but for the functions that `_REQUESTS` names."""
_REQUESTS = re.compile(
    r"open|open_(memmap|checkpoint)|memmap|mapped|load|load(txt|mat|arff|_npz|_library)|from_?file|fromregex"
    r"|genfromtxt|DataSource|NpzFile|ctypeslib|io|eval|exec|__import__|modules"
    r"|mmread|readsav|hb_read|netcdf_file|FortranFile|wavfile"
)
_REQUESTS_OF_OS = re.compile(
    r"[pf]d?open|system|(posix_)?spawn[lvpe]*|fork|l?stat|access|readlink|listdir|scandir|f?walk"
    r"|l?exists|is(file|dir|link)|get(size|[acm]time)"
)
"""A model may well have a `system` or a `walk` of its own, so these count only beside `os`."""
_WRITE_ON_REQUEST = {"xarray", "pandas", "netCDF4", "h5py", "pathlib", "posixpath", "genericpath"}
"""Further packages that write files only through the functions below."""
_WRITES = re.compile(
    r".*(save|write).*|to_?(file|netcdf|zarr|csv|json|pickle|parquet|hdf|excel|feather)|dump"
    r"|(open_)?memmap|mkdir|makedirs|touch|rename|symlink.*|O_WRONLY|O_RDWR|system|popen|eval|exec"
)
_OPENS = re.compile(r"open.*|Dataset|.*File|netcdf_file")
_MODE_TO_WRITE = re.compile(r"[bt]?([wax]|r[bt]?\+)[bts+-]*")


def _words(pickler: Pickler) -> set[str]:
    return pickler.numerics.union(*(code_names.names(code).words for code in pickler.codes))


def may_write_files(pickler: Pickler, arithmetic: set[str], strings: frozenset[str]) -> bool:
    """Whether what has been pickled can, with these strings."""
    words = _words(pickler)
    unknown = pickler.packages - arithmetic - _READ_ON_REQUEST - _WRITE_ON_REQUEST
    opens = any(map(_OPENS.fullmatch, words)) and any(map(_MODE_TO_WRITE.fullmatch, strings))
    return bool(unknown) or opens or any(map(_WRITES.fullmatch, words))


def may_read_files(pickler: Pickler, arithmetic: set[str]) -> bool:
    """Whether what has been pickled can. The `arithmetic` packages also read only on request."""
    words = _words(pickler)
    unknown = pickler.packages - arithmetic - _READ_ON_REQUEST
    asks_os = "os" in pickler.packages | words and any(map(_REQUESTS_OF_OS.fullmatch, words))
    return bool(unknown) or asks_os or any(map(_REQUESTS.fullmatch, words))


def holds_a_file(pickler: Pickler) -> bool:
    """Whether it has met a mapped file or a dataset whose contents do not travel."""
    return "mapped" in pickler.numerics or any(map(datasets.is_read_on_demand, pickler.trace))
