"""Files of tasks outlive power cuts that drop every unsynced write."""

import fcntl
import os
import random
import signal
import struct
import subprocess
import sys
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import pytest

sys.path.append(str(Path(__file__).parents[1] / "tests"))

import file_histories as histories
from support import Cluster, wait_for
from test_file_histories import SEEDS, compare, send

SHUTDOWN, WITHOUT_FLUSHING = 0x8004587D, 2


class Host:
    """A cluster and a working directory, on an ext4 file system of their own."""

    def __init__(self, parent: Path) -> None:
        self._image, self._disk = parent / "image", parent / "disk"
        self.cluster = Cluster(self._disk / "cluster", machines=3, cores=1)
        self.work = self._disk / "work"
        self._disk.mkdir()
        subprocess.run(["mkfs.ext4", "-qE", "lazy_journal_init", self._image, "2G"], check=True)

    def mount(self) -> bool:
        return subprocess.run(["mount", "-o", "loop", self._image, self._disk]).returncode == 0

    def stop(self) -> None:
        """Kills every process that names the cluster's folder, and then shuts its disk down."""
        for number in signal.SIGSTOP, signal.SIGKILL:
            send(number, [*self._processes()])
        assert os.path.ismount(self._disk)
        disk = os.open(self._disk, os.O_RDONLY)
        fcntl.ioctl(disk, SHUTDOWN, struct.pack("I", WITHOUT_FLUSHING))
        os.close(disk)
        wait_for(lambda: not subprocess.run(["umount", self._disk], capture_output=True).returncode)

    def cut_power(self) -> None:
        self.stop()
        # The system may not have let go of the old device yet.
        old, self._image = self._image, self._image.with_name(self._image.name + "+")
        subprocess.run(["cp", "--sparse=always", old, self._image], check=True)
        old.unlink()
        assert self.mount()
        self.cluster.run("up")

    def _processes(self) -> Iterator[int]:
        for process in Path("/proc").glob("[0-9]*"):
            with suppress(OSError):
                words = b"".join((process / it).read_bytes() for it in ("cmdline", "environ"))
                if bytes(self.cluster.folder) in words:
                    yield int(process.name)


@pytest.fixture
def host(tmp_path: Path) -> Iterator[Host]:
    host = Host(tmp_path)
    if not host.mount():
        pytest.skip("this system lets no loop device be mounted")
    try:
        histories.prepare(host.work)
        host.cluster.run("up", *host.cluster.size)
        subprocess.run(["sync", "--file-system", host.work], check=True)
        yield host
    finally:
        host.stop()
        for image in tmp_path.glob("image*"):
            image.unlink()


@pytest.mark.parametrize("seed", SEEDS)
def test_random_programs(seed: int, host: Host, tmp_path: Path) -> None:
    draw = random.Random(seed)

    def fault(number: int, worker: int) -> bool:
        if (seed + number) % histories.FAULTS == 0:
            send(signal.SIGKILL, [worker])
            return False
        # The system may have written any of the files back by itself.
        files = sorted(it for it in host.work.glob("tiles/**/*") if it.is_file())
        for file in draw.sample(files, draw.choice([0, len(files) // 2])):
            subprocess.run(["sync", file], capture_output=True)
        host.cut_power()
        return True

    compare(seed, host.cluster, host.work, tmp_path, fault)
    finished = histories.files_in(host.work)
    host.cut_power()
    assert histories.files_in(host.work) == finished
