"""Ends, or cuts off, a process that we started and all that it started."""

import contextlib
import ctypes
import os
import signal
import socket
import struct
from collections.abc import Iterable
from pathlib import Path

SYS_PIDFD_GETFD = 438
SO_ATTACH_FILTER = 26
BPF_RETURN = 0x06


def descendants(pid: int) -> list[int]:
    children: list[int] = []
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        for thread in os.listdir(f"/proc/{pid}/task"):
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                children += map(
                    int, Path(f"/proc/{pid}/task/{thread}/children").read_text().split()
                )
    return [each for child in children for each in (child, *descendants(child))]


def send(pids: Iterable[int], number: signal.Signals) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


def freeze(root: int) -> list[int]:
    """Stops a process and its descendants, and returns them all."""
    send([root], signal.SIGSTOP)
    family = [root, *descendants(root)]
    send(family, signal.SIGSTOP)
    return family


def kill(root: int) -> None:
    send(freeze(root), signal.SIGKILL)


def cut_off(root: int, held: contextlib.ExitStack) -> None:
    """Makes a process and its descendants vanish as a machine does when its cable is pulled.

    Their sockets stay open in `held`, and drop every packet. So peers get no acknowledgement and
    no reset, and no firewall or privilege is needed. If the system does not let us take the
    sockets, this raises OSError, and the processes stay frozen.
    """
    family = freeze(root)
    for pid in family:
        for each in _take_sockets(pid):
            held.enter_context(each)
            if each.family in (socket.AF_INET, socket.AF_INET6):
                _drop_all_packets(each)
    send(family, signal.SIGKILL)


def _take_sockets(pid: int) -> list[socket.socket]:
    system, taken = ctypes.CDLL(None, use_errno=True), []
    with open(os.pidfd_open(pid), "rb", buffering=0) as process:
        for link in Path(f"/proc/{pid}/fd").iterdir():
            if not link.is_socket():
                continue
            copy = system.syscall(SYS_PIDFD_GETFD, process.fileno(), int(link.name), 0)
            if copy >= 0:
                taken.append(socket.socket(fileno=copy))
            elif link.is_socket():  # Otherwise it was closed as the process stopped.
                raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return taken


def _drop_all_packets(of: socket.socket) -> None:
    keep_no_bytes = ctypes.create_string_buffer(struct.pack("HBBI", BPF_RETURN, 0, 0, 0))
    program = struct.pack("HP", 1, ctypes.addressof(keep_no_bytes))
    of.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, program)
