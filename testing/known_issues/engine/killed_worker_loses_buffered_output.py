"""A C kernel keeps a file open that it has emptied. Its worker is killed after a checkpoint, and the next empties it again."""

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
import json, os, subprocess, sys, time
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
int report(stencil_task *task) {
  static FILE *series;
  if (!series) series = fopen("series.txt", "w");
  fprintf(series, "%ld ", (long)task->iteration);
  return STENCIL_OK;
}""")
report = stencil.build("k.c").report

with stencil.Job() as job:
    u = job.grid((4,), (1,)).field("u")
    for step in job.steps(6):
        job.launch(report, u)
        if step == 2:
            job.wait()
            kill_workers(job)
'''

with cluster(SCRIPT):
    done = stencil("run", "model.py", check=True)
    time.sleep(2)
    try:
        with open("series.txt") as file:
            found = sorted({*file.read().split()})
    except Exception as error:
        found = repr(error)
verdict(found == [*"012345"], f"the job succeeded, and its file of steps 0 to 5 gave {found}")
