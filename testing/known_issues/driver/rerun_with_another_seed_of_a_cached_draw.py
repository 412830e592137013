"""A cached function draws from NumPy's global generator, inside an installed package.

The script then gives that generator a fixed seed.
"""

from _kit import NoCase, is_wrong, loop, main

SET_UP = """
import functools
import pandas

np.random.seed(int(os.environ["SEED"]))

@functools.cache
def noise():
    return %s

def kernel(u):
    u += noise()

noise()
np.random.seed(0)
"""
STEP = """
job.launch(kernel, write(u))
if step == 3 and os.environ["SEED"] == "1":
    job._native.wait_for_issued()
    os.kill(os.getpid(), 9)
"""


def is_mixed(case, name, draw):
    script = case.write(f"case_{name}.py", loop(SET_UP % draw, None, STEP, steps=8))
    wanted = case.plain(script, env={"SEED": "2"})
    if (result := case.run(script, "--name", name, env={"SEED": "1"})).code != -9:
        raise NoCase(f"the driver was not killed: {result}")
    result = case.run(script, "--name", name, env={"SEED": "2"})
    case.stencil("cancel", name)
    print(f"{name}: plain Python gives {wanted}; with that seed, {result}", flush=True)
    return is_wrong(result, wanted)


def find(case):
    case.up("--controllers", "1")
    if is_mixed(case, "control", "np.random.normal()"):
        raise NoCase("the control is wrong")
    return ["the rerun mixed two seeds"] if is_mixed(case, "package", "float(pandas.Series(range(1000)).sample().iloc[0])") else []


main(find)
