"""Guards run Python code, in which Ctrl-C can strike."""

import functools
import gc
import signal
import sys

import numpy as np
import pytest

import stencil
from stencil._capture.guards import Guards
from stencil._capture.interrupts import WeakKeys, WeakValues


class Subject:
    error = None

    def look(self, *_):
        if self.error:
            raise self.error
        return 0

    size = property(look)
    __len__ = look

    def __iter__(self):
        return iter(())


KINDS = {
    "attribute": lambda guards, it: guards.attributes(it, "size"),
    "items": lambda guards, it: guards.items(it),
    "returns": lambda guards, it: guards.returns(it, it.look, 0),
}


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("failure", [ValueError, SystemExit])
def test_an_interrupt_inside_a_guard_is_not_lost(kind, failure):
    guards, subject = Guards(), Subject()
    KINDS[kind](guards, subject)
    assert guards.hold()
    subject.error = KeyboardInterrupt
    for call in (guards.hold, guards.take_broken, lambda: guards.attributes(subject, "size")):
        with pytest.raises(KeyboardInterrupt):
            call()
    subject.error = failure
    assert not guards.hold()
    assert guards.take_broken() == [subject]


class Stopper:
    def stop(self, number, frame):
        signal.signal(number, signal.SIG_IGN)
        raise TimeoutError

    def __call__(self, number, frame):
        del frame
        raise TimeoutError


def leave(number, frame):
    del number, frame
    sys.exit(1)


def forget(code, number, frame):
    number, frame = code, None  # noqa: F841
    sys.exit(number)


HANDLERS = [
    (functools.partial(forget, 1), SystemExit),
    (leave, SystemExit),
    (lambda *_: sys.exit(1), SystemExit),
    (functools.partial(lambda code, number, frame: sys.exit(code), 1), SystemExit),
    (Stopper().stop, TimeoutError),
    (Stopper(), TimeoutError),
]


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize(("handler", "error"), HANDLERS)
def test_nor_is_what_the_scripts_own_handler_raises(kind, handler, error):
    class Signalled(Subject):
        error = property(lambda _: signal.raise_signal(signal.SIGUSR1))

    guards, subject = Guards(), Subject()
    KINDS[kind](guards, subject)
    subject.__class__, before = Signalled, signal.getsignal(signal.SIGUSR1)
    try:
        for call in (guards.hold, guards.take_broken, lambda: guards.attributes(subject, "size")):
            signal.signal(signal.SIGUSR1, handler)
            with pytest.raises(error):
                call()
    finally:
        signal.signal(signal.SIGUSR1, before)


def test_nor_if_that_drops_its_frame_and_removes_itself():
    def vanish(number, frame):
        del frame
        signal.signal(number, before)
        raise TimeoutError

    class Signalled(Subject):
        error = property(lambda _: signal.raise_signal(signal.SIGUSR1))

    guards, subject = Guards(), Subject()
    guards.attributes(subject, "size")
    subject.__class__, before = Signalled, signal.signal(signal.SIGUSR1, vanish)
    with stencil.Job(reference=True), pytest.raises(TimeoutError):
        guards.hold()


def test_nor_if_that_was_set_within_the_job():
    def vanish_later(number, frame):
        frame = None  # noqa: F841
        set_handler(number, before)
        raise TimeoutError

    class Signalled(Subject):
        error = property(lambda _: signal.raise_signal(signal.SIGUSR1))

    guards, subject, set_handler = Guards(), Subject(), signal.signal
    guards.attributes(subject, "size")
    with stencil.Job(reference=True), pytest.raises(TimeoutError):
        subject.__class__, before = Signalled, set_handler(signal.SIGUSR1, vanish_later)
        guards.hold()
    assert signal.getsignal(signal.SIGUSR1) is before


def test_a_failed_lookup_in_an_enum_is_not_taken_for_a_handler():
    class Failing(Subject):
        error = property(lambda _: signal.Signals(-1))

    guards, subject = Guards(), Subject()
    guards.attributes(subject, "size")
    subject.__class__ = Failing
    assert not guards.hold()


def test_launches_run_no_weak_callback_in_which_python_would_ignore_an_interrupt():
    forcing, called = np.zeros(100_000), set()
    with stencil.Job(reference=True) as job:
        job.graph(1)
        # The garbage of other tests has callbacks too.
        gc.collect()
        sys.setprofile(lambda frame, *_: called.add(frame.f_code.co_qualname))
        try:
            for _ in range(4):
                forcing += 1
                work = stencil.scratch(np.zeros(3))
                job.launch(lambda: work.fill(forcing[0]))  # noqa: B023
        finally:
            sys.setprofile(None)
    assert not [it for it in called if it.startswith("Weak") and it.endswith(".remove")]


def test_weak_tables_forget_what_is_gone():
    keys, values, first, second = WeakKeys(), WeakValues(), Subject(), Subject()
    keys[first], keys[second], keys[first] = 1, 2, 3
    values["it"] = first
    values["it"] = second
    assert dict(keys) == {first: 3, second: 2}
    del first
    assert len(keys) == 1
    assert values.get("it") is second
    del keys[second], second
    assert values.get("it") is None
    assert not values._entries


def test_what_a_handler_raises_is_not_taken_for_a_failure_to_pickle():
    class Signalled:
        def __init__(self):
            # Only an object with a part that cannot be copied is asked to pickle itself.
            self.part = (it for it in ())

        def __reduce__(self):
            signal.raise_signal(signal.SIGUSR1)

    table = functools.cache(lambda: Signalled())
    thing, before = table(), signal.getsignal(signal.SIGUSR1)
    try:
        with stencil.Job(reference=True) as job:
            job.graph(1)
            for kernel in (lambda: print(thing), lambda: print(table())):
                signal.signal(signal.SIGUSR1, Stopper().stop)
                with pytest.raises(TimeoutError):
                    job.launch(kernel)
    finally:
        signal.signal(signal.SIGUSR1, before)


@pytest.mark.parametrize("kind", ["entry", "items"])
def test_a_guard_that_has_held_sees_a_store_by_specialised_bytecode(kind: str) -> None:
    def store(subject: Subject, value: object) -> None:
        subject.error = value

    store(subject := Subject(), None)
    for value in range(200):
        guards = Guards()
        getattr(guards, kind)(vars(subject), *(["error"] if kind == "entry" else []))
        assert guards.hold()
        store(subject, value)
        assert not guards.hold()
        assert not guards.hold()
        store(subject, None)
        assert guards.hold()
