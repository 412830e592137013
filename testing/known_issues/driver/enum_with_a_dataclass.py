"""A kernel cannot use the script's enum if that inherits from a dataclass.

With `control`, the members hold the dataclass as their values.
"""

import sys

from _kit import STENCIL, main

SCRIPT = """
import dataclasses, enum, stencil

@dataclasses.dataclass
class Body:
    mass: float
    radius: float

class Mixed(Body, enum.Enum):
    EARTH = 1.0, 2.0

class Plain(enum.Enum):
    EARTH = Body(1.0, 2.0)

with stencil.Job() as job:
    job.graph(1)
    print("ANSWER", float(job.launch(lambda: MEMBER.radius, reduce="max")))
"""


def find(case):
    member = "Plain.EARTH.value" if "control" in sys.argv else "Mixed.EARTH"
    script = case.write("model.py", SCRIPT.replace("MEMBER", member))
    result = case.command(STENCIL, "run", script, "--reference")
    assert result.answer == ["2.0"] or "from a dataclass" in result.err, result.err
    return [f"the enum could not be made: {result}"] if result.code else []


main(find)
