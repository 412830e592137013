"""One node's disk of five hangs, and a submitted script stands still.

Give `start` to hang it before the submission, or `print` under a running script that prints.
With --control it is another node's disk. A preloaded library stands in for the hang.
"""

import subprocess
import sys
import time
from pathlib import Path

from kit import CONTROL, main, need, until, write
from lab import SLOW_MODEL, Lab

BOUND_S = 61
HANG = """
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static void hold(const char *path) {
  int before = errno;
  while (strstr(path, DISK "/") == path && !syscall(SYS_access, DISK ".hung", F_OK)) sleep(1);
  errno = before;
}
int mkdir(const char *path, unsigned mode) { return hold(path), syscall(SYS_mkdir, path, mode); }
ssize_t write(int file, const void *bytes, size_t count) {
  char link[32], path[1024] = "";
  sprintf(link, "/proc/self/fd/%d", file);
  syscall(SYS_readlink, link, path, sizeof path - 1);
  return hold(path), syscall(SYS_write, file, bytes, count);
}
"""
PRINT = """        print(("the solver has converged " * 4 + "\\n") * 100, flush=True)\n"""


def start_cluster() -> Lab:
    """Each node's writes wait while there is a file `NODE.hung` beside its folder."""
    lab = Lab(nodes=5)
    lab.boot(*lab.controllers)
    for node in lab.nodes:
        library, disk = str(lab.data_of(f"{node}.so")), f'-DDISK="{lab.data_of(node)}"'
        line = ["cc", "-shared", "-fPIC", disk, write("hang.c", HANG), "-o", library]
        subprocess.run(line, check=True)
        lab.boot(node, env={"LD_PRELOAD": library})
    need(until(lambda: lab.is_whole() and len(lab.pids("worker")) == 5, 90), "it did not form")
    return lab


def case() -> str | None:
    lab = start_cluster()

    def hang(host: str) -> None:
        node = next(it for it in reversed(lab.nodes) if (it == host) != CONTROL)
        Path(f"{lab.data_of(node)}.hung").touch()

    if "start" in sys.argv:
        hang("m0")
    lab.run("submit", write("model.py", SLOW_MODEL + PRINT), "--name", "sea").checked()
    if "print" in sys.argv:
        need(lab.advances(120), "the job did not begin")
        hang(next(it for it in lab.nodes if any(lab.data_of(it).glob("drivers/*"))))
    began = time.monotonic()
    while time.monotonic() - began < BOUND_S:
        if not lab.advances(BOUND_S):
            return f"the job stood for {BOUND_S} s: {lab.run('why', 'sea').out}"
    return None


main(case)
