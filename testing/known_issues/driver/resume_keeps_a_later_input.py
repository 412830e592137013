"""After an export, the loop first reads an input and then replaces it. A resume reads the last."""

from _kit import NoCase, is_wrong, loop, main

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
if step == 4:
    np.savetxt("rate", [100])
job.launch(force, write(u)) if step > 2 else job.launch(add, write(u), 1.0)
"""


def find(case):
    script = case.write("model.py", loop(BEFORE, "", BODY, steps=5))
    case.write("rate", "1")
    case.up("--controllers", "1")
    case.run(script, "--name", "job", "--", "die")
    exported = case.stencil("export", "job", "export")
    whole = case.run(script, "--name", "job")
    if exported.code or whole.answer != ["104.0"]:
        raise NoCase(f"the export gave {exported}, and the job {whole}")
    found = case.run(script, "--name", "job", "--resume-from", "export")
    broken = f"the resumed job gives {found.answer}, and plain Python gives 104"
    return [broken] if is_wrong(found, whole.answer) else []


main(find)
