"""A rerun or a resume does not depend on what its earlier run later did to a file."""

import shutil
import textwrap
from pathlib import Path

import netCDF4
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
SERIES = """
if not os.path.exists("series.nc"):
    with netCDF4.Dataset("series.nc", "w", format="%s") as file:
        file.createVariable("x", "i4", [file.createDimension("time").name])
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
        ("open(it, 'a').write('x'); found += [len(open(it).read())]", "twice", "1 2 3 4 5"),
    ],
    ids=["question", "touch", "listing", "log"],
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
    before = "is_mended and open('count', 'w').write('0')"
    use = "found += os.popen('n=$(cat count); echo $((n + 1)) >count; echo $n').read().split()"
    script = STEPS % (before, use, "*found")
    (tmp_path / "count").write_text("0")
    drive("python", script, "die", code=9)
    assert "Start the script with `stencil run`" in refusal(drive, "python", script)
    assert "count`, which its earlier run" in refusal(drive, "run", script)
    assert drive("run", script, "mended")[0] == "0 1 2 3 4"


def test_a_rerun_with_another_cluster_folder_finds_the_marks(drive, cluster, tmp_path):  # noqa: F811
    script = """
    if "die" not in sys.argv:
        os.environ["STENCIL_CLUSTER"] = "other"
    begin()
    job.launch(lambda: None)
    job.wait()
    found = 0 if is_mended else int(open("count").read())
    open("count", "w").write(str(found + 1))
    if "die" in sys.argv:
        os._exit(9)
    print(found)
    """
    (tmp_path / "count").write_text("0")
    (tmp_path / "other").mkdir()
    for file in filter(Path.is_file, Path(cluster.folder).iterdir()):
        shutil.copy(file, tmp_path / "other")
    drive("python", script, "die", code=9)
    stores = [it.readlink() for it in Path(cluster.folder).glob("trails/*.stores/*")]
    assert "count`, which its earlier run" in refusal(drive, "python", script)
    assert drive("python", script, "mended")[0] == "0"
    assert not all(map(Path.exists, stores))


@both_ways
@pytest.mark.parametrize("kind", ["NETCDF4", "NETCDF3_CLASSIC"])
def test_a_record_is_not_added_twice(drive, how, kind):  # noqa: F811
    use = 'with netCDF4.Dataset("series.nc", "a") as it: '
    use += 'it["x"][step if is_mended else len(it["x"])] = step'
    script = STEPS % (SERIES % kind, use, '*netCDF4.Dataset("series.nc")["x"][:]')
    drive(how, script, "die", code=9)
    assert "by their step's index" in refusal(drive, how, script)
    assert drive(how, script, "mended")[0] == "0 1 2 3 4"


@both_ways
def test_nor_is_an_update_before_the_job_repeated(drive, tmp_path, how):  # noqa: F811
    before = "is_mended and shutil.copy('original.nc', 'sum.nc')\n"
    before += "with netCDF4.Dataset('sum.nc', 'r+') as it: it.total = total = it.total + 1"
    for name in "original.nc", "sum.nc":
        with netCDF4.Dataset(tmp_path / name, "w") as file:
            file.total = 0
    script = STEPS % (before, "pass", "total")
    drive(how, script, "die", code=9)
    assert "copying an original" in refusal(drive, how, script)
    assert drive(how, script, "mended")[0] == "1"


@both_ways
def test_nor_is_that_of_an_unobserved_program(drive, tmp_path, how):  # noqa: F811
    before = "is_mended and open('count', 'w').write('0')\n"
    before += "os.system('sleep 0.1; n=$(cat count); echo $((n + 1)) >count; echo 5 >same')\n"
    before += "total = int(open('same').read()) + int(open('count').read())"
    script = STEPS % (before, "pass", "total")
    (tmp_path / "count").write_text("0")
    drive("python", script, "die", code=9)
    assert "count`, which a program" in refusal(drive, how, script)
    assert drive(how, script, "mended")[0] == "6"


@pytest.mark.parametrize(("mode", "text"), [("w", "100"), ("r+", "100"), ("a", "00")])
def test_a_resume_takes_a_users_edit_but_not_the_scripts_own(
    cluster, tmp_path, monkeypatch, mode, text
):
    script = f"""
    with stencil.Job(workers=1) as job:
        u = job.grid((4,), (1,)).field("u")
        for step in job.steps(5, stencil.State()):
            if step == 2:
                die()
            if step == 4:
                with open("rate", "{mode}") as file:
                    file.write("{text}")
            job.launch(lambda u, rate: u.fill(u[0] + rate), write(u), float(np.loadtxt("rate")))
        np.savetxt("answer", u.fetch()[:1], "%d")
    """
    monkeypatch.chdir(tmp_path)
    Path("model.py").write_text(HEAD + textwrap.dedent(script))
    Path("rate").write_text("1")
    line, resume = ("run", "model.py", "--name", tmp_path.name), ("--resume-from", "export")
    cluster.run(*line, "--", "die", code=9)
    cluster.run("export", tmp_path.name, "export")
    cluster.run(*line)
    for rate, answer in ("1", "104\n"), ("2", "206\n" if mode == "a" else "106\n"):
        assert "rate`, which the exported script" in cluster.run(*line, *resume, code=3)[1]
        Path("rate").write_text(rate)
        cluster.run(*line, *resume)
        assert Path("answer").read_text() == answer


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
            if step == 4:
                np.savetxt("rate", [100])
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
    assert "rate`, which tasks had read before" in cluster.run(*line, *resume, code=1)[1]
    Path("rate").write_text("1")
    cluster.run(*line, *resume)
    assert Path("answer").read_text() == "104\n"


@pytest.mark.parametrize("move", ['os.replace("next", "rate")', 'os.system("mv next rate")'])
def test_a_resume_may_replace_an_input_where_its_export_was_cut(
    cluster, tmp_path, monkeypatch, move
):
    script = f"""
    def put(rate):
        np.savetxt("next", [rate])
        {move}

    with stencil.Job(workers=1) as job:
        u = job.grid((4,), (1,)).field("u")
        put(1)
        for step in job.steps(8):
            if step == 4:
                job.wait()
                die()
                put(10)
            job.launch(lambda u: u.fill(u[0] + np.loadtxt("rate")), write(u))
        np.savetxt("answer", u.fetch()[:1], "%d")
    """
    monkeypatch.chdir(tmp_path)
    Path("model.py").write_text(HEAD + textwrap.dedent(script))
    line = "run", "model.py", "--name", tmp_path.name
    cluster.run(*line, "--", "die", code=9)
    cluster.run("export", tmp_path.name, "export")
    cluster.run("cancel", tmp_path.name)
    cluster.run(*line, "--resume-from", "export")
    assert Path("answer").read_text() == "44\n"


@pytest.mark.parametrize("state", ["None", "stencil.State()"])
@pytest.mark.parametrize("mode", ["a", "r+"])
@pytest.mark.parametrize("stop", ["die(); add()", "add(); die()"])
def test_but_it_may_not_add_to_one_there_twice(cluster, tmp_path, monkeypatch, state, mode, stop):
    script = f"""
    def add():
        with open("rate", "{mode}") as file:
            file.seek(0, os.SEEK_END)
            print(9, file=file)

    with stencil.Job(workers=1) as job:
        u = job.grid((4,), (1,)).field("u")
        for step in job.steps(8, {state}):
            if step == 4:
                job.wait()
                {stop}
            job.launch(lambda u: u.fill(u[0] + np.loadtxt("rate").sum()), write(u))
        np.savetxt("answer", u.fetch()[:1], "%d")
    """
    monkeypatch.chdir(tmp_path)
    Path("model.py").write_text(HEAD + textwrap.dedent(script))
    Path("rate").write_text("1\n")
    line = "run", "model.py", "--name", tmp_path.name
    cluster.run(*line, "--", "die", code=9)
    cluster.run("export", tmp_path.name, "export")
    cluster.run("cancel", tmp_path.name)
    Path("rate").write_text("1\n9\n")
    assert "before the export" in cluster.run(*line, "--resume-from", "export", code=1)[1]
    Path("rate").write_text("1\n")
    cluster.run(*line, "--resume-from", "export")
    assert Path("answer").read_text() == "44\n"


@pytest.mark.parametrize(("state", "wanted"), [("None", 1), ("stencil.State()", 5)])
def test_a_script_that_adds_in_every_step_is_resumed(cluster, tmp_path, monkeypatch, state, wanted):
    script = f"""
    with stencil.Job(workers=1) as job:
        u = job.grid((4,), (1,)).field("u")
        for step in job.steps(8, {state}):
            if step == 4:
                die()
            job.launch(lambda u: u.fill(u[0] + np.loadtxt("rate").sum()), write(u))
            with open("rate", "a") as file:
                print(1, file=file)
        np.savetxt("answer", u.fetch()[:1], "%d")
    """
    monkeypatch.chdir(tmp_path)
    Path("model.py").write_text(HEAD + textwrap.dedent(script))
    Path("rate").write_text("1\n")
    line = "run", "model.py", "--name", tmp_path.name
    cluster.run(*line, "--", "die", code=9)
    cluster.run("export", tmp_path.name, "export")
    cluster.run("cancel", tmp_path.name)
    for count in wanted - 1, wanted + 1, wanted:
        Path("rate").write_text("1\n" * count)
        errors = cluster.run(*line, "--resume-from", "export", code=int(count != wanted))[1]
        assert ("before the export" in errors) == (count != wanted)
    assert Path("answer").read_text() == "36\n"
