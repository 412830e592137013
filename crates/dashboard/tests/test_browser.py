"""The dashboard of a real cluster, in a real browser. `make test-dashboard` runs this."""

import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import time
import urllib.error
import urllib.request
from functools import partial
from pathlib import Path

import pytest
from playwright.sync_api import expect, sync_playwright
from prometheus_client.openmetrics.parser import text_string_to_metric_families

STENCIL = os.environ.get("STENCIL", str(Path(__file__).parents[3] / "target/debug/stencil"))
NAME = 'sea "<img src=x>" & \\'
PATIENCE_S = 90
expect.set_options(timeout=1000 * PATIENCE_S)


class Cluster:
    def __init__(self, folder):
        self.options = ["--cluster", str(folder), "--json"]

    def ask(self, *words):
        out = subprocess.check_output([STENCIL, *words, *self.options], text=True)
        return json.loads(out.splitlines()[-1]) if out else None

    @contextlib.contextmanager
    def running(self, *words):
        command = [STENCIL, *words, *self.options]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
            try:
                yield process
            finally:
                process.kill()

    @contextlib.contextmanager
    def dashboard(self, address="127.0.0.1:0"):
        with self.running("dashboard", "--listen", address) as process:
            yield json.loads(process.stdout.readline())

    def ocean(self):
        size = ["--grid", "12x8", "--steps", "100000", "--task-us", "500", "--state-mib", "0.01"]
        pace = ["--kernel", "wait", "--checkpoint-every", "1"]
        return self.running("bench", "ocean", "--name", NAME, *size, *pace)

    def find(self, **wanted):
        def matches():
            return [p for p in self.ask("status")["processes"] if wanted.items() <= p.items()]

        return wait_for(matches)[0]


@pytest.fixture
def cluster(tmp_path):
    cluster = Cluster(tmp_path / "cluster")
    cluster.ask("up", "--machines", "4", "--cores", "1")
    yield cluster
    cluster.ask("down")


@pytest.fixture
def page():
    chromium = shutil.which("chromium") or shutil.which("chromium-browser")
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(
            executable_path=chromium, chromium_sandbox=os.geteuid() != 0
        )
        page, complaints, hosts = browser.new_page(), [], set()
        page.on("pageerror", lambda error: complaints.append(error))
        page.on("request", lambda request: hosts.add(request.url.split("/")[2]))
        yield page
        browser.close()
    assert not complaints
    assert len(hosts) == 1, "it must need no internet"


def colours(page, canvas):
    """How many opaque colours a canvas shows."""
    return page.locator(canvas).evaluate("""(canvas) => {
        const { data } = canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height);
        return new Set(new Uint32Array(data.buffer).filter((pixel) => pixel >>> 24 === 255)).size;
    }""")


def wait_for(condition):
    deadline = time.monotonic() + PATIENCE_S
    while not (found := condition()):
        assert time.monotonic() < deadline, "it never happened"
        time.sleep(0.05)
    return found


def fetch(url, **headers):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(urllib.request.Request(url, headers=headers)) as response:
            return response.read().decode()
    except urllib.error.HTTPError as error:
        return error.code


def fetch_from(site, path):
    root, token = site["url"].split("?token=")
    return fetch(root + path, Authorization=f"Bearer {token}")


def test_a_token_guards_it_on_the_loopback(cluster):
    with cluster.dashboard() as site:
        for path in ["", "api/cluster", "api/job?name=any", "metrics"]:
            assert fetch(f"http://127.0.0.1:{site['port']}/{path}") == 401


def test_it_shows_a_job_through_a_move_a_crash_a_failover_and_a_stall(cluster, page):
    with cluster.dashboard() as site:
        page.goto(site["url"])
        expect(page.locator("#empty")).to_be_visible()
        with cluster.ocean() as driver:
            expect(page.locator("nav a")).to_have_text(NAME + "running")
            expect(page.locator("#layout")).to_have_text("68 partitions in a grid of 12 \u00d7 8")
            expect(page.locator("#saved")).to_contain_text("iteration")
            expect(page.locator("#scale")).to_be_visible()
            expect(page.locator("#goodput")).to_have_text(re.compile(r"^[1-9]\d?\.\d%"))
            expect(page.locator("#kernels tr").first).to_have_text(re.compile(r"^ocean.*%.*s$"))
            expect(page.locator("#memory tr", has_text=re.compile("MiBfields"))).to_have_count(4)
            # Loads come worker by worker, and are blank for a moment when the map changes.
            wait_for(lambda: colours(page, "#owners") >= 4 and colours(page, "#loads") >= 10)

            machines = page.locator("#machines")
            wait_for(lambda: machines.bounding_box()["height"] == 118)  # Four rows
            machines.hover(position={"x": 20, "y": 28})
            expect(page.locator("#tip")).to_have_text(re.compile(r"^m\d, in all: .*% computing"))

            cluster.ask("move", NAME, "--count", "3")
            expect(page.locator("#events")).to_contain_text("a user asked for it")
            os.kill(cluster.find(role="worker")["pid"], signal.SIGKILL)
            expect(page.locator("#events")).to_contain_text("resumed")
            recovery = page.locator("#lost tr", has_text="Recovery").locator(".number").first
            expect(recovery).not_to_have_text("0.0%")

            leader = cluster.find(leader=True)
            os.kill(leader["pid"], signal.SIGKILL)
            expect(page.locator("#events")).to_contain_text("a new leader took over")
            expect(page.locator("#cluster")).to_contain_text("2 of 3 controllers")
            expect(page.locator("#cluster")).not_to_contain_text(f"on {leader['machine']}")
            iteration = page.locator("#iteration")
            expect(iteration).not_to_have_text(iteration.inner_text())
            expect(page.locator("#alert")).to_be_hidden()

            driver.kill()
        cluster.ask("cancel", NAME)
        expect(page.locator("#left")).to_have_text("cancelled")
        with cluster.running("bench", "ring", "--name", "big", "--use-workers", "9"):
            expect(page.locator("#why")).to_contain_text("workers")
    expect(page.locator("#alert")).to_contain_text("No news")


def test_it_shows_the_ranks_of_an_mpi_job(cluster, page, tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    source, model = Path(__file__).parents[3] / "python/tests/mpi_model.c", tmp_path / "model"
    subprocess.check_call([STENCIL, "mpicc", source, "-o", model])
    line = [STENCIL, "mpirun", *cluster.options, "--checkpoint-every", "1", "-n", "8", model]
    quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
    with (
        cluster.dashboard() as site,
        subprocess.Popen([*line, "1000000", "plain"], cwd=tmp_path, **quiet) as driver,
        contextlib.ExitStack() as ending,
    ):
        ending.callback(driver.kill)
        page.goto(site["url"])
        expect(page.locator("#layout")).to_contain_text("8 partitions")
        expect(page.locator("#saved")).to_contain_text("iteration")
        expect(page.locator("#goodput")).to_have_text(re.compile(r"^([1-9]\d?\.\d|100\.0)%"))
        expect(page.locator("#kernels tr").first).to_have_text(re.compile(r"^mpi.*%.*s$"))
        expect(page.locator("#memory tr", has_text=re.compile("MiBfields"))).to_have_count(4)
        wait_for(lambda: colours(page, "#owners") >= 4 and colours(page, "#loads") >= 2)
        os.kill(cluster.find(role="worker")["pid"], signal.SIGKILL)
        expect(page.locator("#events")).to_contain_text("resumed")


def test_the_jump_to_an_export_is_not_drawn_as_speed(cluster, page, tmp_path):
    ring = ["bench", "ring", "--grid", "2x2", "--steps", "100000000", "--task-us", "1"]
    with cluster.running(*ring, "--name", "first"):
        wait_for(lambda: any(job["iteration"] > 100 for job in cluster.ask("status")["jobs"]))
        exported = cluster.ask("export", "first", tmp_path / "export")["iteration"]
        cluster.ask("cancel", "first")
    resume = ["--name", "second", "--resume-from", tmp_path / "export"]
    with cluster.dashboard() as site, cluster.running(*ring, *resume):
        wait_for(lambda: len(cluster.ask("status")["jobs"]) == 2)
        second = partial(fetch_from, site, "api/job?name=second")
        points = wait_for(lambda: second() != 404 and json.loads(second()).get("progress"))
        assert points[0][1] >= exported > 100
        page.goto(site["url"])
        wait_for(lambda: page.locator("#timeline").is_visible() and colours(page, "#timeline") > 2)


@pytest.mark.parametrize("grid", [[], [24000], [120, 200], [20, 30, 40], [2**31, 2]])
def test_it_draws_1200_workers_and_24000_partitions(cluster, page, grid):
    shares = [[f"m{w // 4}/{w % 4}", list(range(20 * w, 20 * w + 20))] for w in range(1200)]

    def enlarge(route):
        job = route.fetch().json()
        route.fulfill(json=job | {"map": "v", "loads_us": list(range(1, 24001))})

    page.route("**/api/job?*", enlarge)
    big = {"version": "v", "grid": grid, "shares": shares}
    page.route("**/api/map?*", lambda route: route.fulfill(json=big))
    with cluster.dashboard() as site, cluster.ocean():
        page.goto(site["url"])
        expect(page.locator("#layout")).to_contain_text("24,000 partitions")
        assert colours(page, "#owners") > 300 and colours(page, "#loads") > 200
        box = page.locator("#loads").bounding_box()
        for step in range(12):
            page.mouse.move(box["x"] + box["width"] / 2 + step, box["y"] + box["height"] / 2 + step)
            if page.locator("#tip").is_visible():
                break
        tip = re.fullmatch(
            r"partition (\S+) on worker (\S+)\n.*", page.locator("#tip").inner_text()
        )
        assert tip[2] == shares[int(tip[1].replace(",", "")) // 20][0]
        page.unroute_all(behavior="wait")


def test_a_token_guards_it_beyond_the_loopback(cluster, page):
    with cluster.dashboard("0.0.0.0:0") as site:
        url, token = f"http://127.0.0.1:{site['port']}/", site["url"].split("token=")[1]
        for path in ["", "api/cluster", "metrics", "?token=wrong"]:
            assert fetch(url + path) == 401
        assert "stencil_workers 4" in fetch(url + "metrics", Authorization=f"Bearer {token}")
        page.goto(f"{url}?token={token}")
        expect(page.locator("#cluster")).to_contain_text("4 machines")
        assert token not in page.url
    with cluster.dashboard() as site:
        assert fetch(site["url"], Host="evil.example") == 403


def test_prometheus_can_read_the_metrics(cluster):
    with cluster.dashboard() as site, cluster.ocean():
        wait_for(lambda: any(job["iteration"] for job in cluster.ask("status")["jobs"]))
        families = text_string_to_metric_families(fetch_from(site, "metrics"))
        samples = [sample for family in families for sample in family.samples]
    values = {s.name: s.value for s in samples if s.labels in ({}, {"name": NAME})}
    assert values["stencil_has_leader"] == 1 and values["stencil_job_partitions"] == 68
    assert values["stencil_job_iterations_total"] > 0
    assert sum(s.value for s in samples if s.name == "stencil_job_core_seconds") > 0
