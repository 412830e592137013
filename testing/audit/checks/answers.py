"""Checks of what jobs computed, wrote and printed."""

import re
from collections import Counter, defaultdict
from collections.abc import Iterator

from checks.registry import Break, promises
from history import History, when


@promises("1, 4-10, 25, 33, 34, 36, 71, 72, 86, 95, 98-100")
def answers(h, count):
    """Every value and fetch that any driver got is NumPy's, and a finished job's driver got its
    final fields."""
    got = defaultdict(set)
    for line in (line for line in h.lines["answer"] if line["value"] is not None):
        count["fetches" if line["key"].startswith(("fetch", "final")) else "values"] += 1
        got[line["job"]].add(line["key"])
        if line["value"] != (right := h.expected[line["case"]]["answers"].get(line["key"])):
            yield Break(
                f"{line['job']}: `{line['key']}` was {line['value']} at {h.at(line['t'])}, and "
                f"NumPy gives {right}"
            )
    for job in h.case_of:
        if h.of(job, "finished"):
            count["finished jobs"] += 1
            if (
                lacking := {
                    key for key in h.expected[h.case_of[job]]["answers"] if key.startswith("final")
                }
                - got[job]
            ):
                yield Break(f"{job} finished, but no driver got {sorted(lacking)}")


@promises("26")
def inputs(h, count):
    """No task, even a discarded one, read a word with the tag of another job, step or stage."""
    count["steps run, repeats included"] += len(h.lines["ran"])
    for line in h.lines["mixed"]:
        yield Break(
            f"{line['case']}: a task on {line['worker']} read mixed inputs in step {line['step']} "
            f"at {h.at(line['t'])}"
        )


@promises("3, 5, 27, 97")
def output(h, count):
    """Output always opens, shows only committed records that are NumPy's, never shrinks, and
    ends whole."""
    shown = Counter()
    count.update(f"resumes into {line['how']} outputs" for line in h.lines["relocated"])
    for line in h.lines["output"]:
        case, right = line["case"], h.expected[line["case"]]["records"]
        count["openings"] += 1
        if "error" in line:
            yield Break(
                f"{case}: its output could not be read at {h.at(line['t'])}: {line['error'][:200]}"
            )
            continue
        times = line["times"]
        if times != [each["time"] for each in right[: len(times)]] or (
            line["is_last"] and len(times) < len(right)
        ):
            yield Break(f"{case}: its output showed the times {times} at {h.at(line['t'])}")
        elif len(times) < shown[case] and not line.get(
            "is_left"
        ):  # The original of a copy stays behind it.
            yield Break(
                f"{case}: its output shrank from {shown[case]} to {len(times)} records at "
                f"{h.at(line['t'])}"
            )
        elif len(times) > shown[case]:
            commits = (
                e for job in h.case_of if h.case_of[job] == case for e in h.of(job, "committed")
            )
            if not any(e["iteration"] >= times[-1] and when(e) <= line["t"] for e in commits):
                yield Break(f"{case}: the record of step {times[-1]} was shown before its commit")
        shown[case] = max(shown[case], len(times))
        for n, fields in line["records"].items():
            count["records"] += 1
            if int(n) >= len(right) or any(
                right[int(n)][name] != value for name, value in fields.items()
            ):
                yield Break(f"{case}: record {n} was not NumPy's at {h.at(line['t'])}")


@promises("3, 5, 36-39, 101")
def exports(h, count):
    """An export opens without a cluster, holds NumPy's fields of the iteration that it names,
    and stays."""
    announced = {e["folder"]: e for job in h.case_of for e in h.of(job, "exported")}
    for line in h.lines["export"]:
        event = announced.get(line["folder"])
        if "error" in line:
            yield Break(f"{line['folder']} could not be read: {line['error'][:200]}")
        elif event and (event["iteration"], event["inside_iteration"]) != (
            line["iteration"],
            line["inside"],
        ):
            yield Break(
                f"{line['folder']} names iteration {line['iteration']}, and its event "
                f"{event['iteration']}"
            )
        elif line["inside"] or not line["iteration"]:
            count["only opened"] += 1
        else:
            count["compared"] += 1
            right = h.expected[line["case"]]["states"].get(str(line["iteration"]), {"any": None})
            if wrong := [
                name for name, value in right.items() if line["fields"].get(name) != value
            ]:
                yield Break(
                    f"{line['folder']}: {wrong} are not NumPy's after {line['iteration']} "
                    "iterations"
                )
    for line in h.lines["export asked"]:
        count["commands"] += 1
        if line["code"] == 0 and line["answer"][0]["folder"] not in announced:
            yield Break(
                f"`export` of {line['job']} returned {line['answer']}, which no event announces"
            )
    for line in h.lines["exports left"]:
        for job in (job for job in h.case_of if h.case_of[job] == line["case"]):
            left = [*map(_export_id, line["folders"])]
            for event in h.of(job, "exported"):
                run, order = _export_id(event["folder"])
                if not any(its_run == run and its_order >= order for its_run, its_order in left):
                    yield Break(
                        f"{job}: {event['folder']} was announced, but neither it nor a newer "
                        "export of its run is there"
                    )


def _export_id(folder):
    """The run of an export, and its place in that run."""
    iteration, run, checkpoint, serial = folder.rpartition("/export-")[2].split("-")
    return run, (int(iteration), int(checkpoint), int(serial))


@promises("6, 10, 11, 13, 27, 36, 52, 59, 62, 67")
def trials(h, count):
    """Each trial gave what serial Python gives, or was refused where that is allowed. trials.py
    says which."""
    for line in h.lines["trial"]:
        count[f"{line['kind']} ({'done' if line['code'] == 0 else 'refused'})"] += 1
        where = f"the trial {line['job']} ({line['kind']}), at {h.at(line['t'])},"
        if line["code"] != 0 and not (line["refusal"] and re.search(line["refusal"], line["said"])):
            yield Break(f"{where} ended with {line['code']}: {line['said'][-300:]}")
        elif line["got"] != line["right"]:
            yield Break(
                f"{where} ended with {line['code']}, and left {line['got']} in place of "
                f"{line['right']}"
            )


def _cells(line: dict) -> set[tuple[int, int]]:
    row, column, rows, columns = line["detail"].to_bytes(4, "big")
    return {(j, i) for j in range(row, row + rows) for i in range(column, column + columns)}


def shared_steps(h: History) -> dict[str, list[bool]]:
    """For each sampled step of each `zoned` case, whether a worker computed another's cells.

    A cell's owner is the worker that reduces it. A replay can give it two, so such steps are
    left out.
    """
    steps, seen = defaultdict(lambda: defaultdict(list)), defaultdict(list)
    for line in (
        line for line in [*h.lines["computed"], *h.lines["owned"]] if "/" in line["worker"]
    ):
        steps[line["case"], line["step"]][line["what"]].append(line)
    for (case, _), lines in steps.items():
        owned = [(cell, line["worker"]) for line in lines["owned"] for cell in _cells(line)]
        if len(owner := dict(owned)) == len(owned) and len(workers := {*owner.values()}) > 1:
            tasks = (line for line in lines["computed"] if line["worker"] in workers)
            seen[case].append(
                any(
                    owner.get(cell, line["worker"]) != line["worker"]
                    for line in tasks
                    for cell in _cells(line)
                )
            )
    return seen


@promises("86, 87")
def ghost_zones(h: History, count: Counter) -> Iterator[Break]:
    """By the kernels' own log, workers compute each other's cells in a job with ghost zones, and
    not in one without."""
    for case, shared in shared_steps(h).items():
        depth = h.specs[case]["ghost_zones"]
        count.update({"sampled steps with them": sum(shared), "without": shared.count(False)})
        if 2 * sum(shared) > len(shared):
            count.update(
                {
                    "jobs mostly with them": 1,
                    "their rollbacks": len(h.of(case, "resumed")),
                    "their patches": len(h.of(case, "patched")),
                }
            )
            if depth == 1 and len(shared) >= 5:
                yield Break(
                    f"{case} had ghost zones in {sum(shared)} of {len(shared)} steps, although "
                    "they were turned off"
                )
        elif depth and depth > 1 and len(shared) >= 5 and sum(shared) < 2:
            yield Break(
                f"{case} was to share an exchange among {depth} launches, but had ghost zones in "
                f"{sum(shared)} of {len(shared)} steps"
            )


@promises("89-91")
def mpi_files(h: History, count: Counter) -> Iterator[Break]:
    """A finished MPI job, and its reference run, leave the names, modes and contents that Open
    MPI does."""
    for line in (line for line in h.lines["ranks"] if line["files"] is not None):
        right = h.expected[line["job"]]
        count.update(
            jobs=1,
            files=len(line["files"]),
            rollbacks=len(h.of(line["job"], "resumed")),
            patches=len(h.of(line["job"], "patched")),
        )
        for run, files in (("job", line["files"]), ("reference run", right["reference"]["files"])):
            if wrong := sorted({name for name, _ in files.items() ^ right["files"].items()}):
                yield Break(
                    f"{line['job']}: {len(wrong)} files of the {run} are not Open MPI's: "
                    f"{wrong[:12]}"
                )


@promises("92")
def mpi_prints(h: History, count: Counter) -> Iterator[Break]:
    """Each driver shows an unbroken stretch of each rank's lines under Open MPI, and together
    they show them all."""
    for line in (line for line in h.lines["ranks"] if line["printed"]):
        count["drivers"] += len(line["printed"])
        for rank, right in h.expected[line["job"]]["printed"].items():
            stretches = [each[rank] for each in line["printed"] if rank in each]
            shown = Counter(text for each in stretches for text in each)
            count.update(
                {"lines": len(shown), "repeated by a later driver": shown.total() - len(shown)}
            )
            if any(
                each[0] not in right or each != right[right.index(each[0]) :][: len(each)]
                for each in stretches
            ):
                yield Break(
                    f"{line['job']}: a driver repeated, skipped or altered lines of rank {rank}"
                )
            elif line["files"] is not None and (
                lost := [text for text in right if text not in shown]
            ):
                yield Break(
                    f"{line['job']}: no driver showed {len(lost)} lines of rank {rank}, from "
                    f"`{lost[0]}`"
                )


@promises("1, 71, 90, 98")
def finished_files(h: History, count: Counter) -> Iterator[Break]:
    """A worker that wakes after its job has finished changes none of that job's files."""
    for line in (line for line in h.lines["woken"] if line["before"]):
        count["wakings"] += 1
        if changed := sorted({name for name, _ in line["before"].items() ^ line["after"].items()}):
            yield Break(
                f"{line['worker']} woke at {h.at(line['woke'])}, after {line['job']} had "
                f"finished, and changed {changed[:12]}"
            )
