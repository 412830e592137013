"""Machines on one host whose CPUs, links and disks differ and change as real shared ones did.

Each is a network namespace, and `relay.c` carries the packets between them. `disk.c` limits its
disk, and `thief.py` takes its CPU. Controllers' machines are healthy. It needs root.

Steps keep their real length. With less state and a shorter cap, bulk data moves so much more
slowly that a save takes the same share of the cap as at full size.
"""

import contextlib
import functools
import struct
import subprocess
import threading
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

from board.background import in_background
from board.job import Settings
from board.schedule import Layout, Run
from board.standins import thief, trace

DELAY_S = 0.0012
"""Each way. The real round trip was 2 to 3 ms."""
MACHINES_MAX = 250
SET_UP = """
ip link set lo up
ip tuntap add link0 mode tun
ip address add {address}/24 dev link0
ip link set link0 mtu 60000 txqueuelen 2000 up
echo 4096 131072 524288 > /proc/sys/net/ipv4/tcp_wmem
echo ready
exec cat
"""


def addresses(count: int) -> list[str]:
    """The relay takes a machine's index from the last byte of its address."""
    return [f"10.9.0.{index + 1}" for index in range(count)]


class StandIns:
    def __init__(
        self,
        layout: Layout,
        run: Run,
        settings: Settings,
        slow_disks: int,
        folder: Path,
        health: Sequence[trace.Health] = (),
    ) -> None:
        """The machines are the recorded ones, unless their `health` is given."""
        self._layout, self._run, self._folder = layout, run, folder
        self._time_scale = settings.time_scale
        self._bulk_scale = settings.scale / settings.time_scale
        self._health = health or trace.choose(layout.workers, run.seed, slow_disks)
        self._namespaces: list[str] = []
        self._relay: subprocess.Popen[str] | None = None

    @contextlib.contextmanager
    def connected(self) -> Iterator[None]:
        """Makes the network. Its processes end with their input, so none outlives this one."""
        layout = self._layout
        with contextlib.ExitStack() as stack:
            for address in layout.hosts:
                line = ["unshare", "--net", "sh", "-ec", SET_UP.format(address=address)]
                self._namespaces.append(f"/proc/{stack.enter_context(_ready(line)).pid}/ns/net")
            line = ["nice", "-n", "-10", self._built("relay"), str(DELAY_S), str(self._bulk_scale)]
            for index, namespace in enumerate(self._namespaces):
                is_node = index >= layout.controllers
                line += [namespace, str(layout.port(self._run, index) if is_node else 0)]
            self._relay = stack.enter_context(_ready(line))
            print(self._summary(), flush=True)
            yield

    def inside(self, index: int, data: Path, line: Sequence[str]) -> list[str]:
        """The command that runs `line` on a machine whose disk is the folder `data`."""
        variables = []
        if index >= self._layout.controllers:
            rate = self._health[index - self._layout.controllers].disk * self._bulk_scale
            data.with_suffix(".disk").write_bytes(struct.pack("dq", rate, 0))
            library = self._built("disk", "-shared", "-fPIC")
            variables = [f"LD_PRELOAD={library}", f"STAND_IN_DISK={data}"]
        return ["nsenter", f"--net={self._namespaces[index]}", "env", *variables, *line]

    @contextlib.contextmanager
    def sickening(self, pids: Sequence[int]) -> Iterator[None]:
        """Plays the recording. `pids` has the process that `inside` began on each machine."""
        began, first = time.monotonic(), self._layout.controllers

        def seconds() -> float:
            return (time.monotonic() - began) / self._time_scale

        def stolen(worker: int) -> float:
            return self._health[worker].stolen(seconds())

        def set_links(is_over: threading.Event) -> None:
            while not is_over.wait(0.1):
                self.set_links(seconds())

        steal = functools.partial(thief.steal, pids[first:], stolen, self._run.seed)
        with in_background(steal), in_background(set_links):
            yield

    def set_links(self, seconds: float) -> None:
        """Gives the links their rates at this time of the recording."""
        assert self._relay
        for index, health in enumerate(self._health, self._layout.controllers):
            print(index, 2 * health.link(seconds), file=self._relay.stdin, flush=True)

    def _built(self, name: str, *flags: str) -> str:
        target, source = self._folder / f"{name}.bin", Path(__file__).with_name(f"{name}.c")
        if not target.exists():
            subprocess.run(["cc", "-O2", "-Wall", *flags, source, "-o", target], check=True)
        return str(target)

    def _summary(self) -> str:
        def describe(worker: int, it: trace.Health) -> str:
            stolen = sum(it.stolen_shares) / len(it.stolen_shares)
            disk = " SLOW DISK" if it.disk < trace.DISK_BYTES_PER_S else ""
            return f"m{worker} {stolen:.0%} {it.best_link / 1e6:.0f}{disk}"

        machines = ", ".join(describe(*each) for each in enumerate(self._health))
        return f"Stand-ins for {self._run.job} (mean stolen, best MB/s before scaling): {machines}"


@contextlib.contextmanager
def _ready(line: Sequence[str]) -> Iterator["subprocess.Popen[str]"]:
    with subprocess.Popen(line, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as it:
        if not it.stdout or it.stdout.readline() != "ready\n":
            raise SystemExit("stand-in machines need root, /dev/net/tun, `ip` and `unshare`")
        yield it
