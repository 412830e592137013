"""A library that job.setup loads is rebuilt between two drivers. The machines are then blamed."""

import _kit as kit

MODEL = """
import ctypes, os, sys, stencil
library = os.path.abspath("libgain.so")
job = stencil.Job("rebuilt")
job.graph(1)
job.setup(lambda: ctypes.CDLL(library))
for _ in job.steps(int(sys.argv[1]), stencil.State()):
    job.launch(lambda: ctypes.CDLL(library).gain(), reduce="max")
job.wait()
os._exit(0)
"""

with kit.folder() as root, kit.Cluster(root, machines=1) as cluster:
    kit.write("model.py", MODEL)
    for gain in 1, 2:
        kit.write("gain.c", f"int gain(void) {{ return {gain}; }}")
        kit.run("cc", "-shared", "-fPIC", "gain.c", "-o", "libgain.so", check=True)
        done = cluster("run", "model.py", "--", 2 * gain)
print(done.stderr)
kit.verdict(("every machine" in done.stderr) * ["the machines were blamed"], "they were not blamed")
