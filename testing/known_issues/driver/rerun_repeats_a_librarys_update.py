"""The script adds a record to an SQLite database in each step. Its rerun adds those again."""

from _scripts import loop
from kit import main, up, write

BEFORE = """
import sqlite3
db = sqlite3.connect("series.db")
db.execute("create table if not exists series (step)")
"""
BODY = """
job.launch(add, write(u), 1.0)
db.execute("insert into series values (?)", [step])
db.commit()
if step == 2 and "die" in sys.argv:
    job.wait()
    os._exit(9)
"""
COUNT = '*db.execute("select count(*) from series").fetchone()'


def case():
    script = write("model.py", loop(BEFORE, None, BODY, COUNT, steps=5))
    cluster = up("--controllers", 1)
    cluster.run("run", script, "--name", "job", "--", "die")
    found = cluster.run("run", script, "--name", "job")
    if found.code == 0 and found.answer != ["5"]:
        return f"it has {found.answer[0]} records, and plain Python gives 5"


main(case)
