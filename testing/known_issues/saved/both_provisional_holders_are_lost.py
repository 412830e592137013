"""A job saves a checkpoint on three machines, and uploads over 1 GiB while one is away.

The other two then lose their disks, and the third returns with the saved checkpoint. It needs about 4 GB of memory and of disk.
"""
from _kit import *

MODEL = """
    import os, time
    import numpy as np
    import stencil
    with stencil.Job(checkpoint_every=1) as job:
        wind = job.grid((1024, 1024), tiles=(2, 2)).field("wind")
        for step in job.steps(142):
            wind.upload(np.full(wind.shape, float(step)))
            job.wait()
            while step in (1, 140) and not os.path.exists(f"go-{step}"):
                open(f"at-{step}", "w").close()
                time.sleep(0.1)
"""


def case():
    lab = Cluster(start=False)
    cleanup.callback(lab.down)
    lab.up("--controllers", 1, "--machines", 3, "--cores", 1)
    driver = lab.start(script("model.py", MODEL), "sea")
    wait_for(lambda: lab.job("sea").get("checkpoint"), 60, "a checkpoint")
    send(lab.pids(machine="m2"))
    time.sleep(8)
    Path("go-1").touch()
    wait_for(Path("at-140").exists, 200, "the uploads")
    send(lab.pids("node") + lab.pids("worker"))
    for machine in "m0", "m1":
        shutil.rmtree(lab.store(machine))
    lab.up()
    Path("go-140").touch()
    if driver.wait(70) is not None:
        return need(driver.wait() == 0, driver.text)
    return f"the job had not gone on after 70 s: {' '.join(lab('why', 'sea').text.split())}"


main(case)
