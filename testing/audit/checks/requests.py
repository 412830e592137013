"""Checks of requests, controllers and drivers that take over."""

from collections import Counter, defaultdict

from checks.registry import Break, promises
from history import NEVER, SLACK_S, when


def _requests(h):
    tries = defaultdict(list)
    for line in h.lines["request"]:
        tries[line["number"]].append(line)
    for each in tries.values():
        codes = [line["code"] for line in each]
        yield each, "accepted" if 0 in codes else "refused" if codes[-1] in (2, 3) else "unknown"


@promises("3, 29, 30")
def requests(h, count):
    """Accepted is applied once however often it is repeated, refused never, and unknown at most
    once."""
    moves, accepted = defaultdict(Counter), defaultdict(list)
    submissions = defaultdict(Counter)
    for tries, outcome in _requests(h):
        first = tries[0]
        verb, target, codes = first["verb"], first["target"], [line["code"] for line in tries]
        count.update(
            {outcome: 1, "repeats": len(tries) - 1, "tries that ended unknown": codes.count(4)}
        )
        # A submission from an export reads that first, which may be refused once the job exists.
        if 0 in codes and 3 in codes[codes.index(0) :] and not target.endswith("-resumed"):
            yield Break(
                f"{verb} of {target} was accepted, and then refused under the same key: "
                f"{tries[-1]['said']}"
            )
        for line in tries:
            if (
                line["outcome"]
                and line["code"] != {"accepted": 0, "refused": 3, "unknown": 4}[line["outcome"]]
            ):
                yield Break(
                    f"{verb} of {target} said `{line['outcome']}`, and exited with {line['code']}"
                )
        if verb == "move":
            moves[target, first["count"]][outcome] += 1
            accepted[target, first["count"]] += [line["t"] for line in tries if line["code"] == 0][
                :1
            ]
        elif verb == "submit":
            submissions[target][outcome] += 1
        elif (
            verb == "cancel"
            and outcome == "accepted"
            and target in h.case_of
            and not h.of(target, "failed")
        ):
            yield Break(f"the cancellation of {target} was accepted, but the job did not end so")
    over = {line["job"] for line in h.lines["job over"]}
    for job in h.case_of:
        # Of a job that never ended, nobody may have seen the last events.
        seen = NEVER if job in over else max(map(when, h.events[job]), default=0)
        patches = Counter(e["partitions"] for e in h.of(job, "patched") if "user" in e["reason"])
        count["moves applied"] += patches.total()
        for size in {*patches, *(size for name, size in moves if name == job)}:
            asked = moves[job, size]
            if (
                not sum(t < seen for t in accepted[job, size])
                <= patches[size]
                <= asked["accepted"] + asked["unknown"]
            ):
                yield Break(
                    f"{job}: moves of {size} partitions were applied {patches[size]} times, for "
                    f"{dict(asked)}"
                )
    for name, asked in submissions.items():
        is_plain = not name.endswith("-resumed")
        if (
            not asked["accepted"] <= len(h.ids[name]) <= asked["accepted"] + asked["unknown"]
            and is_plain
        ):
            yield Break(
                f"{len(h.ids[name])} jobs are called {name}, for the submissions {dict(asked)}"
            )
    for name in (name for name in h.case_of if len(h.ids[name]) > 1):
        yield Break(f"{name} was begun anew: the jobs {sorted(h.ids[name])} have its name")


@promises("28")
def no_leader(h, count):
    """Nothing is accepted while no majority of controllers is up and in touch."""
    controllers, down, since = h.lines["audit"][0]["controllers"], set(), None
    spans = [
        (line["began"], line["t"])
        for line in h.lines["leaderless"]
        if line.get("how", "cut") == "cut"
    ]
    for line in sorted([*h.lines["up"], *h.lines["down"]], key=lambda line: line["t"]):
        if line["role"] == "controller":
            (down.add if line["what"] == "down" else down.discard)(line["host"])
            if 2 * len(down) > len(controllers):
                since = since or line["t"]
            elif since:
                spans, since = [*spans, (since, line["t"])], None
    count["times without a quorum"] += len(spans)
    for line in h.lines["request"]:
        for ended in (ended for began, ended in spans if began < line["began"] < ended):
            count["requests sent in them"] += 1
            if line["code"] == 0 and line["t"] < ended:
                yield Break(
                    f"{line['verb']} of {line['target']} was accepted at {h.at(line['t'])}, with "
                    "no quorum"
                )


@promises("2, 3, 32")
def old_logs(h, count):
    """Controllers whose logs all lack an accepted request neither lead nor accept anything."""
    for span in h.lines["old logs"]:
        count[span["kind"]] += 1
        for line in (
            line
            for line in [*h.lines["status"], *h.lines["request"]]
            if span["began"] < line["began"] and line["t"] < span["t"]
        ):
            count["answers"] += 1
            if line.get("leader") or line.get("code") == 0:
                yield Break(
                    f"{span['kind']}: a controller on an old log answered a {line['what']} at "
                    f"{h.at(line['t'])}"
                )
                break


@promises("35, 68")
def successors(h, count):
    """A driver that strays is refused. Neither that, nor Ctrl-C in a driver that was replaced,
    ends the job."""
    for line in h.lines["driver exit"]:
        job, harm = line["job"], line["harm"]
        count["edited harmlessly"] += bool(line["edited"] and line["opened"] and not harm)
        if harm in ("strayed", "interrupted") and line["opened"]:
            count[harm] += 1
            if harm == "strayed" and line["code"] == 0:
                yield Break(
                    f"{job}: a driver that strayed was not refused, and succeeded at "
                    f"{h.at(line['t'])}"
                )
            for event in h.of(job, "failed"):
                if abs(when(event) - line["t"]) < 10 and not any(
                    each["job"] == job and each["t"] < when(event) + SLACK_S
                    for each in h.lines["intent"]
                ):
                    yield Break(
                        f"{job} ended at {h.at(when(event))}, as a driver was {harm}: "
                        f"{event['reason'][:200]}"
                    )
