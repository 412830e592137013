"""Counts, from a record, the situations that an audit must have met before it shows anything.

That a fault was injected is not enough: each count needs a sign of its effect on a job.
"""

import itertools
from collections import Counter, defaultdict
from collections.abc import Iterable

from checks.answers import shared_steps
from history import History, when

EFFECT_S = 15  # How long a job may take to notice a fault.


def _rollbacks(h: History, job: str) -> list[dict]:
    """Those for a lost worker or machine, and not for a retry or a suspension."""
    return [e for e in h.of(job, "resumed") if not e["reason"].startswith("it was")]


def _names(event: dict, hosts: list[str]) -> bool:
    return any(host in event["reason"] for host in hosts)


def _was_survived(h: History, fault: dict) -> bool:
    """Whether a job rolled back for the fault's machines, and then got further."""
    return any(
        0 < when(e) - fault["t"] < EFFECT_S
        and _names(e, fault["targets"])
        and any(later["index"] > e["index"] for later in h.of(job, "committed"))
        for job in h.case_of
        for e in _rollbacks(h, job)
    )


def _has_moved_work(h: History, drain: dict) -> bool:
    return any(
        drain["began"] < when(e) < drain["t"] and _names(e, [drain["machine"]])
        for job in h.case_of
        for e in h.of(job, "patched")
    )


def _overlapping_tasks(h: History) -> Counter:
    """By case, the sampled tasks that ran while another did on the same worker."""
    by_worker = defaultdict(list)
    for line in sorted(h.lines["slept"], key=lambda line: line["t"]):
        by_worker[line["case"], line["worker"]].append(line)
    return Counter(
        case
        for (case, _), lines in by_worker.items()
        for first, second in itertools.pairwise(lines)
        if second["t"] - second["detail"] / 1e6 < first["t"]
    )


def _recalls(h: History) -> int:
    """Every controller logs a decision, so each job's are counted in the log that has most."""
    most: Counter = Counter()
    for (job, _), count in Counter((it["job"], it["log"]) for it in h.lines["recall"]).items():
        most[job] = max(most[job], count)
    return most.total()


def occurred(h: History) -> dict[str, int]:
    def rollbacks(jobs: Iterable[str]) -> int:
        return sum(len(_rollbacks(h, job)) for job in jobs)

    def finished(kind: str) -> list[str]:
        return [job for job in h.case_of if h.spec(job)["kind"] == kind and h.of(job, "finished")]

    def survived(kind: str) -> list[dict]:
        return [it for it in h.lines["fault"] if it["kind"] == kind and _was_survived(h, it)]

    overlapping, shared = _overlapping_tasks(h), shared_steps(h)
    woken = [
        line
        for line in h.lines["woken"]
        if line["alive"]
        and any(line["began"] < when(e) < line["woke"] for e in _rollbacks(h, line["job"]))
    ]
    woken_in = Counter(h.spec(line["job"])["kind"] for line in woken)
    return {
        "sampled tasks that ran beside another on their worker": overlapping.total(),
        "rollbacks of jobs with such tasks": rollbacks(overlapping),
        "recalls of grants": _recalls(h),
        "sampled steps with ghost zones": sum(map(sum, shared.values())),
        "rollbacks of jobs with ghost zones": rollbacks(
            case for case, steps in shared.items() if 2 * sum(steps) > len(steps)
        ),
        "machines replaced under a job in steady churn": len(survived("steady_churn")),
        "zones that lost power under a job": sum("zone" in it for it in survived("power_loss")),
        "zones that stayed dead under a job": len(survived("zone_stays_dead")),
        "losses of every preemptible machine": len(survived("preemptible_stay_dead")),
        "drains that moved work and ended safe": sum(
            line["safe"] and _has_moved_work(h, line) for line in h.lines["drained"]
        ),
        "nodes that left after a notice": sum(line["code"] == 0 for line in h.lines["notice"]),
        "tasks that woke before a write, after a rollback": woken_in["filed"],
        "tasks that a worker says were fenced": sum(
            "worker" in it["log"] and it["log"].endswith(".log") for it in h.lines["fenced"]
        ),
        "workers with MPI ranks that woke after a rollback": woken_in["mpi"],
        "writers that woke after their job had finished": sum(bool(it["before"]) for it in woken),
        "rollbacks of MPI jobs that finished": rollbacks(finished("mpi")),
        "rollbacks of coupled jobs with meshes that finished": rollbacks(finished("coupled")),
    }
