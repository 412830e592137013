"""A refused resume takes the output from the job that still runs, if its export's last iteration has records."""
import subprocess as sp, sys, tempfile, time
from pathlib import Path
import xarray
NEW = str(Path(sys.executable).with_name("stencil"))
MODEL = """
import os, sys, time, stencil
def add(u): u += 1
with stencil.Job(workers=1, checkpoint_every=0.5) as job:
    grid = job.grid((2,), (1,))
    u, other = grid.field("u"), grid.field("other", dtype=sys.argv[1])
    output = job.output("out", u)
    for step in range(300):
        job.launch(add, stencil.write(u)); output.write(step); job.wait()
        if step > 3 and not os.path.exists("go"): open("held", "w").close(); time.sleep(0.3)
"""
with tempfile.TemporaryDirectory() as folder:
    def run(verb, *words): return sp.run([NEW, verb, "--cluster", "c", *words], cwd=folder, capture_output=True, timeout=240).returncode
    Path(folder, "m.py").write_text(MODEL)
    run("up", "--machines", "3", "--cores", "1")
    live = sp.Popen([NEW, "run", "m.py", "--cluster", "c", "--name", "a", "--", "f8"], cwd=folder, stderr=sp.DEVNULL)
    while not Path(folder, "held").exists() and live.poll() is None: time.sleep(0.1)
    run("export", "a", "e")
    refused = run("run", "m.py", "--name", "b", "--resume-from", "e", "--", "f4")
    Path(folder, "go").touch()
    if code := live.wait():
        print("retry:", run("retry", "a"), "rerun:", run("run", "m.py", "--name", "a", "--", "f8"))
    print("records are right:", xarray.open_zarr(f"{folder}/out", chunks=None).u.values[:, 0].tolist() == [*range(1, 301)])
    run("down")
print(f"{'BROKEN' if code else 'HELD'}: the resume exited with {refused}, and the running job with {code}")
sys.exit(bool(code))
