"""The table of where one run's time went."""

from collections.abc import Iterator, Mapping, Sequence

from board import counters
from board.counters import CPU_STATES, Sample
from board.timeline import rank
from board.version import Json

Samples = Mapping[str, list[Sample]]

FINISHED_SHARE = 0.98
"""A machine has finished a save when it has sent this much of all that it sent during it."""


def aligned(lines: Sequence[Sequence[str]]) -> Iterator[str]:
    """A table in Markdown, whose first line is its heading."""
    widths = [max(map(len, column)) for column in zip(*lines, strict=True)]
    for line in [lines[0], ["-" * width for width in widths], *lines[1:]]:
        yield "| " + " | ".join(map(str.ljust, line, widths)) + " |"


def account(result: Json, samples: Samples) -> Iterator[str]:
    """The lines about one run. `samples` has the counters of any of its workers' machines."""
    title = "{row}, {version}, seed {seed}, {workers} workers ({where})".format_map(result)
    yield f"## {title}"
    yield ""
    yield from (f"- {fact}" for fact in _facts(result))
    if result.get("saves"):
        heading = ["Save", "Began at", "GB", "Half had sent", "90%", "The last", "Acknowledged"]
        lines = [[*heading, "Longest pause", "The last ones", "Share of cores, up to the 90%"]]
        lines += [_save(n, it, result, samples) for n, it in enumerate(result["saves"], 1)]
        yield ""
        yield from aligned(lines)
    if why := result.get("why"):
        yield from ["", "`stencil why` says:", "", *(f"    {it}" for it in why.splitlines())]


def _facts(result: Json) -> Iterator[str]:
    report = result.get("report", {})
    if "error" in result:
        yield f"FAILED: {result['error']}"
    if "steps_done" in result:
        yield f"{result['steps_done']} steps in {report.get('wall_s', result['last_s']):.1f} s."
    if "goodput" in report:
        ideal_s = report["goodput"] * report["wall_s"]
        yield (
            f"Goodput {report['goodput']:.3f} ({report['label']}) of all {result['cores']} cores "
            f"of the workers' machines, which would need {ideal_s:.1f} s, or "
            f"{ideal_s * 1000 / report['steps']:.1f} ms a step. "
            f"Machines for controllers, which are not counted: {result['controllers']}."
        )
    if step := result.get("step_ms"):
        yield f"Between saves a step took {step['typical']:.0f} ms, and the slowest 1% " + (
            f"{step['slowest']:.0f}."
        )
    if patches := [it for it in result.get("events", ()) if it["event"] == "patched"]:
        moved = sum(it["partitions"] for it in patches)
        yield f"Patches: {len(patches)}, which moved {moved} tiles."
    if cut := result.get("cut"):
        when = "NEVER" if cut["s"] is None else f"at {cut['s']:.1f} s"
        yield f"{cut['machine']} was cut off {when}: {cut['share']:.0%} of a cycle after save 1."
    for it in result.get("rollbacks", ()):
        until = f"{it['going_s']:.1f} s" if "going_s" in it else "the end"
        yield (
            f"A rollback at {it['s']:.1f} s undid {it['steps_undone']} steps. "
            f"No new step was committed from {it['stopped_s']:.1f} s to {until}."
        )


def _save(number: int, save: Json, result: Json, samples: Samples) -> list[str]:
    began_ms, ended_ms = (result["start_ms"] + 1000 * save[it] for it in ("began_s", "ended_s"))
    during = {name: counters.between(it, began_ms, ended_ms) for name, it in samples.items()}
    cut, is_real = result.get("cut"), result["where"] == "separate"
    if cut and cut["s"] is not None and cut["s"] < save["ended_s"]:
        during.pop(cut["machine"], None)
    during = {name: it for name, it in during.items() if len(it) > 1}
    times, last_ones, shares = [""] * 3, "", ""
    # On one loopback, no counter is a machine's own. Stand-ins have their own links, but not CPUs.
    if during and result["where"] != "one host":
        done_s = {name: (finish_ms(it) - began_ms) / 1000 for name, it in during.items()}
        marks = [rank([*done_s.values()], percent) for percent in (50, 90, 100)]
        times = [f"{it:.1f}" for it in marks]
        slowest = sorted(during, key=lambda name: -done_s[name])[:2]
        last_ones = "; ".join(_machine(name, during[name], is_real) for name in slowest)
        early = [counters.between(it, 0, began_ms + 1000 * marks[1]) for it in during.values()]
        if is_real:
            shares = ", ".join(f"{state} {it:.0%}" for state, it in cpu_shares(early).items())
    cells = [str(number), f"{save['began_s']:.1f}", f"{save['bytes'] / 1e9:.3g}", *times]
    return [*cells, f"{save['took_s']:.1f}", f"{save['paused_s']:.1f}", last_ones, shares]


def finish_ms(samples: Sequence[Sample]) -> int:
    first, last = samples[0].sent_bytes, samples[-1].sent_bytes
    enough = first + FINISHED_SHARE * (last - first)
    return next(it.time_ms for it in samples if it.sent_bytes >= enough)


def cpu_shares(machines: Sequence[Sequence[Sample]]) -> dict[str, float]:
    ticks = {
        state: sum(getattr(it[-1], state) - getattr(it[0], state) for it in machines if it)
        for state in CPU_STATES
    }
    return {state: count / max(1, sum(ticks.values())) for state, count in ticks.items()}


def _machine(name: str, samples: Sequence[Sample], is_real: bool) -> str:
    sent = f"{name} sent {(samples[-1].sent_bytes - samples[0].sent_bytes) / 1e9:.2g} GB"
    return sent + (f", {cpu_shares([samples])['stolen']:.0%} stolen" if is_real else "")
