"""Runs a command, and changes how its threads are scheduled, as the variable G says."""
import glob, os, subprocess, sys, time
g, child = os.environ["G"], subprocess.Popen(sys.argv[1:])
if not any(w in g for w in ("batch", "idle", "pin", "aside")):
    sys.exit(child.wait())
time.sleep(2)
def threads(pid):
    for c in subprocess.run(["ps", "-o", "pid=", "--ppid", str(pid)], capture_output=True, text=True).stdout.split():
        yield from threads(c)
    for t in glob.glob(f"/proc/{pid}/task/*"):
        try:
            yield int(os.path.basename(t)), open(t + "/comm").read().strip()
        except OSError:
            pass
every, cpus = list(threads(child.pid)), sorted(os.sched_getaffinity(0))
cores = [t for t, n in every if n.startswith("core-")]
if not cores:
    print("@NO CORES FOUND", file=sys.stderr)
for t, n in every:
    try:
        bulk = n in ("store", "checkpoints")
        if bulk and "batch" in g: os.sched_setscheduler(t, os.SCHED_BATCH, os.sched_param(0))
        if bulk and "idle" in g: os.sched_setscheduler(t, os.SCHED_IDLE, os.sched_param(0))
        if "pin" in g: os.sched_setaffinity(t, [cpus[cores.index(t)]] if t in cores else cpus[len(cores):])
        if bulk and "aside" in g: os.sched_setaffinity(t, cpus[len(cores):])
    except OSError:
        pass
sys.exit(child.wait())
