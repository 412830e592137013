"""Runs the checks on a record, and reports what they found."""

import json
from collections import Counter
from dataclasses import dataclass, field

from checks import CHECKS
from history import when
from occurred import occurred


@dataclass
class Verdict:
    breaks: list = field(default_factory=list)
    count: Counter = field(default_factory=Counter)


def judge(history, names=CHECKS):
    verdicts = {name: Verdict() for name in names}
    for name, verdict in verdicts.items():
        verdict.breaks = [*CHECKS[name][0](history, verdict.count)]
    return verdicts


def _listed(counter):
    return ", ".join(f"{number} {name.replace('_', ' ')}" for name, number in counter.items())


def report(h, verdicts, doctored):
    """Prints the verdicts, and returns the exit code."""
    lines = h.lines
    print(
        f"\n{len(lines['fault'])} faults: "
        f"{_listed(dict(Counter(line['kind'] for line in lines['fault']).most_common()))}."
    )
    print("Disks:", _listed(Counter(f"{line['disk']} {line['role']}s" for line in lines["damage"])))
    reached = Counter(e["event"] for events in h.events.values() for e in events)
    reached["patches by the balancer"] = sum(
        "balanc" in e["reason"] for job in h.case_of for e in h.of(job, "patched")
    )
    reached["fused tasks in traces"] = sum(line["fused"] for line in lines["trace"])
    reached["stamped by a wrong clock"] = sum(
        when(e) != e["time_ms"] / 1000 for events in h.events.values() for e in events
    )
    print(
        f"Jobs: {_listed(Counter(h.spec(job)['kind'] for job in h.case_of))}. Events: "
        f"{_listed(reached)}.\n"
    )
    for name, verdict in verdicts.items():
        state = (
            "BROKEN" if verdict.breaks else "held" if any(verdict.count.values()) else "not reached"
        )
        print(f"{state:11} {name} (promises {CHECKS[name][1]}): {_listed(verdict.count)}")
        for each in verdict.breaks[:8]:
            print(
                "    - "
                f"{f'[documented, {each.exception}] ' if each.exception else ''}{each.text.strip()}"
            )
        if len(verdict.breaks) > 8:
            print(f"    and {len(verdict.breaks) - 8} more")
    caught, missed, untried = doctored
    met = occurred(h)
    print(f"\nOccurred: {_listed(met)}.")
    summary = {
        "faults": Counter(line["kind"] for line in lines["fault"]),
        "occurred": met,
        "compared": {
            f"{name}: {what}": number
            for name, verdict in verdicts.items()
            for what, number in verdict.count.items()
        },
        "caught": caught,
        "untried": untried,
    }
    (h.folder / "summary.json").write_text(json.dumps(summary))
    print(
        f"\nDoctored records: {len(caught)} caught; missed: {missed or 'none'}; with nothing to "
        f"doctor: {untried or 'none'}."
    )
    breaks = [each for verdict in verdicts.values() for each in verdict.breaks]
    documented = sum(bool(each.exception) for each in breaks)
    for line in lines["audit error"]:
        print("An error of the audit itself:", line["text"].strip().splitlines()[-1])
    if breaks:
        print(
            f"BROKEN: {len(breaks)} breaks in {len(lines['fault'])} faults, of which the documents "
            f"admit {documented}."
        )
        return 1
    if missed or lines["audit error"] or not verdicts["answers"].count["finished jobs"]:
        print(f"The audit itself failed, with {len(lines['audit error'])} errors of its own.")
        return 2
    print(f"HELD: every check, in {len(lines['fault'])} faults.")
    return 0
