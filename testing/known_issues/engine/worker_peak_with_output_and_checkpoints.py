"""A worker that writes output while it saves checkpoints peaks above its documented memory.

That takes a record and a checkpoint at one moment, so it goes on until they have met."""

import json, subprocess, sys, tempfile
from pathlib import Path

import stencil
from stencil import halo, write

TILES = 8
STATE = 8 * 2048**2 / 2**20
ALLOWED = 2.2 * STATE + 100 + 3 * STATE

with tempfile.TemporaryDirectory() as folder:
    def command(verb, *words):
        line = [sys.executable, "-m", "stencil", verb, "--cluster", f"{folder}/c", *words]
        return subprocess.run(line, capture_output=True, text=True, check=True, timeout=120).stdout

    def workers_peak():
        processes = json.loads(command("status", "--json"))["processes"]
        pids = [it["pid"] for it in processes if it["role"] == "worker"]
        texts = [Path(f"/proc/{pid}/status").read_text() for pid in pids]
        return max(int(it.split("VmHWM:")[1].split()[0]) for it in texts) / 1024

    command("up", "--machines", "3", "--cores", "2")
    try:
        with stencil.Job(cluster=f"{folder}/c", checkpoint_every=0.5, workers=1) as job:
            u = job.grid((2048, 2048), (TILES, TILES), periodic=True).field("u")
            output = job.output(f"{folder}/run.zarr", u)
            for step in job.steps(400):
                job.launch(lambda u: u.__iadd__(1).size and None, write(halo(u)))
                output.write(time=step)
                if step % 40 == 39:
                    job.wait()
                    if (peak := workers_peak()) > ALLOWED:
                        break
    finally:
        command("down")
print(f"{'BROKEN' if peak > ALLOWED else 'HELD'}: the worker peaked at {peak:.0f} MiB; the documents allow {ALLOWED:.0f}")
sys.exit(peak > ALLOWED)
