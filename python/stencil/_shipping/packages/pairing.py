"""Pairs the objects in the driver's packages with those that a host has, and lists what differs.

Any pairing gives right answers, since a host assigns whatever differs within a pair, and is sent a
copy of each object that has no partner. A good one leaves little to send.
"""

from collections import Counter, defaultdict, deque
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from types import ModuleType
from typing import Any, NamedTuple

from stencil._capture.descriptions import Step
from stencil._capture.introspect import CACHED_FUNCTION, CODE
from stencil._capture.packages import view
from stencil._capture.packages.assigning import OWN, can_assign, can_refill
from stencil._capture.table import Path, Row, Table

Reference = int | str | bytes | None
"""The id of an object of the driver's, the value of an atom, or None for any other object."""
Place = tuple[int, Step]
"""The number of a row, and a step from it."""


class Partner(NamedTuple):
    """What a host has in the place of one object of the driver's."""

    path: Path
    own: Any
    children: dict[Step, Reference]
    is_imported: bool = True
    """Whether an import has made it, and not a set-up function or an earlier change."""


Partners = dict[int, Partner]
"""By the ids of the driver's objects, which whoever keeps this must keep alive."""


def unstable(first: Sequence[Row], second: Sequence[Row]) -> set[Place]:
    """The places in one fresh import at which another differs."""
    found: set[Place] = set()
    others, pending = {0: 0}, deque([0])
    while pending:
        number = pending.popleft()
        one, other = first[number], second[others[number]]
        found.update([(number, OWN)] if one[:2] != other[:2] else ())
        for step, child in one.children.items():
            twin = other.children.get(step)
            if not (isinstance(child, int) and isinstance(twin, int)):
                found.update([(number, step)] if child != twin else ())
            elif child not in others:
                others[child] = twin
                pending.append(child)
    return found


def with_import(
    table: Table, fresh: Sequence[Row], own: Collection[Place], known: Partners
) -> Partners:
    """Adds to `known` the partners in a fresh import. Each process keeps its `own` places."""
    mates, paths = _match(table, fresh, own, known)
    ids: dict[Any, Reference] = {theirs: id(table.things[ours]) for ours, theirs in mates.items()}
    found = {}
    for ours, theirs in mates.items():
        _, data, held = fresh[theirs]
        children = {step: ids.get(it) if type(it) is int else it for step, it in held.items()}
        if own:
            now = references(table, ours)
            children |= {step: now[step] for step in now if (theirs, step) in own}
            # If imports differ only in the order of its keys, other keys are the script's doing.
            has_own_keys = any((theirs, step) in own for step in held.keys() - now)
            if (theirs, OWN) in own and (has_own_keys or now.keys() == held.keys()):
                data = table.rows[ours].own
                children = {step: children.get(step, it) for step, it in now.items()}
        found[ids[theirs]] = Partner(paths[ours], data, children)
    return found | known  # type: ignore[return-value]


def _match(
    table: Table, fresh: Sequence[Row], own: Collection[Place], known: Partners
) -> tuple[dict[int, int], dict[int, Path]]:
    """Walks both tables in step. Objects that look alike have the first choice of each other."""
    mates: dict[int, int] = {}
    paths: dict[int, Path] = {}
    taken: set[int] = set()
    alike, unlike = deque[tuple[int, int, Path]]([(0, 0, ())]), deque[tuple[int, int, Path]]()
    while alike or unlike:
        ours, theirs, path = (alike or unlike).popleft()
        if ours in mates or theirs in taken:
            continue
        mates[ours], paths[ours] = theirs, path
        taken.add(theirs)
        for step, child in table.rows[ours].children.items():
            twin = fresh[theirs].children.get(step)
            if type(child) is not int or type(twin) is not int or child in mates or twin in taken:
                continue
            thing, row = table.things[child], table.rows[child]
            if row.kind != fresh[twin].kind or not _may_be_imported(thing, known):
                continue
            is_fixed = (twin, OWN) in own or (
                isinstance(thing, ModuleType) and row.own == fresh[twin].own
            )
            if is_fixed or _look_alike(table.rows, child, fresh, twin):
                alike.append((child, twin, (*path, step)))
            elif row.own == fresh[twin].own or can_refill(thing, fresh[twin].own, row.own):
                unlike.append((child, twin, (*path, step)))
    return mates, paths


def _may_be_imported(thing: Any, known: Partners) -> bool:
    if view.is_users_code(thing) or view.is_users_code(type(thing)):
        return False
    partner = known.get(id(thing))
    return partner is None or partner.is_imported or issubclass(type(thing), CODE)


def _look_alike(rows: Sequence[Row], ours: int, fresh: Sequence[Row], theirs: int) -> bool:
    one, other = rows[ours], fresh[theirs]
    if one.own != other.own or one.children.keys() != other.children.keys():
        return False
    pairs = ((child, other.children[step]) for step, child in one.children.items())
    return all(
        rows[a][:2] == fresh[b][:2] if type(a) is int and type(b) is int else a == b
        for a, b in pairs
    )


def references(table: Table, number: int) -> dict[Step, Reference]:
    """The children of a row."""
    children = table.rows[number].children.items()
    return {step: id(table.things[it]) if type(it) is int else it for step, it in children}


def compare(table: Table, partners: Partners) -> tuple[Partners, list[Place]]:
    """The partners that a host can make equal to the driver's objects, and where it must assign.

    An object that differs and cannot be changed, such as a tuple, loses its partner. So each of its
    holders differs in turn.
    """
    kept = {at: partners[id(it)] for at, it in enumerate(table.things) if at and id(it) in partners}
    steps = defaultdict[int, dict[Step, None]](dict)
    pending = [(at, step) for at, it in kept.items() for step in _differing(table, at, it)]
    holders = table.holders() if pending else []
    for number, step in pending:
        if number not in kept:
            continue
        steps[number][step], thing = None, table.things[number]
        own = kept[number].own, table.rows[number].own
        if not (can_refill(thing, *own) if step == OWN else can_assign(thing, step)):
            del kept[number]
            pending += holders[number]
    places = [(number, step) for number in sorted(steps.keys() & kept) for step in steps[number]]
    return {id(table.things[number]): it for number, it in kept.items()}, places


def _differing(table: Table, number: int, partner: Partner) -> Iterator[Step]:
    if table.rows[number].own != partner.own:
        yield OWN
    if (now := references(table, number)) != partner.children:
        steps = now | partner.children
        yield from (it for it in steps if now.get(it, ...) != partner.children.get(it, ...))


def is_reordered(table: Table, number: int, partner: Partner) -> bool:
    """Whether an object differs only as one does that was made from a set of strings."""
    if type(table.things[number]) is CACHED_FUNCTION or not any(_differing(table, number, partner)):
        return False
    ours = references(table, number).values()
    return len(ours) > 1 and Counter(ours) == Counter(partner.children.values())


def after_sending(
    table: Table,
    partners: Mapping[int, Partner],
    unsent: Collection[Place],
    is_sent_again: Callable[[Any], bool],
) -> Partners:
    """What a host has once it is like the driver in all but the `unsent` places."""
    left = defaultdict[int, list[Step]](list)
    for number, step in unsent:
        left[number].append(step)
    found: Partners = {}
    paths: dict[int, Path] = {0: ()}
    for number in (pending := [0]):
        row, old = table.rows[number], partners.get(id(table.things[number]))
        own, children = row.own, references(table, number)
        for step, child in row.children.items():
            if type(child) is not int or step in left[number]:
                continue
            if is_sent_again(table.things[child]):
                children[step] = None
            elif child not in paths:
                paths[child] = (*paths[number], step)
                pending.append(child)
        if old and left[number]:
            own = old.own if OWN in left[number] else own
            children = {step: it for step, it in children.items() if step not in left[number]}
            children |= {step: None for step in left[number] if step in old.children}
        is_imported = old is not None and old.is_imported
        found[id(table.things[number])] = Partner(paths[number], own, children, is_imported)
    return found
