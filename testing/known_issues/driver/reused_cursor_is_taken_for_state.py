"""A loop that selects afresh in each step, through one SQL cursor, is told that it has undeclared state."""

from _kit import NoCase, loop, main

BEFORE = """
import sqlite3
cursor = sqlite3.connect(":memory:").cursor()
"""
BODY = """
job.launch(add, write(u), cursor.execute("SELECT ?", (step,)).fetchall()[0][0])
job.wait()
time.sleep(1.1)
"""


def find(case):
    result = case.run(case.write("model.py", loop(BEFORE, "", BODY, steps=4)))
    if result.answer != ["6.0"]:
        raise NoCase(result)
    return [f"it warned: {line}" for line in result.err.splitlines() if "`cursor`" in line]


main(find)
