"""In a loop with a `State`, superseded arrays stay until their block ends. It takes 3 GB of memory."""

from _kit import NoCase, main

SCRIPT = """
import functools, os, signal
import numpy as np
import stencil

def force(wind, u):
    u += wind[-1]

with stencil.Job() as job:
    u = job.grid((8, 8), tiles=(2, 2)).field("u")
    for day in job.steps(1, stencil.State()):
        for hour in range(4):
            wind = np.arange(70 << 17) + hour / 1024  # 70 MiB.
            job.launch(functools.partial(force, wind), stencil.write(u))
            %s
        if os.path.exists("crash"):
            os.remove("crash")
            job._native.wait_for_issued()
            os.kill(os.getpid(), signal.SIGKILL)
    print("ANSWER", u.fetch().mean())
"""


def is_continued(case, name, between):
    script = case.write(f"{name}.py", SCRIPT % between)
    wanted = case.plain(script)
    case.write("crash", "")
    if (result := case.run(script, "--name", name)).code != -9:
        raise NoCase(f"the driver was not killed: {result}")
    print(f"{name}: {(result := case.run(script, '--name', name))}", flush=True)
    return result.answer == wanted


def find(case):
    case.up("--controllers", "1")
    if not is_continued(case, "control", "job.wait()"):
        raise NoCase("the control is wrong")
    return [] if is_continued(case, "one_block", "") else ["no driver can open the job"]


main(find)
