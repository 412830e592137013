"""Checks that jobs go on and end as they should."""

import itertools
import re
from collections import Counter
from collections.abc import Iterator

from checks.registry import Break, promises
from history import BOUND_S, NEVER, History, when


@promises("33, 35, 39-41, 47")
def outcomes(h, count):
    """Each job ends as its user meant it to, no faithful driver is refused, and a replaced one
    is."""
    intents = Counter((line["job"], line["end"]) for line in h.lines["intent"])
    for line in h.lines["job over"]:
        job = line["job"]
        count["jobs"] += 1
        for event in h.of(job, "failed"):
            end = (
                "cancelled"
                if "cancelled" in event["reason"]
                else "failed"
                if "audit asked" in event["reason"]
                else None
            )
            count[end or "failed unasked"] += 1
            if not intents[job, end] and not (end == "cancelled" and line["abandoned"]):
                yield Break(f"{job} failed at {h.at(when(event))}: {event['reason'][:400]}")
        if line["end"] is None or line["abandoned"]:
            why = [each["text"] for each in h.lines["why"] if each["job"] == job]
            yield Break(
                f"{job} never ended, and was given up at {h.at(line['t'])}: "
                f"{''.join(why[-1:]).partition(chr(10))[0]}"
            )
        elif line["end"] == "failed" and intents[job, "failed"]:
            said = [
                each["said"]
                for each in h.lines["request"]
                if each["verb"] == "retry" and each["target"] == job
            ]
            yield Break(f"{job} did not finish after its retry: {said[-1:]}")
        count.update(
            suspensions=len(h.of(job, "suspended")), resumed_from_exports=len(h.of(job, "imported"))
        )
    for job in h.case_of.keys() - {line["job"] for line in h.lines["job over"]}:
        yield Break(f"{job} had not ended when the audit did")
    for line in h.lines["driver exit"]:
        job, code, harm = line["job"], line["code"], line["harm"]
        count[f"drivers {harm or 'unharmed'}"] += 1
        is_as_asked = (code == 1 and h.of(job, "failed")) or (code in (3, 4) and not line["opened"])
        if harm == "outlived its job" or not (code == 0 or harm or is_as_asked):
            yield Break(
                f"{job}: a driver ended with {code} ({harm or 'unharmed'}) at {h.at(line['t'])}: "
                f"{line['said'][-300:]}"
            )
        elif code == 0 and not h.of(job, "finished"):
            yield Break(f"{job}: a driver succeeded, although the job did not finish")
    for line in h.lines["waited"]:
        count["submitted jobs awaited"] += 1
        if line["code"] != 0:
            yield Break(
                f"{line['job']} finished, but `wait` exited with {line['code']}: "
                f"{line['said'][-200:]}",
                "X20" if line["code"] == 4 else None,
            )


def _longest_stall(h, job, began, ended, has_room):
    """The longest time within a span for which the job was live, and committed nothing new."""
    created = next(line["t"] for line in h.lines["job"] if line["job"] == job)
    over = min(
        [line["t"] for line in h.lines["job over"] if line["job"] == job]
        + [*map(when, h.of(job, "finished")), ended]
    )
    marks = [when(e) for e in h.of(job, "committed", "failed")]
    marks = [max(began, created), *(t for t in marks if max(began, created) < t < over), over]
    # Under a lasting fault there may be no room for it, so its time in the queue does not count.
    entries = [
        created,
        *(when(e) for e in h.of(job, "resumed") if re.search("retried|suspended", e["reason"])),
    ]
    queued = (
        [] if has_room else [*zip(entries, [*map(when, h.of(job, "started")), NEVER], strict=False)]
    )
    return max(
        (b - a - sum(max(0, min(b, y) - max(a, x)) for x, y in queued), a)
        for a, b in itertools.pairwise(marks)
    )


def _longest_leaderless(h, began, ended):
    """The longest time within a span in which no `status` named a leader."""
    marks = sorted(
        [
            began,
            ended,
            *(
                line["t"]
                for line in h.lines["status"]
                if line["leader"] and began < line["t"] < ended
            ),
        ]
    )
    return max(b - a for a, b in itertools.pairwise(marks))


@promises("31, 44-50")
def progress(h, count):
    """Once faults have stopped or settled, every job commits a new iteration at least every 60
    s."""
    for line in h.lines["settled"]:
        began, ended, kind, dead = line["began"], line["t"], line["kind"], {*line.get("dead", ())}
        count[kind] += 1
        if kind == "power_cut_and_one_never_returns" and len(h.lines["audit"][0]["machines"]) == 3:
            line = line | {"exception": "X2"}
        stalls = {job: _longest_stall(h, job, began, ended, kind == "calm") for job in h.case_of}
        stalls = {job: stall for job, stall in stalls.items() if stall[0] > 0}
        if len(dead & {*h.lines["audit"][0]["machines"]}) > 1:
            # There may be too few workers or copies for every job. The controllers must still
            # serve.
            served = [
                r
                for r in h.lines["request"]
                if r["code"] == 0 and began < r["began"] and r["t"] < began + BOUND_S
            ]
            able = [
                job
                for job in stalls
                if all(h.holders(job, p, began) - dead for p in h.packs_needed(job, began))
            ]
            if ended - began > BOUND_S and (
                not served or (able and all(stalls[job][0] > BOUND_S for job in able))
            ):
                yield Break(
                    f"{kind}, at {h.at(began)}: for {ended - began:.0f} s, {len(served)} requests "
                    "were accepted, and none "
                    f"of {able} went on, although each had a copy of every pack up",
                    line["exception"],
                )
            continue
        for job, (length, since) in stalls.items():
            count["spans of a job"] += 1
            count["longest stall within the bound, s"] = max(
                count["longest stall within the bound, s"], round(length) * (length <= BOUND_S)
            )
            if length > BOUND_S:
                why = [
                    each["text"]
                    for each in h.lines["why"]
                    if each["job"] == job and since < each["t"] < since + length
                ]
                # Only X1 and X2 admit a time with no leader.
                leaderless = _longest_leaderless(h, since, since + length)
                is_admitted = line["exception"] in ("X1", "X2") or length - leaderless > BOUND_S
                yield Break(
                    f"{kind}: {job} committed nothing for {length:.0f} s from {h.at(since)}, with "
                    f"no leader seen for {leaderless:.0f} s. "
                    f"`why` said: {''.join(why[:1]).partition(chr(10))[0][:300]}",
                    line["exception"] if is_admitted else None,
                )


@promises("53")
def no_rollback(h, count):
    """A failover, a pause of a second, a link that is down for 5 s, a drain and moves cost no
    rollback."""
    for line in h.lines["gentle"]:
        count["rounds"] += 1
        for job in h.case_of:
            for event in h.of(job, "resumed"):
                if line["began"] < when(event) < line["t"] and not re.search(
                    "retr|suspended", event["reason"]
                ):
                    yield Break(
                        f"{job} rolled back at {h.at(when(event))}, since {event['reason']}"
                    )


def _had_no_room_to_begin(h, exit):
    """Whether a node was started on an empty folder, and its disk was filled before it could
    write there."""
    host = exit["host"]
    if (exit["role"], exit["code"]) != ("node", 2):
        return False
    starts = [
        0,
        *(
            line["t"]
            for line in h.lines["up"]
            if (line["role"], line["host"]) == ("node", host) and line["t"] < exit["t"]
        ),
    ]
    was_emptied = any(
        (line["role"], line["host"], line["disk"]) == ("node", host, "empty")
        and max(starts[:-1], default=0) < line["t"] < starts[-1]
        for line in h.lines["damage"]
    )
    return was_emptied and any(
        line["kind"] == "fill_disk" and host in line["targets"] and 0 < line["t"] - starts[-1] < 5
        for line in h.lines["fault"]
    )


@promises("51, 60")
def crashes(h, count):
    """Nothing panics, and no controller, node or working worker ends unless it is harmed."""
    count.update({"logs": len(h.lines["log"]), "starts and wakings": len(h.lines["up"])})
    for line in h.lines["panic"]:
        yield Break(f"{line['log']}: {line['text']}")
    harms = [
        line
        for line in h.lines["fault"]
        if re.match(
            "kill|restart|power|stick|stuck|.*kernel|machine_|controller_|.*_dead", line["kind"]
        )
    ]
    for job in h.case_of:
        attempts = h.of(job, "started", "resumed")
        for before, event in itertools.pairwise(attempts):
            for worker in re.findall(
                r"worker (\S+) ended \(killed by signal", event.get("reason", "")
            ):
                count["deaths of workers"] += 1
                near = (line for line in harms if when(before) - 30 < line["t"] < when(event))
                if not any({worker, worker.split("/")[0]} & {*line["targets"]} for line in near):
                    yield Break(
                        f"{job} rolled back at {h.at(when(event))}, since {worker} was killed, "
                        "although nothing had harmed it"
                    )
    refusals = Counter(line["log"] for line in h.lines["no room"])
    for line in (line for line in h.lines["exit"] if not line["excused"]):
        if refusals[log := f"{line['host']}-node.log"] and _had_no_room_to_begin(h, line):
            refusals[log] -= 1
            count["new nodes that had no room, and said so"] += 1
            continue
        yield Break(
            f"the {line['role']} on {line['host']} had exited by itself with {line['code']} by "
            f"{h.at(line['t'])}"
        )


@promises("82")
def notices(h: History, count: Counter) -> Iterator[Break]:
    """A node that gets SIGTERM, and is left alone, exits with success within two minutes."""
    for line in h.lines["notice"]:
        count["notices"] += 1
        if line["code"] != 0:
            yield Break(
                f"the node on {line['machine']} got SIGTERM at {h.at(line['began'])}, and its "
                f"exit code was {line['code']}"
            )
