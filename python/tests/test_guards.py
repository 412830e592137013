"""Guards run Python code, in which Ctrl-C can strike."""

import pytest

from stencil._capture.guards import Guards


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
