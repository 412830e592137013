"""An unchanged script with a State is told in a rerun that its kernel which uses ctypes differs."""

from _kit import NoCase, loop, main

KERNEL = """
import ctypes
def force(u):
    u += %s(-3)
"""
BODY = """
job.launch(force, write(u))
job.wait()
if step == 10 and not os.path.exists(__file__ + ".stopped"):
    open(__file__ + ".stopped", "w").close()
    os._exit(9)
"""


def find(case):
    case.up("--controllers", "1")
    broken = []
    for name, function in {"control": "abs", "library": "ctypes.CDLL(None).abs"}.items():
        script = case.write(f"case_{name}.py", loop(KERNEL % function, "", BODY, steps=20))
        first, result = (case.run(script, "--name", name) for _ in range(2))
        is_told = "has other code" in result.err
        if first.answer or result.answer != ["60.0"] or (is_told and name == "control"):
            raise NoCase(f"`{name}` went wrong in another way: {first}, then {result}")
        broken += [f"`{name}` was said to differ"] * is_told
    return broken


main(find)
