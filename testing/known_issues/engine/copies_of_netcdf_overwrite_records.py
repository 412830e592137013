"""A C kernel keeps a classic NetCDF file open, and syncs it in each task. Two machines take turns, and nothing fails.

Each copy of the library has its own idea of the file, and writes over the other's records.
With `control`, each task closes the file.
"""

import os, sys
from pathlib import Path

import _kit
import netCDF4
import stencil

SOURCE = """#include <stddef.h>
#include <stencil.h>
int nc_open(const char *, int, int *), nc_put_var1_int(int, int, const size_t *, const int *), nc_sync(int), nc_close(int);
int report(stencil_task *task) {
  static int series;
  size_t at = task->iteration;
  int step = at, closes = CLOSES;
  if (step % 2 != task->partition) return STENCIL_OK;
  if ((closes || !series) && nc_open("series.nc", 1, &series)) return 1;
  return nc_put_var1_int(series, 0, &at, &step) || (closes ? nc_close : nc_sync)(series) ? 1 : STENCIL_OK;
}""".replace("CLOSES", str(int("control" in sys.argv)))


def case():
    [library] = Path(netCDF4.__file__).parents[1].glob("net*4.libs/libnetcdf*")
    with _kit.cluster(machines=2, cores=1) as cluster:
        os.chdir(cluster.folder)
        with netCDF4.Dataset("series.nc", "w", format="NETCDF3_CLASSIC") as series:
            series.createVariable("step", "i4", series.createDimension("time"))
        flags = [f"-Wl,--no-as-needed,-rpath,{library.parent}", str(library)]
        report = stencil.build(cluster.source("k.c", SOURCE), flags=flags).report
        with stencil.Job(cluster=cluster.path, balance=False) as job:
            u = job.grid((4,), (2,)).field("u")
            for _ in job.steps(4):
                job.launch(report, u)
                job.wait()
        with netCDF4.Dataset("series.nc") as series:
            found = series["step"][:].tolist()
    return found != [0, 1, 2, 3], f"the job succeeded, and its file of steps 0 to 3 gave {found}"


_kit.main(case)
