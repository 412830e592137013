"""A kernel does not see a setting that the driver has changed, or sees one that an earlier task has changed.

The first argument is `driver` or `task`. With --control a task makes the driver's change too, and undoes its own.
"""

import sys

import _kit as kit

SETTINGS = {
    "NumPy's formatter": ("str(np.ones(1) / 3)", "np.set_printoptions(formatter={'float': '{:.2f}'.format} if on else None)"),
    "the symbol for masked items": ("np.ma.masked_all(1)", "np.ma.masked_print_option.set_display('X' if on else '--')"),
    "the locale": ("locale.setlocale(locale.LC_NUMERIC)", "locale.setlocale(locale.LC_NUMERIC, 'C.UTF-8' if on else 'C')"),
    "a builtin": ("getattr(builtins, 'GAIN', 0)", "builtins.GAIN = 2 * on"),
    "pandas' display": ("pd.Series([1 / 3]).to_string()", "pd.set_option('display.precision', 3 if on else 6)"),
    "the first weekday": ("calendar.monthcalendar(2020, 1)", "calendar.setfirstweekday(6 if on else 0)"),
    "the limit of csv": ("csv.field_size_limit()", "csv.field_size_limit(77 if on else 131072)"),
}
SCRIPT = """
import builtins, calendar, csv, locale, sys, zlib
import numpy as np, pandas as pd, stencil

def probe():
    return zlib.crc32(str({probe}).encode())

def change(on=True):
    {change}

def see(u, sets):
    if sets:
        change()
    u[:] = probe()
    if sets:
        change(False)

def meddle(u, undoes):
    change()
    if undoes:
        change(False)

is_control = "--control" in sys.argv
with stencil.Job() as job:
    u = job.grid((4,), (2,)).field("u")
    if "task" in sys.argv:
        job.launch(meddle, stencil.write(u), is_control)
    else:
        change()
    job.launch(see, stencil.write(u), is_control and "driver" in sys.argv)
    print((u.fetch() == probe()).all())
"""

kit.need("pandas")
broken = []
with kit.folder() as root, kit.Cluster(root, machines=1) as cluster:
    for name, (probe, change) in SETTINGS.items():
        kit.write("model.py", SCRIPT.format(probe=probe, change=change))
        got = cluster("run", "model.py", "--", *sys.argv[1:])
        if got.returncode != 0 and "kernel `" not in got.stderr:
            kit.cannot(got.stderr)
        if kit.last(got) == "False":
            broken.append(f"the kernel saw another value of {name} than the driver")
kit.verdict(broken, "kernels saw the driver's settings, or were refused")
