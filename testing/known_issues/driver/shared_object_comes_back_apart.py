"""A State shares memory with the script in a way that is not seen. After a rerun, a write misses it."""

from _kit import loop, main, run_again

BEFORE = """
import functools
table = np.ones((2, 4))
class Probe:
    gain = 1.0
probes = (lambda it: lambda: it)([Probe(), Probe()])
@functools.cache
def load():
    return np.ones((2, 4))
"""
BODY = """
if not step:
    %s
if step == 65:
    %s[...] += 1
job.launch(add, write(u), state.rows[0.5][1])
"""
FORMS = {
    "control": ("{}", "state.rows[0.5] = table[0]", "table"),
    "cached": ("{}", "state.rows[0.5] = load()[0]", "load()"),
}
SCRIPTS = {name: loop(BEFORE, f"rows={it[0]}", BODY % it[1:]) for name, it in FORMS.items()}
SCRIPTS["equal_members"] = loop(
    BEFORE,
    "probes={*probes()}",
    """
    if step == 65:
        probes()[0].gain = 2.0
    job.launch(add, write(u), sum(it.gain for it in state.probes))
    """,
)


def find(case):
    case.up("--controllers", "1")
    return run_again(case, SCRIPTS)


main(find)
