"""Jobs in a real Jupyter kernel."""

import ast
import os
import queue
import sys

import pytest
from jupyter_client.kernelspec import KernelSpec
from jupyter_client.manager import KernelManager
from support import PATIENCE_S, wait_for

SET_UP = """
import time
import numpy as np
import stencil

def count(u, seconds):
    time.sleep(seconds)
    u += 1

job = stencil.Job(NAME)
grid = job.grid((8, 6), (2, 1), dims=("lat", "lon"))
u = grid.field("u <b>")
"""
ENDLESS = "for step in job.steps(10**7):\n    job.launch(count, stencil.write(u), 0.05)"


class Notebook:
    def __init__(self, **variables):
        self.manager = KernelManager(transport="ipc", ip=f"{variables['HOME']}/kernel")
        command = [sys.executable, "-m", "ipykernel_launcher", "-f", "{connection_file}"]
        self.manager._kernel_spec = KernelSpec(argv=command)
        self.manager.start_kernel(env=os.environ | variables, cwd=variables["HOME"])
        self.client = self.manager.client()
        self.client.start_channels()
        self.client.wait_for_ready(PATIENCE_S)

    def start(self, code):
        self.cell, self.outputs = self.client.execute(code), []

    def wait(self, is_awaited=lambda _: False):
        """Gathers the cell's outputs, until it ends or one of them is awaited."""
        while True:
            try:
                message = self.client.get_iopub_msg(timeout=PATIENCE_S)
            except queue.Empty:
                pytest.fail(f"the cell hangs, after {self.outputs[-3:]}")
            content = message["content"]
            if message["parent_header"].get("msg_id") == self.cell and "code" not in content:
                self.outputs.append(content)
                if content.get("execution_state") == "idle" or is_awaited(content):
                    return self.outputs

    def run(self, code):
        self.start(code)
        assert not [each for each in self.wait() if "ename" in each], self.outputs
        return [each["data"] for each in self.outputs if "data" in each]

    def evaluate(self, code):
        return ast.literal_eval(self.run(code)[-1]["text/plain"])

    def interrupt_when_under_way(self):
        self.wait(lambda it: "<progress" in (bar := html(it)) and 'value="0"' not in bar)
        self.manager.interrupt_kernel()


def html(output):
    return output.get("data", {}).get("text/html", "")


@pytest.fixture
def notebook(tmp_path_factory, cluster, request):
    home = str(tmp_path_factory.mktemp("home"))
    # Without the variable, the job starts a cluster of its own, which must outlive an interrupt.
    is_own = getattr(request, "param", "") == "own"
    where = {"STENCIL_SHAPE": "1,1,1,2"} if is_own else {"STENCIL_CLUSTER": str(cluster.folder)}
    notebook = Notebook(HOME=home, **where)
    try:
        notebook.name = request.node.name
        notebook.run(SET_UP.replace("NAME", repr(notebook.name)))
        yield notebook
        notebook.run("job.finish()")
    finally:
        notebook.client.stop_channels()
        notebook.manager.shutdown_kernel()


def test_objects_describe_themselves_and_a_loop_shows_its_progress(notebook):
    loop = "state = stencil.State(t=0)\nfor step in job.steps(12, state):\n    state.t += 1\n"
    shown = notebook.run(loop + "    job.launch(count, stencil.write(u), 0.1)")
    bars = [each["text/html"] for each in shown]
    assert len(set(bars)) > 2 and '<progress value="12" max="12">' in bars[-1]
    assert (
        len({each["transient"]["display_id"] for each in notebook.outputs if "data" in each}) == 1
    )
    assert not [each for each in notebook.outputs if each.get("name") == "stderr"]

    for code, words in {
        "job": ["Job", notebook.name, "running", "12"],
        "grid": ["Grid", "(8, 6)", "(2, 1)", "lat"],
        "u": ["TiledField", "float64", "(8, 6)", "lon", "384"],
        "job.list('items', 'int32')": ["LocalField", "items", "int32"],
        "u.sum() / 2": ["Value", "288.0"],
        "job.variable(7)": ["Variable", "7"],
    }.items():
        (shown,) = notebook.run(code)
        for form in "text/plain", "text/html":
            assert all(word in shown[form] for word in words), shown
    assert "u &lt;b&gt;" in notebook.run("u")[0]["text/html"]


@pytest.mark.parametrize("notebook", ["shared", "own"], indirect=True)
def test_an_interrupt_stops_the_work_and_leaves_the_job_usable(notebook):
    notebook.start(ENDLESS)
    notebook.interrupt_when_under_way()
    assert any(each.get("ename") == "KeyboardInterrupt" for each in notebook.wait())
    step, issued, committed, cell = notebook.evaluate(
        "step, job.iteration, job.committed, float(u.max())"
    )
    # A script would have queued thousands of steps. The interrupt may fall inside the last.
    assert issued == committed < 1000 and step <= issued <= cell <= step + 1
    notebook.run("for _ in job.steps(3):\n    job.launch(count, stencil.write(u), 0)")
    assert notebook.evaluate("float(u.min())") == cell + 3


def test_repr_never_waits(job):
    variable = job.variable(3)
    with job.repeat() as loop:
        variable += 1
        assert "not read" in repr(variable)
        loop.until(variable > 5)
    assert "not read" in repr(variable) and int(variable) == 6 and "6" in repr(variable)
    variable.set(9)
    assert "not read" in repr(variable)


@pytest.mark.parametrize("is_first_launch", [False, True])
def test_a_second_interrupt_cancels_a_job_whose_task_does_not_end(
    notebook, cluster, is_first_launch
):
    notebook.run("" if is_first_launch else "job.launch(count, stencil.write(u), 0)")
    notebook.start("job.launch(count, stencil.write(u), 1e6)\nprint('issued', flush=True)")
    # The driver waits for a kernel's first launch, to learn whether it writes files.
    if not is_first_launch:
        notebook.wait(lambda it: "issued" in it.get("text", ""))
    wait_for(lambda: "is running `count`" in cluster.run("why", notebook.name)[0])
    notebook.manager.interrupt_kernel()
    notebook.wait(lambda it: "Interrupt again" in it.get("text", ""))
    notebook.manager.interrupt_kernel()
    notebook.wait()
    assert cluster.job(notebook.name)["state"] == "cancelled"
    assert "cancelled" in notebook.run("job")[0]["text/plain"]


def test_an_interrupt_in_a_with_block_cancels_its_job(notebook, cluster):
    notebook.start("with job:\n    " + ENDLESS.replace("\n", "\n    "))
    notebook.interrupt_when_under_way()
    notebook.wait()
    assert cluster.job(notebook.name)["state"] == "cancelled"


def test_a_failure_shows_in_the_cell_that_caused_it_and_a_mistake_harms_no_job(notebook):
    notebook.start("job.launch(count, stencil.write(u), 0)\nmisspelt")
    notebook.wait()
    assert notebook.evaluate("float(u.min())") == 1
    notebook.run("job.launch(lambda u: {}['absent'], u)")
    assert "KeyError: 'absent'" in "".join(each.get("text", "") for each in notebook.outputs)
    assert "failed" in notebook.run("job")[0]["text/plain"]


def test_an_interrupt_leaves_a_reference_job_usable(notebook: Notebook) -> None:
    notebook.run("job.finish()" + SET_UP.replace("NAME", "reference=True"))
    notebook.run("import os\ndef interrupt(u):\n    u += 1\n    os.killpg(0, 2)")
    notebook.run("one = job.subset([0])")
    notebook.start("job.launch(interrupt, stencil.write(u), over=one)\ntime.sleep(600)")
    assert any(each.get("ename") == "KeyboardInterrupt" for each in notebook.wait())
    assert notebook.evaluate("float(u.sum())") == 24
