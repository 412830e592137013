"""A controller joins on an empty folder, and is sent an entry that the two others have yet to write.

They are killed with three of four nodes, and start again on their own folders. With --control, their disks are not slow.
"""

import time
from pathlib import Path

from kit import CONTROL, Process, main, need, until, write
from lab import Lab

# While the file exists, the log's writes wait, as on a slow disk.
SLOW_DISK = """
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pwrite64(int file, const void *bytes, size_t count, off_t at) {
  while (access("slow", F_OK) == 0) usleep(1000);
  return syscall(SYS_pwrite64, file, bytes, count, at);
}
"""


def case():
    source = write("slow.c", SLOW_DISK)
    Process("cc", "-shared", "-fPIC", source, "-o", "slow.so").finish().checked()
    lab = Lab().up(env={"LD_PRELOAD": str(Path("slow.so").absolute())})
    joiner = lab.follower()
    voters = [name for name in lab.controllers if name != joiner]
    lab.kill(joiner)
    lab.wipe(joiner)
    time.sleep(3)
    if not CONTROL:
        Path("slow").touch()
    lab.boot(joiner)
    need(until(lambda: any(lab.data_of(joiner).rglob("log.redb")), 60), "the joiner did not start")
    time.sleep(15)
    lab.kill(*voters, *lab.nodes[1:])
    Path("slow").unlink(missing_ok=True)
    lab.boot(*voters)
    if not until(lambda: lab.status()["leader"], 70):
        return f"all three were up for 70 s, and none led: {lab.remarks()}"


main(case)
