"""With `edit`, a rerun is accepted although the script no longer changes a setting in mid-run.

With `many`, it is accepted although the script edits a setting, since the kernel has had 256 others.
With `outside`, it is accepted although the script reads another value of the setting from a file.
With `locale`, a kernel that reaches the locale through a package, `locale.str` or a computed name or format runs on a machine that lacks it.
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
import locale, prices
os.environ["LOCPATH"] = os.getcwd()
locale.setlocale(locale.LC_NUMERIC, "xx_XX.utf8")
del os.environ["LOCPATH"]
def force(u):
    u += ord({}[1])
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


def rerun(case, change):
    case.up("--controllers", "1")
    case.killed_at(10, "model.py", "sea")
    change()
    wanted, result = case.plain("model.py"), case.run("model.py", "--name", "sea")
    return is_wrong(result, wanted) * [f"the rerun gave {result.answer}, not {wanted}"]


def edit(case):
    case.write("model.py", loop(WEEK.format(1), None, f"{BODY}\ncalendar.setfirstweekday(2)"))
    return rerun(case, lambda: case.write("model.py", loop(WEEK.format(1), None, BODY)))


def many(case):
    top = "import csv\ndef force(u):\n    u += csv.field_size_limit()\n"
    body = f"for limit in [*range(1, 257), {{}}] if step == 0 else [csv.field_size_limit()]:\n    csv.field_size_limit(limit)\n    {BODY}"
    case.write("model.py", loop(top, None, body.format(300)))
    return rerun(case, lambda: case.write("model.py", loop(top, None, body.format(400))))


def outside(case):
    case.write("day", "1")
    case.write("model.py", loop(WEEK.format('int(open("day").read())'), None, BODY))
    return rerun(case, lambda: case.write("day", "2"))


def locale(case):
    shutil.copytree("/usr/lib/locale/C.utf8", folder := case.folder / "xx_XX.utf8")
    # In this file the decimal point is a string, and then a wide character.
    numbers = (folder / "LC_NUMERIC").read_bytes()
    (folder / "LC_NUMERIC").write_bytes(numbers[:32] + numbers[32:].replace(b".", b","))
    case.write("../site-packages/prices.py", "import locale\ndef show(x):\n    return locale.str(x)")
    case.env["PYTHONPATH"] = str(case.root / "site-packages")
    named = case.run(case.write("named.py", loop(LOCALE.format('locale.format_string("%.1f", 0.5)'), None, BODY, steps=1)))
    if "the script's locale" not in named.err:
        raise NoCase(f"the control is not refused: {named}")
    name = 'getattr(locale, "s-tr".replace("-", ""))(0.5)'
    text = {"package": "prices.show(0.5)", "str": "locale.str(0.5)", "name": name, "format": "format(0.5, chr(110))"}[sys.argv[2]]
    return against_plain(case, {sys.argv[2]: loop(LOCALE.format(text), None, BODY, steps=1)})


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


main({"edit": edit, "many": many, "outside": outside, "locale": locale, "once": once, "lasting": lasting}[sys.argv[1]])
