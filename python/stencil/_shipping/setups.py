"""Calls a set-up function, and notes how a host can repeat that call on the same packages."""

import hashlib
import os
from collections.abc import Callable, Sequence
from types import FunctionType
from typing import Any

from stencil import _native
from stencil._capture import introspect, pytrees
from stencil._capture.introspect import ABSENT
from stencil._capture.packages.view import is_users_code
from stencil._shipping import fortran_state, mapped
from stencil._shipping.fingerprints import fingerprint
from stencil._shipping.packages import pairing
from stencil._shipping.packages.changes import Changes, expectation
from stencil._shipping.packages.pairing import Place
from stencil._shipping.packages.survey import SetUp, Survey, changed_builtins
from stencil._shipping.passes import Setup, pickle_all
from stencil._shipping.pickler import Pickler
from stencil._shipping.reach import Reach, Ship, Uncompared


def call(name: str, function: Callable[[], object], earlier: Sequence[Setup], ship: Ship) -> Setup:
    """Calls `function`, which follows the `earlier` ones."""
    reach = Reach()
    changes = pickle_all(name, function, earlier, reach, _keep_here, is_launch=False).changes
    # The function must go on finding the objects of this moment.
    changes.survey.updates = -1
    scope, arrays = changes.scope(), list[_native.Memory]()

    def ship_and_keep(memory: _native.Memory) -> bytes:
        arrays.append(memory)
        return ship(memory)

    sent = _alone(changes, Reach(reach.words), ship_and_keep).out.getvalue()
    mark = fingerprint(
        _alone(changes, Reach(reach.words, sends_caches=False), _keep_here).trace, b""
    )
    before = _state(changes.survey, changes.unsent | changes.left_out, _is_users)
    builtins, descriptors = changed_builtins(), introspect.descriptors()

    with pytrees.setting_up():
        found = fortran_state.call_setup(function)

    opened = introspect.opened_since(descriptors)
    assigned = [
        name for name, it in changed_builtins().items() if builtins.get(name, ABSENT) is not it
    ]
    after = Survey((), assigned, before, is_after_call=True)
    made = [it for it in after.differences if after.key(it) not in before.unsent]
    left = _state(after, {*after.differences} - {*made}, _is_users_function)

    pickler = _alone(function, Reach(located=changes.located), ship)
    addresses = mapped.addresses([*pickler.trace, *map(after.value, made)], opened | {os.getpid()})
    compared = [it for it in made if it[0] not in after.stateful or not after.is_private(it)]
    digest = pickler.digest(function)[0]
    key = hashlib.sha256(digest + sent).digest()
    parts = key, sent, expectation(after, compared), tuple(dict(after.modules)), addresses
    circumstances = Uncompared(parts, hashlib.sha256(mark.data).digest())
    return Setup(function, digest, changes.located, scope, circumstances, arrays, found, left)


def _state(survey: Survey, unsent: set[Place], is_sent_again: Callable[[Any], bool]) -> SetUp:
    partners = pairing.after_sending(survey.table, survey.partners, unsent, is_sent_again)
    state = SetUp(
        frozenset(survey.packages), frozenset(survey.builtins), partners, survey.table.things
    )
    rest = Survey((), (), state, is_after_call=False)
    return state._replace(unsent={*map(rest.key, rest.differences)})


def _alone(thing: Any, reach: Reach, ship: Ship) -> Pickler:
    while True:
        if isinstance(thing, Changes):
            reach.located = thing.located
            thing.dump(pickler := Pickler(reach, ship), is_for_launch=False)
        else:
            (pickler := Pickler(reach, ship)).dump(thing)
        if pickler.is_final():
            return pickler


def _keep_here(_: _native.Memory) -> bytes:
    return b""


def _is_users(thing: Any) -> bool:
    """Each launch sends these as they are then, with the attributes that its kernel names."""
    return is_users_code(thing) or is_users_code(type(thing))


def _is_users_function(thing: Any) -> bool:
    """A call that reaches the user's classes is repeated for each snapshot, so those can stay."""
    return type(thing) is FunctionType and is_users_code(thing)
