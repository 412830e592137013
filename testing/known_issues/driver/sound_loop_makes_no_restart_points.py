"""A State shares something with the script that nothing writes to, and the loop makes no points."""

from _kit import NoCase, loop, main

BEFORE = """
import copy, xarray
monthly = [np.full(3, month) for month in range(12)]
masked = np.ma.array([1.0, 2.0], mask=[0, 1], fill_value=1e20)
labelled = xarray.DataArray(np.ones(2), dims="x", coords={"depth": 5.0})
"""
FORMS = {
    "control": "copy.deepcopy([monthly[3], masked * 2, labelled * 2])",
    "item": "monthly[3]",
    "fill_value": "state.held + masked * step",
    "coordinate": "state.held + labelled",
}


def find(case):
    broken = []
    for name, held in FORMS.items():
        text = loop(BEFORE, "held=0", f"state.held = {held}", steps=3)
        result = case.run(case.write(f"case_{name}.py", text))
        has_warned = "must repeat these steps" in result.err
        if result.code != 0 or (name == "control" and has_warned):
            raise NoCase(f"`{name}` failed: {result}")
        broken += [f"`{name}` makes no restart points"] * has_warned
    return broken


main(find)
