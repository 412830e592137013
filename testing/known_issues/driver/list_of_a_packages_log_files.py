"""A kernel is refused for a package's list of open logs, to which the driver's own call has added one."""

from _kit import main

OCEAN = """
LOGS = []
def log_to(path): LOGS.append(open(path, "a"))
def step(t):
    for log in LOGS:
        print("step", file=log)
    return 2 * t
"""
MODEL = """
import ocean, stencil
ocean.log_to("ocean.log")
with stencil.Job(reference=True) as job:
    job.graph(1)
    print("ANSWER", float(job.launch(lambda: ocean.step(1.0), reduce="max")))
"""


def find(case):
    case.write("site-packages/ocean.py", OCEAN)
    result = case.run(case.write("model.py", MODEL), env={"PYTHONPATH": str(case.folder / "site-packages")})
    return [] if result.answer == ["2.0"] else [f"it ended with {result}"]


main(find)
