"""A kernel may not go through a package's list of log files that the driver has opened."""

from _kit import STENCIL, main

OCEAN = """
LOGS = []
def log_to(path, level): LOGS.append((open(path, "w"), level))
def step(t):
    for log, level in LOGS:
        if level == "debug":
            print(t, file=log)
    return 2 * t
"""
SCRIPT = """
import ocean, stencil
ocean.log_to("run.log", "warning")
with stencil.Job() as job:
    job.graph(1)
    print("ANSWER", float(job.launch(lambda: ocean.step(1.0), reduce="max")))
"""


def find(case):
    case.write("site-packages/ocean.py", OCEAN)
    line = STENCIL, "run", case.write("model.py", SCRIPT), "--reference"
    result = case.command(*line, env={"PYTHONPATH": str(case.folder / "site-packages")})
    assert result.answer == ["2.0"] or "`ocean.LOGS`" in result.err, result
    return [f"it was refused: {result}"] if result.code else []


main(find)
