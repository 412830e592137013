"""Finds where two runs first differ."""

from dataclasses import dataclass
from itertools import zip_longest

from stencil._check.trace import Event

_ROUNDING = 1e-5
"""How far a sum of subtotals may move with the tiling, as a share of their magnitudes."""


@dataclass(frozen=True)
class Difference:
    """The first output that differs."""

    job: str
    kernel: str
    iteration: int
    what: str
    partition: int | None = None
    field: str | None = None
    is_reduced: bool = False


def first_difference(
    wanted: list[Event], got: list[Event], is_retiled: bool = False, may_round: bool = False
) -> Difference | None:
    """Compares the outputs of one job in two runs. On other tiles, only totals are compared."""
    for ours, theirs in zip_longest(_whole(wanted), _whole(got), fillvalue=Event()):
        place = (ours or theirs)["job"], (ours or theirs)["kernel"], (ours or theirs)["iteration"]
        if _launch(ours) != _launch(theirs):
            return Difference(*place, "was not issued in both runs" if theirs else "did not run")
        for field, digests in ours["fields"].items():
            for tile, digest in digests.items():
                if theirs["fields"][field].get(tile, digest) != digest:
                    return Difference(*place, f"gave another `{field}`", int(tile), field)
        for tile, terms in () if is_retiled else ours["terms"].items():
            if (other := theirs["terms"].get(tile)) != terms:
                return Difference(*place, f"reduced to {other}, not {terms}", int(tile), None, True)
        for at, (total, other) in enumerate(zip(ours["totals"], theirs["totals"], strict=True)):
            magnitude = sum(abs(it[at]) for it in ours["terms"].values() if abs(it[at]) < 1e308)
            slack = _ROUNDING * magnitude if may_round and type(total) is float else 0
            if total != other and not abs(total - other) <= slack:
                return Difference(*place, f"reduced to {other}, not {total}", is_reduced=True)
    return None


def _whole(events: list[Event]) -> list[Event]:
    """Drops all but the last part of each upload, since the parts follow the tiling."""
    pairs = zip_longest(events, events[1:], fillvalue=Event())
    return [it for it, then in pairs if it["kernel"] != "upload" or _launch(it) != _launch(then)]


def _launch(event: Event) -> object:
    return event and (event["kernel"], event["iteration"], [*event["fields"]], len(event["totals"]))
