"""A State shares something with the script that nothing writes to, and the loop makes no points."""

from _kit import NoCase, loop, main

BEFORE = """
import array, copy, datetime, xarray
monthly, phases = [np.zeros(3) for month in range(12)], [{"dt": 1}, {"dt": 2}]
winds = xarray.DataArray(np.ones(2), dims="x", coords={"depth": 5.0})
alike = [xarray.DataArray([1.0], attrs={"levels": [1, 2]}) for month in range(12)]
days = {datetime.date(2000, 1, it): (alike[0] * it).assign_attrs(levels=[1, 2]) for it in (1, 2)}
masked = [np.ma.array([1.0, month], mask=[0, 1], fill_value=1e20) for month in range(12)]
columns = [array.array("d", [month]) for month in range(12)]
tables = {"heat": (heat := np.zeros(5)), "salt": np.zeros(5)}
"""
FORMS = {
    "control": "copy.deepcopy([monthly[3], phases[1], winds[:1]])",
    "equal_item": "monthly[3]",
    "other_item": "phases[1]",
    "librarys_item": "columns[3]",
    "selection": "winds[:1]",
    "attribute": "alike[step].copy(False, [2.0])",
    "attribute_by_date": "days[min(days)].copy(False, [2.0])",
    "fill_value_in_a_list": "state.held + masked[step]",
    "several_names": "[heat, len(tables)]",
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
