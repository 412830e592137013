"""A resumed set-up may clear its scratch files, and loses no result that looks like one."""

from pathlib import Path

import pytest
from support import Cluster
from test_driver_files import drive  # noqa: F401
from test_resumed_results import DENIED, UNMENDED, Run, move_on, run, with_state  # noqa: F401

CLEAR = "os.path.exists('out') and shutil.rmtree('out'); os.mkdir('out')"
SCRATCH = "np.save('out/u', u + 1); u[...] = np.load('out/u.npy')"
BEST = "step < 3 and Path('out/best').write_text(str(step))"
PARTS = {
    "set_up": CLEAR,
    "kernel": f"{SCRATCH}; {BEST}",
    "answer": "int(u.fetch()[0]), Path('out/best').read_text()",
}
LOOKS = "assert not os.listdir('out')"
SOUND = {
    "python": {},
    "rm": {"set_up": "subprocess.run(['rm', '-rf', 'out'], check=True); os.mkdir('out')"},
    "each": {"set_up": "os.makedirs('out', exist_ok=True); [*map(os.remove, glob.glob('out/*'))]"},
    "in the job": {"set_up": "pass", "declared": CLEAR},
    "finds none": {"declared": f"{LOOKS}; job.launch(lambda u: None, u); job.wait(); {LOOKS}"},
    "template": {
        "set_up": "shutil.rmtree('out', ignore_errors=True); "
        "os.path.exists('out') or (os.mkdir('out'), Path('out/rate').write_text('1'))",
        "kernel": f"{SCRATCH}; {BEST}; u *= int(Path('out/rate').read_text())",
    },
    "a step reads": {"kernel": f"{SCRATCH}; {BEST}; step == 5 and Path('out/best').read_text()"},
}


@pytest.mark.parametrize("how", ["run", "python"])
@pytest.mark.parametrize("case", SOUND)
def test_it_resumes_twice(run: Run, cluster: Cluster, tmp_path: Path, how: str, case: str) -> None:  # noqa: F811
    for word in "die3", "die4":
        run(PARTS | SOUND[case], word, code=9)
        move_on(cluster, tmp_path)
    assert run(PARTS | SOUND[case], how=how)[0] == "6 2"


UNSOUND = {
    "a snapshot too": {"kernel": f"{SCRATCH}; {BEST}; Path(f'out/{{step}}').write_text('a')"},
    "launches it": {"declared": "job.launch(lambda: np.save('out/u', 0))"},
    "writes it": {"declared": UNMENDED + "Path('out/best').write_text('none')"},
    "renames it": {"set_up": "[os.rename(it, it[4:]) for it in glob.glob('out/*')]; " + CLEAR},
    "archives it": {"set_up": "[shutil.copy(it, '.') for it in glob.glob('out/*')]; " + CLEAR},
}


@with_state
@pytest.mark.parametrize("case", UNSOUND)
def test_a_denial_loses_nothing(run: Run, cluster: Cluster, tmp_path: Path, case: str) -> None:  # noqa: F811
    def files() -> dict[str, bytes]:
        return {it.name: it.read_bytes() for it in (tmp_path / "out").iterdir()}

    run(PARTS | UNSOUND[case], "die3", code=9)
    move_on(cluster, tmp_path)
    before = files()
    assert DENIED in run(PARTS | UNSOUND[case], code=3)[1]
    assert files() == before
    assert run(PARTS | UNSOUND[case] | {"set_up": "pass"}, "mended")[0] == "6 2"


@with_state
def test_nor_does_a_kill_in_the_set_up(run: Run, cluster: Cluster, tmp_path: Path) -> None:  # noqa: F811
    parts = PARTS | {"set_up": f"{CLEAR}; 'early' in sys.argv and os._exit(9)"}
    run(parts, "die3", code=9)
    move_on(cluster, tmp_path)
    run(parts, "early", code=9)
    assert not (tmp_path / "out/best").exists()
    assert run(parts)[0] == "6 2"


@pytest.mark.parametrize("look", ["kernel", "script"])
@with_state
def test_nor_a_step_that_asks_first(run: Run, cluster: Cluster, tmp_path: Path, look: str) -> None:  # noqa: F811
    asks = "assert step < 3 or os.path.exists('out/best')"
    parts = PARTS | (
        {"body": asks} if look == "script" else {"kernel": f"{asks}; {SCRATCH}; {BEST}"}
    )
    run(parts, "die3", code=9)
    move_on(cluster, tmp_path)
    assert run(parts)[0] == "6 2"


@with_state
def test_a_rerun_of_the_resumed_job_may_not(run: Run, cluster: Cluster, tmp_path: Path) -> None:  # noqa: F811
    """Its predecessor's tasks may still be running."""
    parts = PARTS | {"kernel": f"u += 1; {BEST}", "set_up": UNMENDED + CLEAR}
    run(parts, "die3", code=9)
    move_on(cluster, tmp_path)
    run(parts, "die5", code=9)
    assert DENIED in run(parts, code=3)[1]
    assert run(parts, "mended")[0] == "6 2"
