"""A native set-up call has read a file through another program. It is changed after `job.wait()`. A new worker repeats the call.

With the option `harmless`, the call reads the first line of a large file itself, and only the rest is rewritten.
With `absent`, it falls back on a default, and the file is made later.
With `folder`, it reads a file in a folder whose name it takes from another file.
With `between`, it reads a large file, which changes only between the pages of its checksum.
"""

import json, os, signal, subprocess, sys, tempfile, time
from contextlib import contextmanager


def stencil(*words, **options):
    line = [sys.executable, "-m", "stencil", *map(str, words)]
    return subprocess.run(line, capture_output=True, text=True, timeout=120, **options)


@contextmanager
def cluster(script, machines=3):
    with tempfile.TemporaryDirectory() as home:
        os.chdir(home)
        os.environ["STENCIL_CLUSTER"] = f"{home}/c"
        with open("model.py", "w") as file:
            file.write(script)
        stencil("up", "--cluster", "c", "--machines", machines, "--cores", 1, check=True)
        try:
            yield
        finally:
            stencil("down", "--cluster", "c")


def verdict(held, sentence):
    print(("HELD: " if held else "BROKEN: ") + " ".join(sentence.split()))
    sys.exit(0 if held else 1)


SCRIPT = r'''
import functools, json, os, subprocess, sys, time
import numpy as np
import stencil

def kill_workers(job):
    ask = lambda *words: subprocess.check_output([sys.executable, "-m", "stencil", *words, "--json"], text=True)
    for each in json.loads(ask("status"))["processes"]:
        if each["role"] == "worker":
            hosts = subprocess.getoutput(f"cat /proc/{each['pid']}/task/*/children").split()
            os.kill(each["pid"], 19)
            for pid in [*hosts, each["pid"]]:
                os.kill(int(pid), 9)
    while "resumed" not in ask("events", job.name):
        time.sleep(0.1)

with open("k.c", "w") as file:
    file.write("""#include <stdio.h>
#include <stencil.h>
static double rate;
int setup(stencil_task *task) {
  FILE *pipe = popen("cat rate.txt", "r");
  if (!pipe || fscanf(pipe, "%lf", &rate) != 1) return 1;
  pclose(pipe);
  return STENCIL_OK;
}
int step(stencil_task *task) {
  *(double *)stencil_write(task, 0, STENCIL_F64, 1).data += rate;
  return STENCIL_OK;
}""")
library = stencil.build("k.c")
np.savetxt("rate.txt", [1])
with stencil.Job() as job:
    u = job.grid((4,), (4,)).field("u")
    job.launch(library.setup, 0)
    job.launch(library.step, stencil.write(u))
    job.wait()
    np.savetxt("rate.txt", [100])
    kill_workers(job)
    job.launch(library.step, stencil.write(u))
    print(u.fetch()[0])
'''

if is_harmless := "harmless" in sys.argv:
    SCRIPT = SCRIPT.replace('popen("cat ', 'fopen("').replace("pclose", "fclose")
    SCRIPT = SCRIPT.replace("[1])", "[1] * 200_000)").replace("[100])", "[1] + [100] * 199_999)")
if "absent" in sys.argv:
    SCRIPT = SCRIPT.replace('popen("cat rate.txt", "r");', 'fopen("rate.txt", "r"); if (!pipe) return rate = 1, STENCIL_OK;')
    SCRIPT = SCRIPT.replace("pclose", "fclose").replace('np.savetxt("rate.txt", [1])', "")
if "folder" in sys.argv:
    SCRIPT = SCRIPT.replace('popen("cat rate.txt", "r");', 'fopen("where.txt", "r"); char path[99]; fscanf(pipe, "%98s", path); fclose(pipe); pipe = fopen(path, "r");')
    SCRIPT = SCRIPT.replace("pclose", "fclose").replace('savetxt("rate.txt"', 'savetxt("inputs/rate.txt"')
    SCRIPT = SCRIPT.replace("library =", 'os.mkdir("inputs")\nnp.savetxt("where.txt", ["inputs/rate.txt"], "%s")\nlibrary =')
if "between" in sys.argv:
    SCRIPT = SCRIPT.replace('popen("cat rate.txt", "r");', 'fopen("rate.txt", "r"); for (int i = 0; i < 1000; i++) fscanf(pipe, "%lf", &rate);')
    SCRIPT = SCRIPT.replace("pclose", "fclose").replace("[1])", "[1] * 200_000)").replace("[100])", "[1] * 1000 + [100] + [1] * 198_999)")

with cluster(SCRIPT):
    done = stencil("run", "model.py")
said = done.stdout.strip() or done.stderr
verdict(said == "2.0" or "rate.txt" in done.stderr and done.returncode and not is_harmless, f"it gave {said}, and plain C 2.0")
