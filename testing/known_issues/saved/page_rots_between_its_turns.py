"""What remains of saved 23: all three copies of one page of a long record rot, and the next checkpoint is still saved.

The page's turn may happen to come first, so there are up to three tries.
"""
import sys
from _kit import *
from _pages import *


def attempt(number):
    lab = Cluster(f"lab{number}")
    driver = lab.start(fetcher(), "sea", 40)
    wait_for(lambda: (lab.job("sea").get("checkpoint") or 0) > 45, 120, "a checkpoint after the fetches")
    for file in pages(lab)[310]:
        with open(file, "r+b") as pack:
            os.pwrite(pack.fileno(), b"\xff", 5000)
    # A checkpoint of a later iteration than this began after the harm.
    iteration = lab.job("sea")["iteration"] + 1
    saved = wait_for(lambda: (lab.job("sea").get("checkpoint") or 0) > iteration, 15, every=0.02)
    driver.kill()
    Path("end").touch()
    is_broken = saved and lab.run(fetcher(), "sea", 40, seconds=75).code != 0
    Path("end").unlink()
    lab.down()
    shutil.rmtree(lab.folder)
    return is_broken


def case():
    if any(attempt(number) for number in range(3)):
        return "a checkpoint that began after the page had rotted was called saved, and no driver can continue from it"


main(case)
