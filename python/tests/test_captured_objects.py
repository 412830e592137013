"""Objects whose identity, memory or class a plain copy would not keep."""

from support import run

RESIZES = """
import numpy as np, stencil
record, rate = np.zeros(5_000_000), 1.0
with stencil.Job() as job:
    job.graph(1)
    for rate, sizes in enumerate([(), (6_000_000,), (10,), (5_000_000, 10), (5_000_000,), (1,)]):
        for size in sizes:
            record.resize(size, refcheck=False)
        record[-1] = rate
        assert job.launch(lambda: record[-1] + len(record), reduce="max") == rate + len(record)
"""


def test_a_captured_array_may_be_resized(tmp_path):
    (tmp_path / "model.py").write_text(RESIZES)
    run("run", "model.py", "--reference", cwd=tmp_path)
