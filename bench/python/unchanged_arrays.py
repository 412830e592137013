"""Microseconds to prove that an array has not changed, in several ways. Prints JSON lines."""

import hashlib
import json
import timeit
import zlib

import numpy as np

from stencil import _native

for size in (80_000, 1_000_000, 8_000_000, 128_000_000):
    array = np.random.default_rng(0).integers(256, size=size, dtype=np.uint8)
    ways = {
        "sha1": lambda array=array: hashlib.sha1(array).digest(),
        "crc32": lambda array=array: zlib.crc32(array),
        "compare": _native.Memory(array, False).is_unchanged,
        "written_pages": _native.Memory(array, True).is_unchanged,
    }
    calls = max(1, 20_000_000 // size)
    times = {name: min(timeit.repeat(way, number=calls)) / calls for name, way in ways.items()}
    print(json.dumps({"bytes": size, **{name: round(t * 1e6, 1) for name, t in times.items()}}))
