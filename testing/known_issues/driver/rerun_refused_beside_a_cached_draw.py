"""A cached function draws with a fixed seed, and also returns a time that no kernel uses."""

from _kit import NoCase, loop, main

SET_UP = """
import functools, time

@functools.cache
def noise():
    return np.random.default_rng(1).random(), time.time()

def kernel(u):
    u += noise()[0]

noise()
"""
STEP = """
job.launch(kernel, write(u))
if step == 3 and "DIE" in os.environ:
    job._native.wait_for_issued()
    os.kill(os.getpid(), 9)
"""


def find(case):
    case.up("--controllers", "1")
    script = case.write("model.py", loop(SET_UP, None, STEP, steps=8))
    if (result := case.run(script, "--name", "sea", env={"DIE": "1"})).code != -9:
        raise NoCase(f"the driver was not killed: {result}")
    print(result := case.run(script, "--name", "sea"))
    return ["the rerun was refused"] if result.code else []


main(find)
