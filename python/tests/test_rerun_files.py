"""A rerun or a resume does not depend on what its earlier run later did to a file."""

import shutil
import textwrap
from pathlib import Path

import pytest
from test_driver_files import HEAD, drive  # noqa: F401

STEPS = """
import netCDF4
from pathlib import Path
%s
u, found = begin(), []
for step in job.steps(5):
    job.launch(lambda u: None, u)
    %s
    if step == 2:
        die()
print(%s)
"""
both_ways = pytest.mark.parametrize("how", ["python", "run"])


def refusal(run, how, script):
    return run(how, script, code=1 + 2 * (how == "run"))[1]


@both_ways
@pytest.mark.parametrize(
    ("use", "words", "wanted"),
    [
        ("found += [int(os.path.exists(it))]; open(it, 'w').close()", "asked whether", "0 1 1 1 1"),
        ("found += [int(Path(it).exists())]; Path(it).touch()", "asked whether", "0 1 1 1 1"),
        ("found += [len(os.listdir(out))]; open(f'{it}{step}', 'w').close()", "lists", "0 1 2 3 4"),
    ],
    ids=["question", "touch", "listing"],
)
def test_it_may_not_find_a_later_file(drive, how, use, words, wanted):  # noqa: F811
    before = "out = 'new' if is_mended else 'old'; os.makedirs(out, exist_ok=True); it = out + '/a'"
    script = STEPS % (before, use, "*found")
    drive(how, script, "die", code=9)
    for _ in range(2):
        errors = refusal(drive, how, script)
        assert words in errors and "/old/" in errors
    assert drive(how, script, "mended")[0] == wanted


@both_ways
def test_it_may_guard_its_changes_with_questions(drive, tmp_path, how):  # noqa: F811
    body = """
    os.path.exists("cache.npy") or np.save("cache.npy", 2)
    os.path.exists("now") and os.remove("now")
    Path("now").resolve().write_text(str(step))
    shutil.copy("now", "copy")
    is_new = not os.path.exists("log")
    print(*["head"] * is_new, step, file=open("log", "a"))
    found += [int(np.load("cache.npy")) * int(open("copy").read())]
    """
    script = STEPS % ("inputs = glob.glob('*.py')", body.strip(), "*found")
    drive(how, script, "die", code=9)
    assert drive(how, script)[0] == "0 2 4 6 8"
    assert (tmp_path / "log").read_text().split() == ["head", *"01201234"]


def test_what_an_unobserved_program_has_changed_is_not_read_again(drive, tmp_path):  # noqa: F811
    use = "found += os.popen('n=$(cat count); echo $((n + 1)) >count; echo $n').read().split()"
    script = STEPS % ("", f"is_mended and open('count', 'w').write(str(step)); {use}", "*found")
    (tmp_path / "count").write_text("0")
    drive("python", script, "die", code=9)
    assert "Start the script with `stencil run`" in refusal(drive, "python", script)
    assert "count`, which the job has read" in refusal(drive, "run", script)
    assert drive("run", script, "mended")[0] == "0 1 2 3 4"


def test_a_rerun_with_another_cluster_folder_finds_the_marks(drive, cluster, tmp_path):  # noqa: F811
    script = """
    if "die" not in sys.argv:
        os.environ["STENCIL_CLUSTER"] = "other"
    begin()
    job.launch(lambda: None)
    job.wait()
    found = 0 if is_mended else int(os.path.exists("mark"))
    open("mark", "w").close()
    if "die" in sys.argv:
        os._exit(9)
    print(found)
    """
    (tmp_path / "other").mkdir()
    for file in filter(Path.is_file, Path(cluster.folder).iterdir()):
        shutil.copy(file, tmp_path / "other")
    drive("python", script, "die", code=9)
    stores = [it.readlink() for it in Path(cluster.folder).glob("trails/*.stores/*")]
    assert "mark` exists" in refusal(drive, "python", script)
    assert drive("python", script, "mended")[0] == "0"
    assert not all(map(Path.exists, stores))


@both_ways
def test_nor_is_that_of_an_unobserved_program(drive, tmp_path, how):  # noqa: F811
    before = "is_mended and open('count', 'w').write('0')\n"
    before += "os.system('sleep 0.1; n=$(cat count); echo $((n + 1)) >count; echo 5 >same')\n"
    before += "total = int(open('same').read()) + int(open('count').read())"
    script = STEPS % (before, "pass", "total")
    (tmp_path / "count").write_text("0")
    drive("python", script, "die", code=9)
    assert ("which a program" if how == "python" else "has read") in refusal(drive, how, script)
    assert drive(how, script, "mended")[0] == "6"


def test_a_resume_needs_an_input_as_it_was_exported(cluster, tmp_path, monkeypatch):
    script = """
    def force(u):
        u += np.loadtxt("rate")

    with stencil.Job(workers=1) as job:
        u = job.grid((4,), (1,)).field("u")
        for step in job.steps(5, stencil.State()):
            job.wait()
            if step == 2:
                die()
            job.launch(force, write(u))
        np.savetxt("answer", u.fetch()[:1], "%d")
    """
    monkeypatch.chdir(tmp_path)
    Path("model.py").write_text(HEAD + textwrap.dedent(script))
    Path("rate").write_text("1")
    line, resume = ("run", "model.py", "--name", tmp_path.name), ("--resume-from", "export")
    cluster.run(*line, "--", "die", code=9)
    cluster.run("export", tmp_path.name, "export")
    cluster.run(*line)
    Path("answer").unlink()
    Path("rate").write_text("100")
    assert "rate`, which tasks had read before" in cluster.run(*line, *resume, code=1)[1]
    Path("rate").write_text("1")
    cluster.run(*line, *resume)
    assert Path("answer").read_text() == "5\n"
