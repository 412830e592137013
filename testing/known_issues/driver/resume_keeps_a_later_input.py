"""Tasks first read an input after an export, and the script replaces it once its job has ended."""

from _scripts import loop
from kit import main, need, up, write

BEFORE = """
from stencil.state import _Pacer
_Pacer.is_due = lambda *_: True

def force(u):
    u += np.loadtxt("rate")
"""
BODY = """
job.wait()
if step == 2 and "die" in sys.argv:
    os._exit(9)
job.launch(force, write(u)) if step > 2 else job.launch(add, write(u), 1.0)
"""


def case():
    script = write("model.py", loop(BEFORE, "", BODY, steps=5) + 'np.savetxt("rate", [100])')
    write("rate", "1")
    cluster = up("--controllers", 1)
    cluster.run("run", script, "--name", "job", "--", "die")
    cluster.run("export", "job", "export").checked()
    whole = cluster.run("run", script, "--name", "job")
    need(whole.answer == ["5.0"], whole)
    found = cluster.run("run", script, "--name", "job", "--resume-from", "export")
    if found.code == 0 and found.answer != whole.answer:
        return f"the resumed job gives {found.answer}, and plain Python gives 5"


main(case)
