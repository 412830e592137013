"""Reads a record, and indexes its events and the copies on its disks."""

import json
import multiprocessing
import os
import re
from collections import Counter, defaultdict
from dataclasses import dataclass
from datetime import datetime

import cases
import oracle
import ranks
from lab import DAY_S

BOUND_S = 60
SLACK_S = 0.05  # Between the leader's clock, in whole milliseconds, and the file system's.
FIRST_PAGE = 1 << 63
ENDED = ("finished", "cancelled", "failed")
# The fields that every checkpoint must hold, by their order of declaration.
FIELDS = {
    "fused": {0, 2},
    "bulk": {0, 1, 2},
    "fold": {*range(8)},
    "uneven": {0, 1},
    "graph": {0},
    "forced": {0},
    "laden": {0, 1},
    "filed": {0},
    "zoned": {0},
    "driven": {0},
    "coupled": {0},
    "mpi": {0},
}
READ_FILES = (*cases.FORCED, "filed")
FALLING_BACK = "provisional checkpoint is out of reach"
NEVER = float("inf")
DECISION = re.compile(
    r'(\d{4}-\S+Z) .* decision="(provisional|rollback)" job="([^"]+)" iteration=(\d+)\n'
)


def true_time(t):
    """Clocks are only ever wrong by whole days."""
    return t - DAY_S * round((t - History.began) / DAY_S)


def when(event):
    return true_time(event["time_ms"] / 1000)


def _expected(job):
    path, spec, *wanted = job
    if not path.exists() or json.loads(path.read_text()).get("for") != wanted:
        right = ranks.expected(spec) if spec["kind"] == "mpi" else oracle.expected(spec, *wanted)
        path.write_text(json.dumps(right | {"for": wanted}))
    return json.loads(path.read_text())


@dataclass
class Copy:
    machine: str
    born: float
    gone: float = NEVER
    cause: str = ""


class History:
    """A record, as lists of lines by their `what`. `doctor.py` alters those lists, and calls
    `index` again."""

    @classmethod
    def read(cls, folder):
        self = cls()
        self.folder, self.lines = folder, defaultdict(list)
        for line in map(json.loads, (folder / "record.jsonl").read_text().splitlines()):
            self.lines[line["what"]].append(line)
        cls.began = self.lines["audit"][0]["t"]
        self.specs = {line["spec"]["case"]: line["spec"] for line in self.lines["case"]}
        for case in self.specs:
            for text in self._text(folder / "jobs" / case / "answers.jsonl").splitlines():
                line = json.loads(text)
                self.lines["answer"].append({"case": case, **line, "t": true_time(line["t"])})
            for text in self._text(folder / "jobs" / case / ".stencil-tasks.log").splitlines():
                t, worker, what, step, detail = text.split()
                self.lines[what].append(
                    {
                        "what": what,
                        "t": true_time(float(t)),
                        "case": case,
                        "worker": worker,
                        "step": int(step),
                        "detail": int(detail),
                    }
                )
        for path in [*folder.glob("logs/*"), *folder.glob("jobs/*/driver-*.log")]:
            self.lines["log"].append({"name": path.name})
            for text in re.findall(
                r".*(?:panicked|PanicException|killed by signal (?:4|6|7|8|11)\b).*",
                self._text(path),
            ):
                self.lines["panic"].append({"log": path.name, "text": text[:400]})
            for _ in re.findall(
                r"(?m)^error: cannot write to \S+/node: No space left on device", self._text(path)
            ):
                self.lines["no room"].append({"log": path.name})
            for _ in re.findall("fenced a task", self._text(path)):
                self.lines["fenced"].append({"log": path.name})
            for job in re.findall(r'job `([^`]+)`.*decision="recall"', self._text(path)):
                self.lines["recall"].append({"log": path.name, "job": job})
            for stamp, what, job, iteration in DECISION.findall(self._text(path)):
                t = true_time(datetime.strptime(stamp, "%Y-%m-%dT%H:%M:%S.%f%z").timestamp())
                self.lines["decision"].append(
                    {"decision": what, "job": job, "iteration": int(iteration), "t": t}
                )
        exported = defaultdict(set)
        for line in self.lines["export"]:
            exported[line["case"]] |= {line.get("iteration", 0)} - {0}
        self.index()
        steps = Counter()
        for job, case in self.case_of.items():
            steps[case] = max(
                [steps[case], *(event["iteration"] + 2 for event in self.events[job])]
            )
        jobs = [
            (
                folder / "jobs" / case / "expected.json",
                spec,
                sorted(exported[case]),
                steps[case] or 1,
            )
            for case, spec in self.specs.items()
        ]
        with multiprocessing.Pool(min(8, len(os.sched_getaffinity(0)))) as pool:
            self.expected = dict(zip(self.specs, pool.map(_expected, jobs, 1), strict=False))
        return self

    @staticmethod
    def _text(path):
        return path.read_text(errors="replace") if path.exists() else ""

    def index(self):
        lines = self.lines
        self.case_of = {line["job"]: line["case"] for line in lines["job"]}
        by_index = defaultdict(dict)
        for line in lines["event"]:
            by_index[line["job"]].setdefault(line["event"]["index"], line["event"])
        self.events = {
            job: [by_index[job][n] for n in sorted(by_index[job])] for job in self.case_of
        }
        self.ids, self.partitions = defaultdict(set), {}
        for job in (job for line in lines["status"] for job in line["jobs"]):
            self.ids[job["name"]].add(job["id"])
            self.partitions[job["name"]] = max(
                job["partitions"], self.partitions.get(job["name"], 0)
            )
        self.copies, self.contents, self.tags, held = (
            defaultdict(lambda: defaultdict(list)),
            {},
            {},
            {},
        )
        for line in sorted(
            [*lines["born"], *lines["gone"], *lines["read"]], key=lambda line: line["t"]
        ):
            pack, machine = tuple(line["pack"]), line["machine"]
            if line["what"] == "born":
                held[pack, machine] = Copy(machine, line["at"])
                self.copies[pack[0]][pack].append(held[pack, machine])
            elif line["what"] == "gone" and (pack, machine) in held:
                held[pack, machine].gone, held[pack, machine].cause = line["t"], line["cause"]
            elif line["what"] == "read" and line["partitions"] is not None:
                self.contents[pack] = line["partitions"]
                if "tag" in line:  # Earlier records have none.
                    self.tags[pack] = line["tag"]
            elif line["what"] == "read" and (pack, machine) in held:
                held[pack, machine].born = NEVER
        self.decided = defaultdict(list)
        for line in lines["decision"]:
            self.decided[line["decision"], line["job"], line["iteration"]].append(line["t"])
        self._saved = {}
        return self

    def of(self, job, *kinds):
        return [event for event in self.events[job] if event["event"] in kinds]

    def spec(self, job):
        return self.specs[self.case_of[job]]

    def at(self, t):
        return f"{t - self.began:.1f} s"

    def job_copies(self, job):
        return self.copies[min(self.ids[job])] if self.ids[job] else {}

    def saved(self, job):
        """For each acknowledgement: its event, its packs, and until when they are needed."""
        if job not in self._saved:
            by_checkpoint, sources, found = defaultdict(lambda: defaultdict(list)), {}, []
            for pack in self.job_copies(job):
                by_checkpoint[pack[1]][pack[3]].append(pack)
            acks = self.of(job, "checkpoint_saved")
            cancels = [
                line["began"]
                for line in self.lines["request"]
                if line["verb"] == "cancel" and line["target"] == job
            ]
            end = min([*map(when, self.of(job, "finished")), *cancels, NEVER])
            for ack, until in zip(acks, [*map(when, acks[1:]), NEVER], strict=False):
                sources = {id: packs for id, packs in sources.items() if id not in ack["left_out"]}
                if not by_checkpoint[ack["checkpoint"]] and (packs := self.provisional(job, ack)):
                    sources |= {0: packs}
                sources |= by_checkpoint[ack["checkpoint"]]
                if self.spec(job)["kind"] == "laden" and 1 not in {*sources, *ack["left_out"]}:
                    for id, fields in sorted(by_checkpoint.items()):
                        if 1 in fields and self.was_provisional(job, id, ack):
                            sources[1] = fields[1]
                found.append((ack, sources, min(until, end)))
            self._saved[job] = found
        return self._saved[job]

    def holds_step(self, job, pack, iteration):
        """Whether a pack of a model that reads files has the state after that many iterations.

        A checkpoint may also lie inside the next, after one of its launches, where the driver
        waits for a value.
        """
        stages = (0, 1, 8) if self.spec(job)["kind"] == "filed" else (0, 8)
        return self.tags.get(pack) in [
            cases.tag(self.spec(job), iteration, stage) for stage in stages
        ]

    def provisional(self, job, event):
        """The packs of the provisional checkpoint that a save inherits, or a rollback uses, if
        there is one.

        A controller must have logged it for the iteration of `event`, after the packs were whole
        and before that event. It counts only in a job that reads files and has said, since its
        last save, that it could not save; and only if it is newer than that save, and has not
        failed. The waits of a `laden` job make provisional ones unsaid, but only with three copies.
        """
        acks = [ack for ack in self.of(job, "checkpoint_saved") if ack["index"] < event["index"]]
        last = acks[-1] if acks else {"index": -1, "checkpoint": -1, "iteration": -1}
        notices = [
            e
            for e in self.of(job, "checkpoint_failed")
            if last["index"] < e["index"] < event["index"]
        ]
        kind, copies_min = self.spec(job)["kind"], 1 if notices else 3
        # A save may also inherit one that was cut after the last task of the iteration before.
        steps = {event["iteration"], event["iteration"] - (event["event"] != "resumed")}
        logged = [
            (n, t) for n in steps for t in self.logged_provisional(job, event | {"iteration": n})
        ]
        if kind not in READ_FILES or not (notices or kind == "laden") or not logged:
            return None
        failed = {
            int(id)
            for e in notices
            for id in re.findall(r"checkpoint (\d+) was not saved", e["reason"])
        }
        by_checkpoint = defaultdict(list)
        for pack, copies in self.job_copies(job).items():
            is_newer = (
                last["checkpoint"] < pack[1] < event.get("checkpoint", FIRST_PAGE)
                and event["iteration"] >= last["iteration"]
            )
            is_stored = (
                len({copy.machine for copy in copies if copy.born < when(event)}) >= copies_min
            )
            if (
                is_newer
                and pack[1] not in failed
                and self.holds_step(job, pack, event["iteration"])
                and is_stored
            ):
                by_checkpoint[pack[1]].append(pack)
        whole = [
            id
            for id, packs in by_checkpoint.items()
            if len({p for pack in packs for p in self.contents[pack]}) == self.partitions[job]
            and any(
                self.holds_step(job, packs[0], n) and self.whole_at(job, packs) < t + SLACK_S
                for n, t in logged
            )
        ]
        # A slow controller's line can follow a newer try at that iteration, which was then dropped.
        kept = [
            id
            for id in whole
            if not any(self.was_deleted(job, pack, when(event)) for pack in by_checkpoint[id])
        ]
        return by_checkpoint[max(kept or whole)] if whole else None

    def logged_provisional(self, job: str, event: dict) -> list[float]:
        """When controllers logged a provisional checkpoint of the event's iteration, before it.

        An event bears the time of its proposal, and an acknowledgement may then still be in
        flight. So the first log line of a rollback marks its place, if there is one.
        """
        step, t = event["iteration"], when(event)
        if event["event"] == "resumed":
            later = [when(e) for e in self.of(job, "resumed") if e["index"] > event["index"]]
            until, lines = min(later, default=NEVER), self.decided["rollback", job, step]
            t = min((moment for moment in lines if t <= moment < until), default=t)
        return [moment for moment in self.decided["provisional", job, step] if moment <= t]

    def whole_at(self, job: str, packs: list) -> float:
        """When each of the packs first had a copy."""
        return max(min(copy.born for copy in self.job_copies(job)[pack]) for pack in packs)

    def was_deleted(self, job: str, pack: tuple, t: float) -> bool:
        """Stencil deletes the packs of a checkpoint that has failed or been rolled back, and keeps
        a provisional one's."""
        return not self.holders(job, pack, t) and all(
            copy.cause == "stencil" for copy in self.job_copies(job)[pack] if copy.born < t
        )

    def was_provisional(self, job, checkpoint, ack):
        """Whether that checkpoint was a provisional one before the save `ack`, which may then
        inherit its constant field."""
        events = (
            ack | {"checkpoint": checkpoint + 1, "iteration": step}
            for step in range(ack["iteration"] + 1)
        )
        return checkpoint < ack["checkpoint"] and any(
            packs[0][1] == checkpoint
            for packs in filter(None, (self.provisional(job, e) for e in events))
        )

    def holders(self, job, pack, t):
        return {copy.machine for copy in self.job_copies(job)[pack] if copy.born <= t < copy.gone}

    def packs_needed(self, job, t):
        now = [sources for ack, sources, until in self.saved(job) if when(ack) <= t < until]
        return [pack for sources in now for packs in sources.values() for pack in packs]

    def was_blind(self, since, until):
        return any(line["since"] < until and line["t"] > since for line in self.lines["blind"])
