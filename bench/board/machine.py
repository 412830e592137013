"""One machine's part in a run.

The first machine runs the job. Each other machine holds a connection to it, on which nothing is
ever sent, and ends its part when that closes. It closes however the first machine's process ends.
"""

import contextlib
import gzip
import json
import shutil
import signal
import socket
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

from board import counters, processes
from board.background import in_background
from board.job import Settings, failure, retry, run_job
from board.schedule import PORTS_A_MACHINE, Layout, Run, leaders_end_ms
from board.version import ANSWER_TIMEOUT_S, Json

When = Callable[[Sequence[Json]], float | None]
"""The time of a fault in milliseconds, once a job's events tell it."""
OWN_FOLDER = "own"
"""The data folder of the controller or node, beside the cluster's folder."""


class Machine:
    def __init__(self, layout: Layout, index: int, access: Path, settings: Settings) -> None:
        self._layout, self._index, self._access, self._settings = layout, index, access, settings
        self._name = layout.name(index)

    def take_part(self, run: Run) -> Json | None:
        """Returns the run's line of the results, if this is the first machine."""
        with contextlib.ExitStack() as stack:
            data = stack.enter_context(tempfile.TemporaryDirectory(dir=self._settings.data))
            cluster = self._cluster_folder(run, Path(data).resolve())
            if logs := self._settings.logs:
                logs.mkdir(parents=True, exist_ok=True)
                stack.callback(self._keep_logs, run, Path(data), logs)
                if self._index >= self._layout.controllers:
                    stack.enter_context(counters.recording(logs, self._name, self._layout.workers))
            try:
                if self._index == 0:
                    return self._lead(run, cluster, stack)
                self._follow(run, cluster, stack)
            except OSError as error:
                if self._index == 0:
                    return failure(run, self._layout, self._settings, error)
                print(f"{self._name} gave up on {run.job}: {error}", flush=True)
        return None

    def _lead(self, run: Run, cluster: Path, stack: contextlib.ExitStack) -> Json:
        others, address = len(self._layout.hosts) - 1, ("", self._layout.meeting_port(run))
        if self._settings.where == "one host":
            address = (self._layout.hosts[0], address[1])
        door = stack.enter_context(socket.create_server(address, backlog=others))
        door.settimeout(self._settings.start_timeout_s)
        for arrived in range(others):
            try:
                stack.enter_context(door.accept()[0])
            except TimeoutError:
                raise TimeoutError(f"only {arrived} of {others} other machines came") from None
        self._serve(run, cluster, stack)
        log = cluster.with_name(OWN_FOLDER) / "logs" / "controller.log"
        return run_job(run, self._layout, self._settings, cluster, log)

    def _follow(self, run: Run, cluster: Path, stack: contextlib.ExitStack) -> None:
        settings, first = self._settings, (self._layout.hosts[0], self._layout.meeting_port(run))
        link = retry(
            lambda: socket.create_connection(first, ANSWER_TIMEOUT_S),
            settings.start_timeout_s,
            "the first machine did not begin it",
        )
        stack.enter_context(link)
        self._serve(run, cluster, stack)
        link.settimeout(2 * settings.start_timeout_s + settings.timeout_s + 4 * ANSWER_TIMEOUT_S)
        with contextlib.suppress(ConnectionError):
            link.recv(1)

    def _serve(self, run: Run, cluster: Path, stack: contextlib.ExitStack) -> None:
        """Runs this machine's controller or node, with any fault that is due to it."""
        pid = stack.enter_context(self._serving(run, cluster))
        if (cut := self._layout.cut(run)) and cut.machine == self._name:
            stack.enter_context(self._cutting_off(run, cluster, cut.time_ms, pid))
        if run.row.until_saves and self._index < self._layout.controllers:
            stack.enter_context(self._cutting_off(run, cluster, leaders_end_ms, pid))

    def _is_a_follower(self, run: Run, cluster: Path) -> bool:
        """Whether this machine runs a controller that does not lead."""
        if self._index >= self._layout.controllers:
            return False
        [status] = run.version.ask("status", "--cluster", cluster)
        return not any(it["leader"] and it["machine"] == self._name for it in status["processes"])

    def _cluster_folder(self, run: Run, data: Path) -> Path:
        cluster = data / "cluster"
        shutil.copytree(self._access, cluster)
        addresses = (self._layout.address(run, it) for it in range(self._layout.controllers))
        (cluster / "controllers").write_text("\n".join(addresses))
        cluster.chmod(0o700)
        for file in cluster.iterdir():
            file.chmod(0o600)
        return cluster

    @contextlib.contextmanager
    def _serving(self, run: Run, cluster: Path) -> Iterator[int]:
        """Runs this machine's controller or node, and gives its process id."""
        role: list[object]
        if self._index < self._layout.controllers:
            role = ["controller", "--advertise", self._layout.address(run, self._index)]
        else:
            port = self._layout.port(run, self._index)
            ports = ["--ports", f"{port}-{port + PORTS_A_MACHINE - 1}"]
            role = ["node", *([] if self._settings.where == "one host" else ports)]
            role += ["--cores", self._settings.cores] if self._settings.cores else []
            role += ["--no-pin"] if self._settings.where == "stand-ins" else []
        place = [
            "--cluster",
            cluster,
            "--data",
            cluster.with_name(OWN_FOLDER),
            "--machine",
            self._name,
        ]
        line = run.version.command(*role, *place, "--quiet")
        errors, environment = cluster.with_name("stderr.log"), run.version.environment()
        with (
            errors.open("w") as stderr,
            subprocess.Popen(line, env=environment, stderr=stderr, start_new_session=True) as it,
        ):
            try:
                yield it.pid
            finally:
                processes.kill(it.pid)
                if it.wait() != -signal.SIGKILL:
                    print(f"{self._name}'s {role[0]} ended early: {errors.read_text()}", flush=True)

    @contextlib.contextmanager
    def _cutting_off(self, run: Run, cluster: Path, when: When, pid: int) -> Iterator[None]:
        """Follows the job's events, and cuts off this machine's node or leader when that is due."""
        sockets = contextlib.ExitStack()

        def watch(is_over: threading.Event) -> None:
            while (due_ms := _time_of(when, run, cluster, is_over)) is None:
                if is_over.wait(0.5):
                    return
            # It asks beforehand, since another may lead a moment after the cut.
            if self._is_a_follower(run, cluster):
                return
            if self._index < self._layout.controllers:
                # The leader's account of the time is lost with it.
                why = run.version.command("why", run.job, "--cluster", cluster)
                with contextlib.suppress(subprocess.SubprocessError):
                    print(run.version.text(why), flush=True)
            if is_over.wait(max(0, due_ms / 1000 - time.time())):
                return
            try:
                processes.cut_off(pid, sockets)
                how = "cut itself off"
            except OSError as error:
                how = f"could not take its sockets ({error}), and only froze"
            late_s = time.time() - due_ms / 1000
            print(f"{self._name} {how} in {run.job}, {late_s:.2f} s after it was due", flush=True)

        with sockets, in_background(watch):
            yield

    def _keep_logs(self, run: Run, data: Path, logs: Path) -> None:
        for log in data.rglob("*.log"):
            with gzip.open(logs / f"{run.job}-{self._name}-{log.name}.gz", "wb") as kept:
                kept.write(log.read_bytes())


def _time_of(when: When, run: Run, cluster: Path, is_over: threading.Event) -> float | None:
    """Waits for the event that fixes the time of the cut. There is none before the job exists."""
    line = run.version.command("events", run.job, "--follow", "--json", "--cluster", cluster)
    events: list[Json] = []
    with subprocess.Popen(
        line, env=run.version.environment(), stdout=subprocess.PIPE, stderr=subprocess.DEVNULL
    ) as follower:

        def read() -> None:
            for text in follower.stdout or ():
                events.append(json.loads(text))
                if events[-1]["event"] != "committed" and when(events) is not None:
                    return

        reader = threading.Thread(target=read)
        reader.start()
        while reader.is_alive() and not is_over.is_set():
            reader.join(0.2)
        follower.kill()
        reader.join()
    return when(events)
