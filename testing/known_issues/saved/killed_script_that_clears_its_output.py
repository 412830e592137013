"""A script that clears away its output as it starts is not run again if it is killed after its job."""
import subprocess, sys, tempfile
from pathlib import Path

MODEL = """
import os, shutil, sys, stencil
os.chdir(sys.argv[1])
shutil.rmtree("out", ignore_errors=True)
with stencil.Job(workers=1) as job:
    u = job.grid((2,), (1,)).field("u")
    job.output("out", u).write()
    last = u.fetch()
if not os.path.exists("killed"):
    os.mkdir("killed")
    os.kill(os.getpid(), 9)
last.tofile("results")
"""
with tempfile.TemporaryDirectory() as folder:
    def run(verb, *words):
        return subprocess.run([sys.executable, "-m", "stencil", verb, "--cluster", "c", *words], cwd=folder, timeout=240)

    Path(folder, "m.py").write_text(MODEL)
    run("up", "--machines", "3", "--cores", "1").check_returncode()
    try:
        code = run("submit", "m.py", "--wait", "--", folder).returncode
    finally:
        run("down")
    assert Path(folder, "killed").exists() and Path(folder, "out/zarr.json").exists()
    is_lost = not Path(folder, "results").exists()
print(f"BROKEN: the results were never written, and it exited with {code}" if is_lost else "HELD: the results were written")
sys.exit(is_lost)
