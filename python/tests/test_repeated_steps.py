"""A step that a rerun repeats gives the earlier run's answer, or leaves the job unharmed."""

from pathlib import Path

import pytest
from support import Cluster
from test_driver_files import drive  # noqa: F401
from test_skipped_effects import Drive

LOOP = """
from pathlib import Path
{before}
u = begin()
for step in job.steps(6, {state}):
    job.launch(lambda u: None, u)
    {body}
    if step == 3:
        die()
job.finish()
print({answer})
"""
STATE = "stencil.State()"
both_ways = pytest.mark.parametrize("how", ["python", "run"])
both_loops = pytest.mark.parametrize("state", ["None", STATE])

NAMINGS = {
    "remove": "Path(f's{step}').touch(); step and os.remove(f's{step - 1}')",
    "folders": "os.mkdir(f's{step}'); step and shutil.rmtree(f's{step - 1}')",
}


@both_ways
@pytest.mark.parametrize("case", NAMINGS)
def test_it_may_make_and_remove_the_same_names(drive: Drive, how: str, case: str) -> None:  # noqa: F811
    script = LOOP.format(before="", state=STATE, body=NAMINGS[case], answer="*glob.glob('s?')")
    drive(how, script, "die", code=9)
    assert drive(how, script)[0] == "s5"


def test_a_call_that_failed_fails_again(drive: Drive) -> None:  # noqa: F811
    before = "def make(name):\n    try: return os.mkdir(name)\n    except OSError: return 'there'"
    body = "assert [make(f's{step}') for _ in 'ab'] == [None, 'there']"
    script = LOOP.format(before=before, state=None, body=body, answer="step")
    drive("run", script, "die", code=9)
    assert drive("run", script)[0] == "5"


def test_a_program_that_cannot_be_repeated_does_not_fail_the_job(
    drive: Drive,  # noqa: F811
    cluster: Cluster,
    tmp_path: Path,
) -> None:
    body = "subprocess.run(['mkdir', f's{step}'], check=not is_mended)"
    script = LOOP.format(before="", state=STATE, body=body, answer="len(glob.glob('s?'))")
    drive("run", script, "die", code=9)
    assert "The job is kept" in drive("run", script, code=1)[1]
    assert cluster.job(tmp_path.name)["state"] != "failed"
    assert drive("run", script, "mended")[0] == "6"


def test_its_first_listing_may_not_show_the_next_launchs_files(drive: Drive) -> None:  # noqa: F811
    script = """
    os.makedirs("out", exist_ok=True)
    begin()
    for step in job.steps(5, stencil.State()):
        assert len(os.listdir("out")) == step
        job.launch(lambda step: np.save(f"out/{step}", 0), step)
        if step == 3:
            die()
    """
    assert "in a folder that the job has listed" in drive("run", script, "die", code=1)[1]


UNLESS_DONE = "if not os.path.exists(f'done{step}'): %s; Path(f'done{step}').touch()"
GUARDED = {
    "rows": (
        "rows = open('rows', 'a', 1)",
        "print(step % 2, file=rows)",
        "np.loadtxt('rows', int)",
    ),
}


@both_loops
@pytest.mark.parametrize("case", GUARDED)
def test_what_it_skips_as_done_stays(drive: Drive, state: str, case: str) -> None:  # noqa: F811
    before, write, answer = GUARDED[case]
    script = LOOP.format(before=before, state=state, body=UNLESS_DONE % write, answer=answer)
    drive("run", script, "die", code=9)
    assert drive("run", script)[0] == "[0 1 0 1 0 1]"


def test_a_record_of_several_lines_stays_whole(drive: Drive) -> None:  # noqa: F811
    body = "with open('frames', 'a') as file: print('head', os.getpid(), sep='\\n', file=file)"
    answer = "*{*open('frames').read().split()[::2]}"
    script = LOOP.format(before="", state=None, body=body, answer=answer)
    drive("run", script, "die", code=9)
    assert drive("run", script)[0] == "head"


def test_the_rerun_of_a_finished_job_writes_its_answer_again(drive: Drive, tmp_path: Path) -> None:  # noqa: F811
    script = f"""
    os.chdir({str(tmp_path)!r})
    with stencil.Job(workers=1) as job:
        u = job.grid((2,), (1,)).field("u", 7.0)
        with open("answer", "w") as file:
            print(u.fetch(), file=file)
    if not os.path.exists(".stencil-killed"):
        os.mkdir(".stencil-killed")
        os.kill(os.getpid(), 9)
    """
    drive("submit", script)
    assert (tmp_path / "answer").read_text() == "[7. 7.]\n"
