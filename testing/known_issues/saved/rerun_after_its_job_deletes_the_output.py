"""A script that is killed after its job is run again, and clears away the finished output unheard.

The options are `compiled`, `package` and `control`, which say what clears it.
"""
import subprocess, sys
from _kit import *

CLEARS = {
    "compiled": 'ctypes.CDLL("./tidy.so").clear()',
    "package": 'sys.path.append(os.path.abspath("site-packages")); import tidy; tidy.clear("out")',
    "control": 'shutil.rmtree("out", ignore_errors=True)',
}
MODEL = """
    import ctypes, os, shutil, sys, stencil
    os.chdir(sys.argv[1])
    %s
    with stencil.Job(workers=1) as job:
        u = job.grid((2,), (1,)).field("u", 7.0)
        job.output("out", u).write()
    if not os.path.exists("killed"):
        shutil.copytree("out", "killed")
        os.kill(os.getpid(), 9)
"""


def records(folder):
    return [it.read_bytes() for it in Path(folder, "u").rglob("*") if it.is_file() and it.suffix != ".json"]


def case():
    os.mkdir("site-packages")
    script("site-packages/tidy.py", 'import subprocess\ndef clear(it): subprocess.run(["sh", "tidy.sh", it])')
    script("tidy.sh", 'rm -rf "$1"')
    script("tidy.c", '#include <stdlib.h>\nint clear(void) { return system("rm -rf out"); }')
    subprocess.run(["cc", "-shared", "-fPIC", "tidy.c", "-o", "tidy.so"], check=True)
    done = Cluster()("submit", script("model.py", MODEL % CLEARS[sys.argv[1]]), "--wait", "--", os.getcwd())
    need(done.returncode != 124 and records("killed"), done.text)
    if records("out") != records("killed"):
        return f"the finished output was deleted, and it exited with {done.returncode}"


main(case)
