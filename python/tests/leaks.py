"""Searches for the dummy secrets that tests plant."""

import os
import re
import zlib
from collections.abc import Iterable, Iterator
from contextlib import suppress
from pathlib import Path

from support import start, wait_for


def inflated(pieces: Iterable[bytes]) -> Iterator[bytes]:
    """Each piece, and whatever lies compressed in one."""
    for data in pieces:
        yield data
        for header in re.finditer(rb"\x78[\x01\x5e\x9c\xda]", data):
            with suppress(zlib.error):
                yield zlib.decompressobj().decompress(memoryview(data)[header.start() :])


def stored(folder: Path) -> bytes:
    """All that the files in a folder hold."""
    return b"".join(inflated(it.read_bytes() for it in folder.rglob("*") if it.is_file()))


def logged(cluster: Path, known: bytes) -> bytes:
    """What the log of a stopped cluster holds for whoever has its key. That includes `known`.

    It is the memory of a controller that has read the log, and has inherited no secret.
    """
    address = (cluster / "c0/log/format").read_text().splitlines()[2]
    words = "controller", "--cluster", cluster, "--data", cluster / "c0", f"--advertise={address}"
    variables = {name: it for name, it in os.environ.items() if name.startswith(("PYTHON", "LD_"))}
    with start(*words, "--quiet", env=variables | {"STENCIL_CONFIG": ""}) as controller:
        try:
            wait_for(lambda: controller.poll() is not None or _has_opened_its_log(controller.pid))
            found = b"".join(inflated(_heap(controller.pid)))
        finally:
            controller.kill()
    assert found.count(known)
    return found


def _has_opened_its_log(pid: int) -> bool:
    with suppress(OSError):
        return any(
            it.read_text() == "log-writer\n" for it in Path(f"/proc/{pid}").glob("task/*/comm")
        )
    return False


def _heap(pid: int) -> Iterator[bytes]:
    maps = Path(f"/proc/{pid}/maps").read_text()
    with open(f"/proc/{pid}/mem", "rb") as memory:
        for span in re.findall(r"(\w+)-(\w+) rw-p \w+ 00:00 0 ", maps):
            first, end = (int(it, 16) for it in span)
            with suppress(OSError):
                yield os.pread(memory.fileno(), end - first, first).strip(b"\0")
