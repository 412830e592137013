"""The script keeps a NetCDF file open, and adds a record in each step. Its rerun adds those again."""

from _scripts import loop
from kit import main, up, write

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


def case():
    script = write("model.py", loop(BEFORE, None, BODY, 'len(file["x"])', steps=5))
    cluster = up("--controllers", 1)
    cluster.run("run", script, "--name", "job", "--", "die")
    found = cluster.run("run", script, "--name", "job")
    if found.code == 0 and found.answer != ["5"]:
        return f"it has {found.answer[0]} records, and plain Python gives 5"


main(case)
