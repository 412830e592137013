"""The script keeps a NetCDF file open, and adds a record in each step. Its rerun adds those again."""

from _kit import loop, main

BEFORE = """
import netCDF4
if not os.path.exists("series.nc"):
    with netCDF4.Dataset("series.nc", "w", format="NETCDF3_CLASSIC") as file:
        file.createVariable("x", "i4", [file.createDimension("time").name])
file = netCDF4.Dataset("series.nc", "a")
"""
BODY = """
job.launch(add, write(u), 1.0)
file["x"][len(file["x"])] = step
file.sync()
if step == 2 and "die" in sys.argv:
    job.wait()
    os._exit(9)
"""


def find(case):
    answer = 'len(file["x"])'
    script = case.write("model.py", loop(BEFORE, None, BODY, answer, steps=5))
    case.up("--controllers", "1")
    case.run(script, "--name", "job", "--", "die")
    found = case.run(script, "--name", "job")
    is_wrong = found.code == 0 and found.answer != ["5"]
    return [f"it has {found.answer[0]} records, and plain Python gives 5"] if is_wrong else []


main(find)
