"""An unchanged script with a State is told on resuming that its kernel differs."""

from _kit import NoCase, loop, main

KERNEL = """
table = np.arange(400.0).reshape(100, 4)
def force(u):
    u += state.profile.sum() + %s
"""
STEPS = {
    "control": ("table[0, 1]", "if not step: state.profile = table[1]"),
    "changing_array": ("0", "state.profile = table[step // 5]"),
}


def find(case):
    case.up("--controllers", "1")
    broken = []
    for name, (more, assignment) in STEPS.items():
        text = loop(KERNEL % more, "profile=None", f"{assignment}\njob.launch(force, write(u))")
        script = case.write(f"case_{name}.py", text)
        folder, first = case.exported_at(10, script, name)
        if folder is None:
            raise NoCase(f"no export: {first}")
        result = case.run(script, "--name", name, "--resume-from", folder)
        is_told = "has other code" in result.err
        if result.answer != case.plain(script) or (is_told and name == "control"):
            raise NoCase(f"`{name}` went wrong in another way: {result}")
        broken += [f"`{name}` was said to differ"] * is_told
    return broken


main(find)
