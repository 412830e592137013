"""With `edit`, a rerun is accepted although the script now gives a kernel another setting.

With `locale`, a kernel that reaches the locale by a computed name runs on a machine that lacks it.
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


main({"edit": edit, "locale": locale}[sys.argv[1]])
