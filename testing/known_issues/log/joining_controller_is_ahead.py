"""A controller joins on an empty folder, and is sent an entry that the two others have yet to write.

They are killed with three of four nodes, and start again on their own folders. With --control, their disks are not slow.
"""
from _kit import *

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
    with Cluster(controllers=3, nodes=4) as c:
        (c.root / "slow.c").write_text(SLOW_DISK)
        subprocess.run(["cc", "-shared", "-fPIC", "slow.c", "-o", "slow.so"], cwd=c.root, check=True)
        usual, c.env = c.env, c.env | {"LD_PRELOAD": str(c.root / "slow.so")}
        c.up()
        c.env = usual
        leader = c.leader()
        joiner = next(name for name in c.controllers if name != leader)
        voters = [name for name in c.controllers if name != joiner]
        c.kill(joiner)
        c.wipe(joiner)
        time.sleep(3)
        if not CONTROL:
            (c.root / "slow").touch()
        c.start(joiner)
        need(lambda: any(c.data_of(joiner).rglob("log.redb")), 60, "the joiner to start")
        time.sleep(15)
        c.kill(*voters, *list(c.nodes)[1:])
        (c.root / "slow").unlink(missing_ok=True)
        c.start(*voters)
        if until(lambda: c.status()["leader"], 70):
            return True, "a controller leads again"
        return False, f"all three were up for 70 s, and none led: {c.remarks()}"


main(case)
