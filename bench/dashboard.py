#!/usr/bin/env python3
"""Measures what a watched dashboard costs a job, in pairs of runs on one cluster.

    bench/dashboard.py STENCIL CLUSTER PAIRS BENCH_OPTIONS...

A watcher asks what the page asks, as often. It prints one line of JSON for each run.
"""

import contextlib
import json
import sys
import threading
import urllib.request

from harness import Stencil

KEPT = ["label", "partitions", "cores", "timed_wall_s", "tasks_per_s", "leader_cpu_s"]


def watch(url, name, stop, sizes):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    url, token = url.split("?token=")
    opener.addheaders = [("Authorization", f"Bearer {token}")]

    def get(path):
        with opener.open(f"{url}api/{path}?name={name}") as response:
            body = response.read()
        sizes.append(len(body))
        return json.loads(body)

    version = None
    while not stop.wait(1):
        is_listed = any(job["name"] == name for job in get("cluster")["jobs"])
        if is_listed and get("job").get("map") != version:
            version = get("map")["version"]


@contextlib.contextmanager
def watcher(url, name, sizes):
    stop = threading.Event()
    thread = threading.Thread(target=watch, args=(url, name, stop, sizes))
    thread.start()
    try:
        yield
    finally:
        stop.set()
        thread.join()


def main(binary, folder, pairs, *options):
    cluster = Stencil(binary, folder)
    with cluster.running("dashboard", "--listen", "127.0.0.1:0") as dashboard:
        url = json.loads(dashboard.stdout.readline())["url"]
        for run in range(2 * int(pairs)):
            # Off, on, on, off: a drift in the host's load then cancels.
            watched, name, sizes = run % 4 in (1, 2), f"run{run}", []
            with watcher(url, name, sizes) if watched else contextlib.nullcontext():
                report = cluster.bench(*options, "--name", name)
            row = {"watched": watched, **{key: report[key] for key in KEPT}}
            print(json.dumps(row | {"page_bytes": sum(sizes)}), flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
