"""With `edit`, a rerun is accepted although the script now gives a kernel another setting.

With `locale`, a kernel that reaches the locale by a computed name runs on a machine that lacks it.
With `once`, a setting that a cached function or a package makes on its first call serves only that task.
With `lasting`, a setting that a package makes in a task reaches later tasks, but only in its process.
"""

import shutil
import sys

from _kit import NoCase, against_plain, is_wrong, loop, main

WEEK = """
import calendar
calendar.setfirstweekday({})
def force(u):
    u += calendar.firstweekday()
"""
LOCALE = """
import locale
os.environ["LOCPATH"] = os.getcwd()
locale.setlocale(locale.LC_NUMERIC, "xx_XX.utf8")
del os.environ["LOCPATH"]
def force(u):
    u += len(getattr(locale, {})(locale.LC_NUMERIC))
"""
ONCE = """
import calendar, functools
@functools.cache
def prepare():
    {}
def force(u):
    prepare()
    u += calendar.firstweekday() + len(str(np.ones(1) / 3))
"""
PACKAGE = """
import calendar
_is_ready = False
def first_day():
    global _is_ready
    if not _is_ready:
        calendar.setfirstweekday(6)
        _is_ready = True
    return calendar.firstweekday()
"""
LASTING = """
import calendar, stencil, weeks
with stencil.Job() as job:
    job.graph(4)
    job.launch(lambda: weeks.first_day(), reduce="max")
    print("seen", int(job.launch(lambda: calendar.firstweekday(), reduce="max")))
"""
BODY = "job.launch(force, write(u))"


def edit(case):
    case.up("--controllers", "1")
    case.killed_at(10, case.write("model.py", loop(WEEK.format(1), None, BODY)), "sea")
    wanted = case.plain(case.write("model.py", loop(WEEK.format(2), None, BODY)))
    result = case.run("model.py", "--name", "sea")
    return is_wrong(result, wanted) * [f"the rerun gave {result.answer}, not {wanted}"]


def locale(case):
    shutil.copytree("/usr/lib/locale/C.utf8", case.folder / "xx_XX.utf8")
    named = case.run(case.write("named.py", loop(LOCALE.format('"setlocale"'), None, BODY, steps=1)))
    if "the script's locale" not in named.err:
        raise NoCase(f"the control is not refused: {named}")
    return against_plain(case, {"computed": loop(LOCALE.format('"set-locale".replace("-", "")'), None, BODY, steps=1)})


def once(case):
    case.write("../site-packages/weeks.py", PACKAGE)
    case.env["PYTHONPATH"] = str(case.root / "site-packages")
    scripts = {
        "control": ONCE.format("pass"),
        "precision": ONCE.format("np.set_printoptions(precision=2)"),
        "formatter": ONCE.format("np.set_printoptions(formatter={'float': '{:.1f}'.format})"),
        "builtin": ONCE.format("__import__('builtins').GAIN = 1") + "    u += getattr(__import__('builtins'), 'GAIN', 0)",
        "named": "import calendar, weeks\ndef force(u):\n    u += weeks.first_day() + callable(calendar.setfirstweekday)",
    }
    return against_plain(case, {name: loop(it, None, BODY, steps=3) for name, it in scripts.items()})


def lasting(case):
    case.write("../site-packages/weeks.py", PACKAGE)
    case.env["PYTHONPATH"] = str(case.root / "site-packages")
    result = case.run(case.write("model.py", LASTING))
    if "seen" not in result.out:
        raise NoCase(f"the script failed: {result}")
    return ("seen 6" in result.out) * ["the package's change outlasted its task"]


main({"edit": edit, "locale": locale, "once": once, "lasting": lasting}[sys.argv[1]])
