"""Which export is resumed or read, and that a damaged one never passes."""

import json
import os
import re
import shutil
import socket
import subprocess
import tempfile
import threading
from contextlib import contextmanager, suppress
from pathlib import Path

import numpy as np
import pytest
import xarray
from restartable_job import in_numpy
from support import HERE, run, wait_for
from test_earlier_exports import SAME
from test_reruns import crc32c

import stencil

# It runs a job for each rate. Each fails as it reaches the step `stop`, once that is exported.
MODEL = """
import subprocess, sys
import stencil

def add(u, rate):
    u += rate

steps, stop, *rates = map(int, sys.argv[1:])
for rate in rates:
    with stencil.Job() as job:
        u = job.grid((4,), (2,)).field("u", dtype="int64")
        for step in job.steps(steps):
            if step == stop and rate == rates[-1]:
                job.wait()
                export = [sys.executable, "-m", "stencil", "export", job.name, "exports"]
                subprocess.run(export, check=True, stdout=subprocess.DEVNULL)
                raise RuntimeError("it stops here")
            job.launch(add, stencil.write(u), rate)
        print(u.fetch()[0])
"""


@pytest.fixture
def name(cluster, tmp_path, monkeypatch):
    """A name for the test's job, whose model is in the working directory."""
    monkeypatch.chdir(tmp_path)
    Path("model.py").write_text(MODEL)
    yield tmp_path.name
    if cluster.job(tmp_path.name).get("state") in ("queued", "running"):
        cluster.run("cancel", tmp_path.name)


def exports(folder="exports"):
    return {each.parent.absolute() for each in Path(folder).glob("export-*/stencil.json")}


def fail_at(cluster, name, stop, *rates, options=()):
    """Runs the model until it fails, and returns its export's own folder."""
    before = exports()
    cluster.run("run", "model.py", "--name", name, *options, "--", 99, stop, *rates, code=1)
    (new,) = exports() - before
    return new


def export(cluster, name, *options):
    return Path(json.loads(cluster.run("export", name, "exports", "--json", *options)[0])["folder"])


RESUME = "--resume-from", "exports"


def test_a_live_job_is_not_taken_for_one_from_another_export(cluster, name):
    first, second = fail_at(cluster, name, 3, 1), fail_at(cluster, name, 5, 100)
    cluster.run("resume", first)
    assert str(first) in cluster.run("resume", second, code=3)[1]
    cluster.run("run", "model.py", "--resume-from", second, "--", 6, -1, 100, code=3)
    assert cluster.run("run", "model.py", "--resume-from", first, "--", 6, -1, 1)[0] == "6\n"


def test_the_same_line_carries_on_after_a_retry_and_says_where_the_job_is(cluster, name):
    first = fail_at(cluster, name, 3, 1)
    own = fail_at(cluster, name, 6, 1, options=RESUME)
    cluster.run("retry", name)
    # To name an export's own folder is to ask for that very state.
    cluster.run("resume", own, code=3)
    out, errors = cluster.run("run", "model.py", *RESUME, "--", 9, -1, 1)
    assert out == "9\n" and f"from {first} before, and carries on from iteration 6" in errors


def test_a_driver_that_is_run_again_does_not_resume_a_job_that_has_ended(cluster, name):
    fail_at(cluster, name, 3, 1)
    line = "run", "model.py", *RESUME, "--", 6, -1, 1
    cluster.run(*line)
    assert "has ended" in cluster.run(*line, code=3, env=os.environ | {"STENCIL_RERUN": "1"})[1]


def test_a_resumed_job_that_ends_before_its_script_opens_it_is_not_begun_anew(cluster, name):
    fail_at(cluster, name, 3, 1)
    cancel = f"subprocess.run([sys.executable, '-m', 'stencil', 'cancel', {name!r}], check=True)"
    Path("model.py").write_text(f"import subprocess, sys; {cancel}\n{MODEL}")
    assert "has ended" in cluster.run("run", "model.py", *RESUME, "--", 6, -1, 100, code=3)[1]


def test_the_later_jobs_of_a_resumed_script_may_have_run_before(cluster, name):
    fail_at(cluster, name, 3, 1)
    for _ in range(2):
        assert cluster.run("run", "model.py", *RESUME, "--", 5, -1, 10, 2)[0] == "23\n10\n"


def test_a_resumed_job_loads_the_export_that_has_replaced_its_own(cluster, name):
    fail_at(cluster, name, 3, 1)
    origin, branch = export(cluster, name), f"{name}-branch"
    cluster.run("resume", "exports", "--name", branch)
    export(cluster, name)
    assert not origin.exists()
    assert cluster.run("run", "model.py", "--name", branch, *RESUME, "--", 5, -1, 10)[0] == "23\n"


def test_an_export_that_has_lost_its_description_is_not_passed_over(cluster, name):
    older, newer = fail_at(cluster, name, 3, 1), fail_at(cluster, name, 5, 1, options=RESUME)
    (newer / "stencil.json").rename("aside")
    assert f"{newer}/stencil.json is damaged" in cluster.run("resume", "exports", code=2)[1]
    Path("aside").rename(newer / "stencil.json")
    (older / "stencil.json").unlink()
    assert stencil.open_checkpoint("exports").attrs["iteration"] == 5


def test_successive_runs_carry_on_and_a_trial_never_outranks_them(cluster, name):
    fail_at(cluster, name, 3, 1)
    between = fail_at(cluster, name, 5, 1, options=RESUME)
    fail_at(cluster, name, 7, 1, options=RESUME)
    newest = export(cluster, name)
    shutil.rmtree(between)
    assert stencil.open_checkpoint("exports").attrs["iteration"] == 7
    trial = fail_at(cluster, name, 2, 100)
    errors = cluster.run("resume", "exports", code=2)[1]
    assert trial.name in errors and newest.name in errors
    with pytest.raises(stencil.BadInput, match=trial.name):
        stencil.open_checkpoint("exports")
    shutil.rmtree(trial)
    assert json.loads(cluster.run("resume", "exports", "--json")[0])["folder"] == str(newest)


def test_successive_runs_carry_on_in_an_exports_own_folder(cluster, name):
    own = fail_at(cluster, name, 3, 1)
    Path("model.py").write_text(MODEL.replace('"exports"', repr(str(own))))
    line = "run", "model.py", "--resume-from", own, "--", 9
    cluster.run(*line, 5, 10, code=1)
    cluster.run("retry", name)
    cluster.run(*line, 7, 10, code=1)
    assert cluster.run(*line, -1, 100)[0] == "243\n"


def test_exports_without_descent_carry_on_through_successive_runs(cluster, name, tmp_path):
    for old in ("export-1000-0-1005", "export-2000-0-2005"):
        shutil.copytree(HERE / "exports" / "format-1-declared", f"exports/{old}")
    steps = stencil.open_checkpoint("exports").attrs["iteration"] + 20
    resumed = json.loads(cluster.run("resume", "exports", "--name", name, "--json")[0])
    assert resumed["folder"].endswith("export-2000-0-2005")
    words = (
        "run",
        HERE / "restartable_job.py",
        "--name",
        name,
        *RESUME,
        *SAME,
        "--",
        tmp_path,
        steps,
    )
    assert cluster.run(*words, "declared")[0].strip() == in_numpy(steps)


def test_an_earlier_versions_export_does_not_say_that_the_same_script_differs(
    cluster, name, tmp_path
):
    shutil.copytree(HERE / "exports/format-1-declared", "old")
    steps = stencil.open_checkpoint("old").attrs["iteration"] + 2
    words = "run", HERE / "restartable_job.py", "--name", name, "--resume-from", "old", *SAME
    errors = cluster.run(*words, "--", tmp_path, steps, "declared")[1]
    assert "has other code" not in errors and errors.count("it is not known whether") == 1


def test_nor_does_one_whose_folder_has_kept_its_name(cluster, name, tmp_path):
    shutil.copytree(HERE / "exports/format-1-declared", "old/export-2000-0-2005")
    steps = stencil.open_checkpoint("old").attrs["iteration"] + 2
    words = "run", HERE / "restartable_job.py", "--name", name, "--resume-from", "old", *SAME
    errors = cluster.run(*words, "--", tmp_path, steps, "declared")[1]
    assert "has other code" not in errors and errors.count("it is not known whether") == 1


def test_nor_does_one_whose_kernel_captures_a_dataset_and_a_view_of_scratch(cluster, name):
    shutil.copytree(HERE / "exports/format-1-captured", ".", dirs_exist_ok=True)
    out, errors = cluster.run("run", "model.py", "--name", name, *RESUME, *SAME)
    assert out.strip() == str([5.0] * 4)
    assert "differs" not in errors and "That, or an edit" in errors


@pytest.mark.parametrize("is_earlier", [False, True])
def test_a_kernel_is_said_to_differ_only_if_it_was_pickled_in_the_same_way(
    cluster, name, is_earlier
):
    file = fail_at(cluster, name, 3, 1) / "stencil.json"
    whole = json.loads(file.read_text())
    (own,) = whole["description"]["kernels"]["add"]
    whole["description"]["kernels"]["add"] = [("" if is_earlier else own[:-16]) + "0" * 16]
    whole["crc32c"] = crc32c(json.dumps(whole["description"]).encode())
    file.write_text(json.dumps(whole))
    out, errors = cluster.run("run", "model.py", *RESUME, "--", 5, -1, 1)
    assert out == "5\n" and ("has other code" in errors) != is_earlier
    assert ("it is not known whether" in errors) == is_earlier


def test_a_job_is_opened_from_the_export_that_was_just_written(cluster, name):
    fail_at(cluster, name, 3, 1)
    shutil.copytree(HERE / "exports/format-1-declared", f"{name}.restart/export-{10**15}-0-0")
    assert (stencil.open_checkpoint(name, cluster.folder).u == 3).all()


def test_a_missing_chunk_is_never_read_as_fill(cluster, name):
    folder = fail_at(cluster, name, 3, 1)
    early = stencil.open_checkpoint(folder)
    (folder / "u" / "c.1").unlink()
    with pytest.raises(stencil.BadInput, match=r"c\.1 is missing"):
        early.u.load()
    with pytest.raises(stencil.BadInput, match="is damaged"):
        stencil.open_checkpoint(folder)

    replaced = stencil.open_checkpoint(export(cluster, name))
    export(cluster, name)
    with pytest.raises(stencil.BadInput, match="newer export"):
        replaced.u.load()


def test_land_and_fields_that_were_never_written_still_read_as_fill(cluster, name):
    with stencil.Job(name, cluster=cluster.folder) as job:
        grid = job.grid((4,), (2,), mask=[True, False])
        grid.field("u", 1.0), grid.field("unwritten")
        job.end_iteration()
        job.wait()
        fields = stencil.open_checkpoint(name, cluster.folder)
    np.testing.assert_array_equal(fields.u, [1, 1, np.nan, np.nan])
    assert not fields.unwritten.any()


def test_exporting_again_replaces_a_damaged_export(cluster, name):
    fail_at(cluster, name, 3, 1)
    damaged = export(cluster, name)
    (damaged / "u" / "c.0").write_bytes(bytes(20))
    fresh = export(cluster, name)
    assert (stencil.open_checkpoint(fresh).u == 3).all() and len(exports()) == 2


def test_a_failed_export_leaves_nothing_behind(cluster, name):
    fail_at(cluster, name, 3, 1)
    whole = export(cluster, name)
    # The next export's folder cannot take the field.
    stem, _, serial = str(whole).rpartition("-")
    blocked = Path(f"{stem}-{int(serial) + 1}")
    (blocked / "u" / "c.0").mkdir(parents=True)
    cluster.run("export", name, "exports", code=1)
    wait_for(lambda: not blocked.exists())
    assert (stencil.open_checkpoint("exports").u == 3).all() and whole in exports()


def test_requests_that_are_repeated_under_their_keys_are_applied_once(cluster, name):
    fail_at(cluster, name, 3, 1)
    once = export(cluster, name, "--key", f"{name} export")
    assert export(cluster, name, "--key", f"{name} export") == once
    for _ in range(2):
        cluster.run("resume", "exports", "--key", f"{name} resume")
        if cluster.job(name)["state"] == "queued":
            cluster.run("cancel", name)
            cancelled = cluster.job(name)
    assert cluster.job(name)["id"] == cancelled["id"]


def test_a_resumed_submission_is_applied_once_although_a_newer_export_has_come(cluster, name):
    fail_at(cluster, name, 3, 1)
    line = "submit", "model.py", "--name", name, *RESUME, "--key", name
    cluster.run(*line, "--wait", "--", 6, -1, 1)
    fail_at(cluster, name, 5, 1, options=RESUME)
    last = cluster.job(name)["id"]
    cluster.run(*line, "--", 6, -1, 1)
    assert cluster.job(name)["id"] == last


@contextmanager
def lost_after_one_connection(cluster, other):
    """A folder whose first connection reaches the cluster's leader, and the rest another's."""

    def address(of):
        leader = wait_for(lambda: of.status()["leader"])
        host, _, port = leader.rpartition(":")
        return host, int(port)

    def pump(source, sink):
        with suppress(OSError):
            while data := source.recv(65536):
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)

    def serve(first, rest):
        with suppress(OSError):
            while True:
                ends = listener.accept()[0], socket.create_connection(first)
                opened.extend(ends)
                for pair in (ends, ends[::-1]):
                    threading.Thread(target=pump, args=pair, daemon=True).start()
                first = rest

    listener, folder = socket.create_server(("127.0.0.1", 0)), Path(tempfile.mkdtemp(dir="."))
    opened = [listener]
    shutil.copy(cluster.folder / "client.access", folder)
    (folder / "controllers").write_text(f"127.0.0.1:{listener.getsockname()[1]}")
    threading.Thread(target=serve, args=(address(cluster), address(other)), daemon=True).start()
    try:
        yield folder
    finally:
        listener.shutdown(socket.SHUT_RDWR)
        for each in opened:
            each.close()


def test_a_request_that_was_applied_is_never_said_to_be_refused(cluster, own_cluster, name):
    first = fail_at(cluster, name, 3, 1)
    for verb, *words in (
        ("export", name, "again"),
        ("resume", first),
        ("submit", "model.py", "--name", name, "--wait", "--", 5, -1, 1),
    ):
        with lost_after_one_connection(cluster, own_cluster) as folder:
            run(verb, "--cluster", folder, "--key", name + verb, *words, code=4)
        cluster.run(verb, "--key", name + verb, *words)
    assert len(exports("again")) == 1 and cluster.job(name)["state"] == "finished"


@pytest.mark.parametrize(("number", "rates"), [(2, [1, 100]), (1, [100])])
def test_the_export_of_a_later_job_goes_only_to_the_job_that_is_named(cluster, name, number, rates):
    # The exported state differs from what the later script would reach by itself.
    fail_at(cluster, name, 3, 1, 1000)
    line, words = ("run", "model.py", *RESUME), ("--", 5, -1, *rates)
    assert "--job-number 2" in cluster.run(*line, *words, code=3)[1]
    out = cluster.run(*line, "--job-number", number, *words)[0]
    assert out.split() == ["5", "3200"][-len(rates) :]


def test_a_later_job_with_the_exports_name_shows_that_the_first_was_given_it(cluster, name):
    fail_at(cluster, name, 3, 1000)
    Path("model.py").write_text(MODEL.replace("Job()", f"Job({name!r} if rate > 1 else 'new')"))
    line, words = ("run", "model.py", *RESUME), ("--", 5, -1, 1, 100)
    assert "--job-number 2" in cluster.run(*line, *words, code=3)[1]
    assert cluster.run(*line, "--job-number", 2, *words)[0] == "5\n3200\n"


def test_the_export_of_a_pools_job_goes_only_to_the_job_that_is_named(cluster, name):
    pool = f"""
import multiprocessing

def member():
    exec({MODEL!r}, {{"__name__": "__main__"}})

with multiprocessing.get_context("fork").Pool(1) as pool:
    pool.apply(member)
"""
    Path("model.py").write_text(pool)
    fail_at(cluster, name, 3, 1)
    line, words = ("run", "model.py", *RESUME), ("--", 5, -1, 10)
    assert "--job-number 1" in cluster.run(*line, *words, code=3)[1]
    Path("model.py").write_text(MODEL)
    assert cluster.run(*line, "--job-number", 1, *words)[0] == "23\n"


def test_a_submitted_script_is_told_which_of_its_jobs_is_resumed(cluster, name):
    fail_at(cluster, name, 3, 1, 1000)
    line = "submit", "model.py", "--name", name, *RESUME, "--job-number", 2, "--wait"
    cluster.run(*line, "--", 5, -1, 1, 100)
    wait_for(lambda: "3200" in cluster.run("logs", name)[0])


def call_in_slurm_trap(name, codes, exit_code):
    """Calls a function of the Slurm script as that exits. Its commands exit with these digits."""
    script = (HERE.parents[1] / "deploy/slurm/stencil.sbatch").read_text()
    function = re.search(rf"^{name}\(\) \{{.*?^\}}", script, re.MULTILINE | re.DOTALL)[0]
    stand_in = f'codes={codes}; stand_in() {{ echo "$@"; return ${{codes:tries++:1}}; }}'
    trap = f"trap 'STENCIL=stand_in {name}; exit $?' EXIT; exit {exit_code}"
    line = "\n".join([stand_in, function, trap])
    return subprocess.run(["bash", "-c", line], capture_output=True, text=True, check=False)


@pytest.mark.parametrize(("codes", "is_exported"), [("440", True), ("41", False)])
def test_the_slurm_script_repeats_an_export_whose_outcome_is_unknown(codes, is_exported):
    done = call_in_slurm_trap("export_job", codes, 75)
    tries = done.stderr.splitlines()
    assert (done.returncode == 0) == is_exported
    assert tries == tries[:1] * len(codes) and "--key" in tries[0]


def test_the_slurm_script_keeps_the_stores_without_a_leader_although_the_driver_succeeded():
    assert call_in_slurm_trap("export_work", "3", 0).returncode == 1


@pytest.mark.parametrize("first", ["spin-up", None])
def test_a_later_job_may_ask_for_the_name_that_the_first_was_given(cluster, name, first):
    Path("model.py").write_text(
        MODEL.replace("Job()", f"Job({name!r} if rate == 2 else {first!r})")
    )
    fail_at(cluster, name, 3, 1000)
    assert cluster.run("run", "model.py", *RESUME, "--", 5, -1, 1, 2)[0] == "3002\n10\n"


@pytest.mark.parametrize("helper", ["Manager()", "Process(target=print).start()"])
def test_an_export_is_not_ignored_for_a_process_that_opens_no_job(cluster, name, helper):
    fail_at(cluster, name, 3, 1000)
    Path("model.py").write_text(f"""
import multiprocessing

context = multiprocessing.get_context("fork")
helper = context.{helper}
member = context.Process(target=exec, args=({MODEL!r}, {{"__name__": "__main__"}}))
member.start()
member.join()
""")
    line = "run", "model.py", *RESUME, "--", 5, -1, 1
    if helper == "Manager()":
        assert cluster.run(*line)[0] == "3002\n"
    else:
        assert "never opened the resumed job" in cluster.run(*line, code=3)[1]


def test_the_refused_export_of_a_job_that_saved_nothing_names_the_kept_one(cluster, name):
    fail_at(cluster, name, 3, 1)
    Path("early.py").write_text("import stencil\nwith stencil.Job():\n    1 / 0")
    cluster.run("run", "early.py", "--name", name, code=1)
    assert "stencil retry" in cluster.run("export", name, "exports", code=3)[1]
    cluster.run("retry", name)
    assert (stencil.open_checkpoint(export(cluster, name)).u == 3).all()


EPILOGUE = """
import os, sys, stencil

def add(u):
    u += 1

folder, kills, *declared = sys.argv[1:]
with stencil.Job(workers=1) as job:
    u = job.grid((512, 1024), "auto").field("u")
    output, state = job.output("out", u), stencil.State(total=0.0)
    for step in job.steps(6 if int(kills) else 10_000, state if declared else None):
        job.launch(add, stencil.write(u))
        state.total += u[0, 0]
        output.write()
        job.wait()
        if step == 2 and not int(kills):
            os._exit(9)
    last = u.fetch()
print(state.total, last.mean(), file=open(f"{folder}/runs", "a"), flush=True)
if len(open(f"{folder}/runs").readlines()) <= int(kills):
    os.kill(os.getpid(), 9)
"""


@pytest.mark.parametrize("declared", [[], ["declared"]], ids=["undeclared", "declared"])
@pytest.mark.parametrize("resume", [(), RESUME], ids=["new", "resumed"])
def test_a_submitted_script_that_is_killed_after_its_job_is_run_again(
    cluster, name, tmp_path, declared, resume
):
    Path("model.py").write_text(EPILOGUE)
    if resume:
        cluster.run("run", "model.py", "--name", name, "--", tmp_path, 0, *declared, code=9)
        export(cluster, name)
        cluster.run("cancel", name)
    line = "submit", "model.py", "--name", name, *resume, "--wait"
    cluster.run(*line, "--", tmp_path, 1, *declared)
    assert Path("runs").read_text() == "21.0 6.0\n" * 2
    assert xarray.open_zarr("out", chunks=None).u.values[:, 0, 0].tolist() == [*range(1, 7)]


def test_a_submitted_script_that_keeps_being_killed_after_its_job_fails(cluster, name, tmp_path):
    Path("model.py").write_text(EPILOGUE)
    line = "submit", "model.py", "--name", name, "--wait", "--", tmp_path, 99
    assert "keeps being killed" in cluster.run(*line, code=1)[1]


AS_A_PACKAGE = """
code = "lambda *words, **options: __import__('subprocess').run(*words, **options)"
eval(compile(code, f"{os.path.dirname(os.__file__)}/site-packages/tidy.py", "eval"))"""


@pytest.mark.parametrize(
    "start",
    [
        "shutil.rmtree(out, ignore_errors=True)",
        "os.system(f'rm -rf {out}')",
        "os.popen(f'rm -rf {out}').close()",
        "import ctypes; ctypes.CDLL(None).system(f'rm -rf {out}'.encode())",
        "import ctypes; ctypes.CDLL('libc.so.6').unlink(log.encode())",
        f"{AS_A_PACKAGE}(['rm', '-rf', out])",
        f"{AS_A_PACKAGE}(f'rm -rf {{out}}/*', shell=True)",
        "os.path.exists(out) and os.rename(out, f'{out}.old')",
        "open(log, 'w').close()",
        "os.path.exists(out) and open(f'{out}/zarr.json', 'w').close()",
    ],
)
def test_a_script_that_is_run_again_after_its_job_cannot_clear_away_its_files(
    cluster, name, tmp_path, start
):
    setting = f"import os, shutil\nout, log = {str(tmp_path / 'out')!r}, {str(tmp_path / 'runs')!r}"
    Path("model.py").write_text(f"{setting}\n{start}{EPILOGUE}")
    line = "submit", "model.py", "--name", name, "--wait", "--", tmp_path, 1, "declared"
    raises = start.startswith(("os.path", "open"))
    assert ("may not remove or overwrite" in cluster.run(*line, code=int(raises))[1]) == raises
    assert Path("runs").read_text() == "21.0 6.0\n" * (1 if raises else 2)
    assert xarray.open_zarr("out", chunks=None).u.values[:, 0, 0].tolist() == [*range(1, 7)]


def test_a_script_that_is_run_again_after_its_job_may_use_files_of_its_own(cluster, name, tmp_path):
    start = f"""
import os, tempfile
os.makedirs({str(tmp_path)!r}, exist_ok=True)
with tempfile.TemporaryDirectory() as scratch, tempfile.TemporaryFile(), open("log", "a"):
    open(f"{{scratch}}/draft", "w").close()
    os.replace(f"{{scratch}}/draft", f"{{scratch}}/whole")
"""
    Path("model.py").write_text(f"{start}{EPILOGUE}os.system(f'rm {{folder}}/runs')")
    cluster.run("submit", "model.py", "--name", name, "--wait", "--", tmp_path, 1)
    assert not Path("runs").exists()


def test_packages_may_start_harmless_programs_in_a_script_that_is_run_again(
    cluster, name, tmp_path
):
    start = f"""
import ctypes.util, os, platform, tempfile
platform.processor(), ctypes.CDLL(ctypes.util.find_library("c")).getpid()
{AS_A_PACKAGE}(["rm", "-r", tempfile.mkdtemp()])
"""
    Path("model.py").write_text(f"{start}{EPILOGUE}")
    cluster.run("submit", "model.py", "--name", name, "--wait", "--", tmp_path, 1)
    assert Path("runs").read_text() == "21.0 6.0\n" * 2
