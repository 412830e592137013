"""Random scripts are cut and continued, and end with the values and files of an unbroken run."""

import os
import random
import signal
from pathlib import Path

import pytest
from support import PATIENCE_S, Cluster, run, start, wait_for

HEAD = """
import csv, logging, os, shutil, sys, time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
import numpy as np
import stencil

stencil.state._Pacer.is_due = lambda _, step: step % {period} == 0

def warm(u, step):
    u += float(Path(f"rate{{(step + 2) // 3}}").read_text()) + os.path.exists("ash")
    return u

job = stencil.Job(workers=1)
u, state = job.grid((4,), (2,)).field("u"), stencil.State(total=0.0)
Path("rate0").write_text("1")
{set_up}
for step in job.steps(8, state):
    if [str(step)] == sys.argv[1:]:
        job.wait()
        Path(".stencil-cut").touch()
        while os.path.exists(".stencil-cut"):
            time.sleep(0.02)
    if step % 3 == 1:
        job.wait()
        Path(f"rate{{(step + 2) // 3}}").write_text(str(step + 1))
    state.total += float(job.launch(warm, stencil.write(u), step, reduce="sum"))
    {body}
print(state.total, u.fetch())
job.finish()
"""
PARTS = [
    ("log = open('a.log', 'a')", "print(step, state.total, file=log)"),
    ("rows = csv.writer(table := open('b.log', 'a'))", "rows.writerow([step, state.total])"),
    ("logging.basicConfig(filename='c.log')", "logging.error('%s %s', step, state.total)"),
    ("", "with open('d.log', 'a') as file: print(step, file=file)"),
    ("os.makedirs('out', exist_ok=True)", "np.save(f'out/{step}', u.fetch())"),
    ("", "np.save('latest', u.fetch())"),
    ("pool = stencil.scratch(ThreadPoolExecutor())", "pool.submit(np.save, f's{step}', u.fetch())"),
]


def results(*folders: Path) -> dict[Path, object]:
    """The files of a run that went through these folders. A log may repeat lines."""
    found: dict[Path, object] = {}
    for folder in folders:
        for path in filter(Path.is_file, folder.rglob("[!.]*")):
            data = path.read_bytes()
            lines = [*dict.fromkeys(data.splitlines())]
            found[path.relative_to(folder)] = lines if path.suffix == ".log" else data
    return found


def generate(chance: random.Random) -> str:
    set_up, body = zip(*chance.sample(PARTS, 4), strict=True)
    parts = {"set_up": "\n".join(set_up), "body": "\n    ".join(body)}
    return "import stencil.state" + HEAD.format(period=chance.randint(1, 3), **parts)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("cut", ["kill", "second driver", "export", "export and move"])
def test_a_cut_leaves_no_trace(cluster: Cluster, tmp_path: Path, cut: str, seed: int) -> None:
    chance = random.Random(f"{cut} {seed}")
    (script := tmp_path / "model.py").write_text(generate(chance))
    whole, first, other = folders = [tmp_path / it for it in ("whole", "first", "other")]
    for folder in folders:
        folder.mkdir()
    expected, name = run("run", script, "--reference", cwd=whole)[0], tmp_path.name

    words = ["run", "--cluster", cluster.folder, script, "--name", name]
    old = start(*words, "--", chance.randint(4, 7), cwd=first)
    try:
        wait_for((first / ".stencil-cut").exists)
        os.kill(old.pid, signal.SIGSTOP if cut == "second driver" else signal.SIGKILL)
        if "export" in cut:
            cluster.run("export", name, tmp_path / "saved")
            cluster.run("cancel", name)
            words += "--resume-from", tmp_path / "saved"
        assert run(*words, cwd=other if "move" in cut else first)[0] == expected
        (first / ".stencil-cut").unlink()
        old.send_signal(signal.SIGCONT)
        old.communicate(timeout=PATIENCE_S)
    finally:
        old.kill()
    assert results(first, other) == results(whole)


@pytest.mark.parametrize("seed", range(3))
def test_nor_does_a_drain_of_the_drivers_machine(
    own_cluster: Cluster, tmp_path: Path, seed: int
) -> None:
    chance = random.Random(f"drain {seed}")
    text = generate(chance).replace(
        "sys.argv[1:]:", "sys.argv[2:] and not Path('.stencil-cut').exists():"
    )
    (script := tmp_path / "model.py").write_text(f"import os, sys; os.chdir(sys.argv[1])\n{text}")
    whole, cut = folders = [tmp_path / it for it in ("whole", "cut")]
    for folder in folders:
        folder.mkdir()
    run("run", script, "--reference", "--", whole)
    own_cluster.run("submit", script, "--name", "job", "--", cut, chance.randint(4, 7), cwd=cut)
    wait_for((cut / ".stencil-cut").exists)
    (first,) = own_cluster.folder.glob("m*/drivers/*/work")
    own_cluster.run("drain", machine := first.parents[2].name)
    os.kill(*own_cluster.pids("node", machine=machine), signal.SIGTERM)
    own_cluster.run("wait", "job")
    assert results(cut) == results(whole)
