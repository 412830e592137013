"""Each example checks itself, and must print the same on a cluster as in the reference run."""

import subprocess
import sys

import pytest
import xarray
from support import HERE, run, start, wait_for

EXAMPLES = HERE.parent.parent / "examples"


@pytest.mark.parametrize(
    "name", ["heat.py", "mesh/diffusion.py", "pagerank.py", "shallow_water/channel.py"]
)
def test_small_examples(cluster, name):
    expected, _ = run("run", EXAMPLES / name, "--reference")
    assert "digest" in expected
    assert cluster.run("run", EXAMPLES / name)[0] == expected


def test_plain_python_starts_a_cluster_of_its_own():
    printed = subprocess.check_output([sys.executable, EXAMPLES / "heat.py"], text=True)
    assert printed == run("run", EXAMPLES / "heat.py", "--reference")[0]


def test_ocean(cluster, tmp_path):
    def ocean(store, *where):
        options = ["--degrees=2", "--hours=10", "--output", store, "--picture=ocean.png"]
        printed, _ = run("run", EXAMPLES / "ocean/ocean.py", *where, "--", *options, cwd=tmp_path)
        return printed, xarray.open_zarr(tmp_path / store, chunks=None).drop_attrs()

    expected, records = ocean("reference", "--reference")
    printed, same_records = ocean("cluster", "--cluster", cluster.folder)
    assert printed == expected and "salt changed" in printed
    assert len(records.time) > 3 and records.identical(same_records)


@pytest.mark.parametrize("words", [["heat.py"], ["ocean/ocean.py", "--degrees=2", "--hours=60"]])
def test_an_example_whose_driver_is_killed_carries_on(cluster, words):
    name, script = f"killed {words[0]}", [EXAMPLES / words[0], "--", *words[1:]]
    command = ["run", "--cluster", cluster.folder, "--name", name, *script]
    driver = start(*command)
    wait_for(lambda: cluster.job(name).get("iteration", 0) > 20)
    driver.kill()
    driver.communicate()
    assert run(*command)[0] == run("run", "--reference", *script)[0]
