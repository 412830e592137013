"""An export that commit c052d20 wrote is resumed. The option names its folder in `earlier`.

`faces` lacks the face before a tile that was removed, and `roll` is resumed with rolled longitudes.
`cache` loads a file between two launches. With `again`, its resumed job is exported in that step.
`outputs`, from the project's own tests, has two means that only their order tells apart.
Each script made its export when it was given an argument. Never write these again.
"""

import shutil
import sys
from pathlib import Path

from _kit import cluster, command, main

OPTION, HERE = sys.argv[1], Path(__file__).resolve().parent
OUTPUTS = HERE.parents[2] / "python/tests/exports/format-1-output-levels"


def export_again(folder):
    """Adds a launch, and fills the cache early for the first resume only."""
    end = "        if step == 2 and"
    more = "        if step == 2:\n            job.launch(add, stencil.write(u), 1.0)\n            job.wait()\n"
    text = Path("model.py").read_text().replace(end, more + end)
    filled = text.replace("with stencil.Job", "rate()\nwith stencil.Job")
    Path("model.py").write_text(filled.replace("os._exit", "time.sleep(3), os._exit"))
    command("run", "model.py", "--cluster", folder, "--name", "first", "--resume-from", "exports", "--", "die")
    if (done := command("export", "--cluster", folder, "first", "again")).returncode:
        raise RuntimeError(done.stderr)
    command("cancel", "--cluster", folder, "first")
    shutil.rmtree("exports")
    shutil.move("again", "exports")
    Path("model.py").write_text(text)


def find_faults():
    shutil.copytree(OUTPUTS if OPTION == "outputs" else HERE / "earlier" / OPTION, ".", dirs_exist_ok=True)
    words = ["--", "01"] if OPTION == "outputs" else []
    with cluster() as folder:
        if sys.argv[2:] == ["again"]:
            export_again(folder)
        done = command("run", "model.py", "--cluster", folder, "--resume-from", "exports", *words)
    said = " ".join(done.stderr.split())
    print(said)
    if done.returncode:
        if not (OPTION == "roll" and "lon" in said):
            yield f"the resume was refused: {said}"
        return
    if OPTION != "outputs" and done.stdout != (wanted := command("run", "model.py", "--reference").stdout):
        assert wanted
        yield f"the resume gave {done.stdout.strip()}, not {wanted.strip()}"


main(find_faults, "the resume was right")
