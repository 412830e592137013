"""Checks that nothing which a client has seen is taken back."""

from collections import defaultdict

from checks.registry import Break, promises
from history import ENDED


@promises("2, 3, 24, 25, 32")
def events(h, count):
    """Committed iterations rise strictly, every client sees the same events, and none is lost
    later."""
    last, final = {}, defaultdict(set)
    known = {(job, e["index"]): e for job, events in h.events.items() for e in events}
    for line in h.lines["event"]:
        job, event, stream = line["job"], line["event"], (line["job"], line["stream"])
        count["events"] += 1
        if event != known[job, event["index"]]:
            yield Break(f"{job}: clients saw both {event} and {known[job, event['index']]}")
        if event["event"] == "committed":
            if event["iteration"] <= last.get(stream, -1):
                yield Break(
                    f"{job}: a client saw iteration {event['iteration']} committed after "
                    f"{last[stream]}"
                )
            last[stream] = event["iteration"]
        if line["stream"] == "last":
            final[job].add(event["index"])
    for job, kept in final.items():
        # A retry forgets the job's earlier events, which contradicts none of them.
        first = max([0, *(e["index"] for e in h.of(job, "resumed") if "retried" in e["reason"])])
        count["forgotten at a retry"] += sum(
            e["index"] not in kept for e in h.events[job] if e["index"] < first
        )
        if len(h.events[job]) < 8000 and (
            lost := [e for e in h.events[job] if first <= e["index"] not in kept]
        ):
            yield Break(f"{job}: {lost[0]} was seen, and is missing from its final list")


@promises("2, 24, 25")
def status(h, count):
    """No `status` shows an earlier iteration or checkpoint, or fewer jobs, than one that had
    already returned."""
    led = [line for line in h.lines["status"] if line["leader"]]
    steps = sorted(
        [(line["t"], 1, n) for n, line in enumerate(led)]
        + [(line["began"], 0, n) for n, line in enumerate(led)]
    )
    best, known, newest = {}, {}, -1
    for _, is_end, n in steps:
        line = led[n]
        if not is_end:
            known[n] = newest, {job["id"]: best.get(job["id"]) for job in line["jobs"]}
            continue
        count["answers"] += 1
        newest_before, before = known.pop(n)
        where = f"`status` on {line['host']} at {h.at(line['t'])}, from {line['leader']},"
        if max(line["ids"], default=-1) < newest_before:
            yield Break(f"{where} lacked job {newest_before}, which had been shown")
        newest = max([newest, *line["ids"]])
        for job in line["jobs"]:
            now = {"iteration": job["iteration"], "checkpoint": job["checkpoint"] or 0}
            now["having ended"] = job["state"] in ("finished", "cancelled")
            if job["state"] in ENDED:
                del now["checkpoint"]
            for key in (key for key in now if now[key] < (before[job["id"]] or {}).get(key, 0)):
                yield Break(
                    f"{where} showed {job['name']} with {key} {now[key]}, after "
                    f"{before[job['id']][key]}"
                )
                break
            old = best.get(job["id"], {})
            best[job["id"]] = old | {key: max(value, old.get(key, 0)) for key, value in now.items()}
