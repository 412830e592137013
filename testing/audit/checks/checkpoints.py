"""Checks of saves, their copies, and rollbacks."""

from collections import Counter, defaultdict
from collections.abc import Iterator

import cases
from checks.registry import Break, promises
from history import BOUND_S, FALLING_BACK, FIELDS, FIRST_PAGE, READ_FILES, SLACK_S, History, when


@promises("14, 15, 21")
def three_copies(h, count):
    """Before each acknowledgement, all packs of every field and partition were on three machines
    at one moment."""
    for job in h.case_of:
        since = 0
        for ack, sources, _ in h.saved(job):
            t, copies = when(ack) + SLACK_S, h.job_copies(job)
            packs = [pack for each in sources.values() for pack in each]
            is_blind, problem = h.was_blind(t - 1, t + 1), None
            # A fault may destroy a copy after the confirmation, so every moment since the last one
            # is tried.
            moments = [
                t,
                when(ack),
                *(
                    c.gone - 1e-4
                    for pack in packs
                    for c in copies[pack]
                    if since < c.gone <= t and c.cause != "stencil"
                ),
            ]
            is_safe = [
                all(len(h.holders(job, pack, moment)) >= 3 for pack in packs) for moment in moments
            ]
            if ack["machines_min"] < 3 or not any(is_safe):
                pack = min(packs, key=lambda pack: len(h.holders(job, pack, t)), default=None)
                problem = f"pack {pack} was only on {pack and sorted(h.holders(job, pack, t))}"
            elif ack["iteration"] and (lacking := FIELDS[h.spec(job)["kind"]] - sources.keys()):
                problem = f"no disk had the fields {lacking}"
            for id, each in sources.items():
                if all(pack in h.contents for pack in each):
                    held = [partition for pack in each for partition in h.contents[pack]]
                    if not len(held) == len({*held}) == h.partitions[job]:
                        problem = (
                            f"the packs of field {id} held {len(held)} of "
                            f"{h.partitions[job]} partitions"
                        )
            if h.spec(job)["kind"] in READ_FILES:
                changing = sources.get(0, [])
                if stale := [
                    pack
                    for pack in changing
                    if pack in h.tags and not h.holds_step(job, pack, ack["iteration"])
                ]:
                    problem = f"pack {stale[0]} does not hold iteration {ack['iteration']}"
                elif len({h.tags[pack] for pack in changing if pack in h.tags}) > 1:
                    problem = "its packs hold different steps"
                count["with a provisional one's packs"] += bool(
                    changing
                ) and changing == h.provisional(job, ack)
            if problem and is_blind:
                count["not checked, since the watcher was late"] += 1
            elif problem:
                yield Break(
                    f"{job}: checkpoint {ack['checkpoint']} was acknowledged at {h.at(t)}, but "
                    f"{problem}"
                )
            else:
                count.update(
                    {
                        "checkpoints": 1,
                        "packs": len(packs),
                        "with a copy just destroyed": not any(is_safe[:2]),
                    }
                )
            since = when(ack) - 30
    corrupted = [
        (line["machine"], line["pack"]) for line in h.lines["gone"] if line["cause"] == "corrupted"
    ]
    for line in h.lines["read"]:
        count["copies read"] += 1
        is_ours = line["cause"] == "fault" or (
            line["cause"] == "power" and (line["machine"], line["pack"]) in corrupted
        )
        if line["partitions"] is None and not is_ours:
            yield Break(
                f"{line['machine']} gave its final name to {line['pack']}, which is not sound"
            )


@promises("3, 15, 16")
def copies_stay(h, count):
    """Stencil deletes no saved copy that is still needed, and a loss of power takes none."""
    for job in h.case_of:
        for ack, sources, until in h.saved(job):
            for pack in (pack for each in sources.values() for pack in each):
                for copy in h.job_copies(job)[pack]:
                    count["copies"] += 1
                    if (
                        copy.born < when(ack) < copy.gone < until - SLACK_S
                        and copy.cause in ("stencil", "power")
                        and len(left := h.holders(job, pack, copy.gone + 1e-3)) < 3
                        and not _was_spare(h, job, pack, copy, ack)
                    ):
                        yield Break(
                            f"{job}: saved pack {pack} left {copy.machine} at "
                            f"{h.at(copy.gone)} "
                            f"(by {copy.cause}), and is left on {sorted(left)}"
                        )
    count["losses of power"] += sum(line["kind"].startswith("power") for line in h.lines["fault"])


def _was_spare(h, job, pack, copy, ack):
    """A fourth copy may not have been synced or reported yet when the power failed."""
    return copy.cause == "power" and len(h.holders(job, pack, when(ack))) > 3


@promises("2, 18")
def rebuilt(h, count):
    """Within 60 s of the last fault, the saved checkpoint and the record's pages are on three
    machines again."""
    for calm in (line for line in h.lines["settled"] if line["kind"] == "calm"):
        until = calm["began"] + BOUND_S
        for job in h.case_of:
            packs, copies = h.packs_needed(job, calm["began"]), h.job_copies(job)
            needed_until = min(
                [end for ack, _, end in h.saved(job) if end > calm["began"]], default=0
            )
            if packs and not h.spec(job)["state"]:
                packs += [
                    p
                    for p in copies
                    if p[1] >= FIRST_PAGE and any(c.born < calm["began"] for c in copies[p])
                ]
            for pack in packs:
                if len(h.holders(job, pack, calm["began"])) < 3:
                    moments = [c.born for c in copies[pack] if calm["began"] < c.born <= until]
                    if any(len(h.holders(job, pack, t)) >= 3 for t in moments):
                        count["packs rebuilt after a storm"] += 1
                    elif calm["t"] >= until and (
                        pack in h.packs_needed(job, until)
                        or (pack[1] >= FIRST_PAGE and needed_until > until)
                    ):
                        yield Break(
                            f"{job}: pack {pack} was still on only "
                            f"{sorted(h.holders(job, pack, until))} at {h.at(until)}"
                        )
    count["copies destroyed"] += sum(
        line["cause"] in ("fault", "deleted", "corrupted") for line in h.lines["gone"]
    )


@promises("17, 74")
def newest(h, count):
    """Every rollback goes to the newest saved or provisional checkpoint: by the events, and by
    the steps that kernels ran."""
    for job in h.case_of:
        saved = None
        for event in h.of(job, "checkpoint_saved", "resumed"):
            if event["event"] == "checkpoint_saved":
                if saved and event["iteration"] < saved:
                    yield Break(f"{job}: iteration {event['iteration']} was saved after {saved}")
                saved = event["iteration"]
            else:
                count["rollbacks"] += 1
                # A job from an export that has saved nothing goes back to its set-up, or to the
                # export.
                starts = {0, *(e["iteration"] for e in h.of(job, "imported"))}
                if event["iteration"] in (starts if saved is None else {saved}):
                    continue
                packs = h.provisional(job, event)
                if packs and not any(h.was_deleted(job, pack, when(event)) for pack in packs):
                    count["of them to a provisional checkpoint"] += 1
                else:
                    yield Break(
                        f"{job}: it resumed from {event['iteration']} at {h.at(when(event))}, with "
                        f"{saved} saved"
                    )
    # A worker that was paused or cut off may go on with its old attempt for a while, so only a long
    # stretch counts.
    acks, behind = (
        {case: h.of(case, "checkpoint_saved") for case in h.specs if case in h.case_of},
        defaultdict(set),
    )
    for line in h.lines["ran"]:
        if line["case"] + "-resumed" not in h.case_of:
            count["steps"] += 1
            saved = next(
                (ack for ack in reversed(acks[line["case"]]) if when(ack) < line["t"] - 1), None
            )
            if saved and line["step"] < saved["iteration"]:
                behind[line["case"], saved["checkpoint"]].add(line["step"])
    for (case, checkpoint), steps in behind.items():
        if len(steps) > 3:
            yield Break(
                f"{case}: steps {min(steps)} to {max(steps)} ran again after checkpoint "
                f"{checkpoint} had passed them"
            )


@promises("17, 44, 73")
def falls_back(h, count):
    """A job whose files are unchanged goes back to its saved checkpoint when only the
    provisional one is out of reach."""
    for line in h.lines["provisional lost"]:
        job, began, away = line["job"], line["began"], {*line["away"]}
        saved = h.packs_needed(job, began)
        if saved and all(h.holders(job, pack, began) - away for pack in saved):
            times = [
                e for e in h.of(job, "resumed", "committed") if began < when(e) < began + BOUND_S
            ]
            if any(FALLING_BACK in e.get("reason", "") for e in times):
                count["jobs that went back"] += 1
            elif any(e["event"] == "committed" for e in times):
                count["jobs that did not need to"] += 1
            else:
                yield Break(
                    f"{job} lost {sorted(away)} at {h.at(began)}, and did not go back to its saved "
                    "checkpoint"
                )


@promises("19")
def waits(h, count):
    """A job that waits for its checkpoint names a machine that has a part of it."""
    for job in h.case_of:
        for event in h.of(job, "waiting"):
            if packs := h.packs_needed(job, when(event)):
                count["waits"] += 1
                if not any(
                    {*event["machines"]} & h.holders(job, pack, when(event)) for pack in packs
                ):
                    yield Break(
                        f"{job} waited for {event['machines']} at {h.at(when(event))}, which held "
                        "nothing of its checkpoint"
                    )


@promises("22")
def cap(h, count):
    """A capped job whose tasks sleep for a known time commits no more than its cap beyond its
    checkpoint."""
    for job in h.case_of:
        spec = h.spec(job)
        if spec["kind"] == "bulk" and (most := spec["options"].get("work_lost_max")):
            base, is_excused, events = 0, False, h.events[job]
            for event, after in zip(
                events, [*events[1:], events[-1:] and events[-1]], strict=False
            ):
                if event["event"] in ("checkpoint_saved", "imported"):
                    base, is_excused = event["iteration"], False
                is_excused |= event["event"] == "checkpoint_failed"
                is_with_save = (
                    after["event"] in ("checkpoint_saved", "finished")
                    and after["time_ms"] == event["time_ms"]
                )
                if event["event"] == "committed" and not is_with_save:
                    count["commits"] += 1
                    if (work := (event["iteration"] - base - 1) * cases.BULK_TASK_S) > most:
                        yield Break(
                            f"{job}: {work:.1f} s of work beyond the checkpoint was committed at "
                            f"{h.at(when(event))}, "
                            f"with a cap of {most} s",
                            "X15" if is_excused else None,
                        )


@promises("83")
def recalls(h: History, count: Counter) -> Iterator[Break]:
    """A capped job that is slowed down begins no step that a failure would undo with over its
    cap and two steps."""
    for job in (
        job for job in h.case_of if h.case_of[job] == job and job + "-resumed" not in h.case_of
    ):
        most, slow = (
            h.spec(job)["options"].get("work_lost_max"),
            [line for line in h.lines["slow"] if line["case"] == job],
        )
        for line in slow if most else ():
            before = [
                e
                for e in h.of(job, "checkpoint_saved", "checkpoint_failed", "resumed")
                if when(e) < line["t"] + SLACK_S
            ]
            saves = [e for e in before if e["event"] == "checkpoint_saved"]
            base = saves[-1] if saves else {"iteration": 0, "index": -1}
            since = max((when(e) for e in before if e["event"] == "resumed"), default=0)
            unsaved = {
                each["step"]
                for each in slow
                if since < each["t"] <= line["t"] and each["step"] > base["iteration"]
            }
            count["slow steps"] += 1
            count["of them with the cap used up"] += len(unsaved) * cases.SLOW_TASK_S >= most
            if (len(unsaved) - 2) * cases.SLOW_TASK_S > most:
                is_excused = any(
                    e["event"] == "checkpoint_failed" and e["index"] > base["index"] for e in before
                )
                yield Break(
                    f"{job} had begun {len(unsaved)} slow steps beyond its checkpoint at "
                    f"{h.at(line['t'])}, "
                    f"with a cap of {most} s",
                    "X15" if is_excused else None,
                )
                break


@promises("80")
def zones(h: History, count: Counter) -> Iterator[Break]:
    """No pack of a saved checkpoint had been in only one zone."""
    zone = h.lines["audit"][0].get("zones")  # Earlier records have none.
    for job in h.case_of if zone else ():
        for ack, sources, _ in h.saved(job):
            t = when(ack) + SLACK_S
            for pack in (
                pack
                for packs in sources.values()
                for pack in packs
                if not h.was_blind(t - 1, t + 1)
            ):
                count["packs"] += 1
                if (
                    len(
                        had := {
                            zone[copy.machine] for copy in h.job_copies(job)[pack] if copy.born <= t
                        }
                    )
                    < 2
                ):
                    yield Break(
                        f"{job} saved at {h.at(t)} with its pack {pack} only in {sorted(had)}"
                    )
                    break


@promises("23")
def drains(h, count):
    """When `drain` says that a machine is safe to remove, every saved pack has been on three
    others."""
    for line in (line for line in h.lines["drained"] if line["safe"]):
        count["drains"] += 1
        for job in h.case_of:
            for pack in h.packs_needed(job, line["t"]):
                copies = [c for c in h.job_copies(job)[pack] if c.machine != line["machine"]]
                others = {
                    c.machine for c in copies if c.born <= line["t"] and c.gone > line["began"] - 5
                }
                count["packs"] += 1
                if len(others) < 3 and line["machine"] in h.holders(job, pack, line["t"]):
                    yield Break(
                        f"{line['machine']} was called safe at {h.at(line['t'])}, but {job}'s pack "
                        f"{pack} "
                        f"was only on {sorted(others)} beside it"
                    )


@promises("16")
def staying(h, count):
    """A checkpoint takes the place of the one before only with three copies on machines that are
    not drained."""
    for line in h.lines["was_drained"]:
        ends = [
            it
            for it in h.lines["request"]
            if (it["verb"], it["target"]) == ("undrain", line["machine"])
        ]
        if any(it["began"] < line["t"] and it["t"] > line["began"] for it in ends):
            continue
        for job in h.case_of:
            for ack, sources, _ in h.saved(job):
                if not line["since"] < when(ack) < line["t"]:
                    continue
                count["checkpoints"] += 1
                for pack in (pack for packs in sources.values() for pack in packs):
                    had = {
                        c.machine for c in h.job_copies(job)[pack] if c.born <= when(ack) + SLACK_S
                    }
                    if (
                        line["machine"] in had
                        and len(had) <= 3
                        and not h.was_blind(line["since"], when(ack))
                    ):
                        yield Break(
                            f"{job} saved at {h.at(when(ack))} with its pack {pack} only on "
                            f"{sorted(had)}, "
                            f"although {line['machine']} was drained"
                        )


@promises("80, 81")
def survival(h: History, count: Counter) -> Iterator[Break]:
    """A loss that `status` had just called survivable leaves a copy of every saved pack."""
    for line in h.lines["survivable"]:
        count["losses"] += 1
        for job in h.case_of:
            for pack in h.packs_needed(job, line["t"]):
                count["packs"] += 1
                if not h.holders(job, pack, line["t"]) - {*line["hosts"]}:
                    yield Break(
                        f"{line['loss']} held every copy of {job}'s pack {pack} at "
                        f"{h.at(line['t'])}"
                    )
