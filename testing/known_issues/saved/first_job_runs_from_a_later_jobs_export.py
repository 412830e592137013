"""An earlier release exported a script's second, unnamed job. The script opens its jobs outside any `for` loop, the second under an `if`, and is resumed.

With `silent`, the first job's wrong result keeps the second from being opened.
"""
from _kit import *

EARLIER = Path(__file__).resolve().parents[3] / "python/tests/exports/format-1-sweep"


def case():
    shutil.copytree(EARLIER, ".", dirs_exist_ok=True)
    calls = Path("model.py").read_text().replace("for rate in (1, 100):", "def member(rate):")
    script("model.py", f"{calls}\nmember(1)\nif member: member(100)")
    if "silent" in sys.argv:
        calls = calls.replace("print(u.fetch()[0])", "print(last := u.fetch()[0])")
        script("model.py", f"{calls}    return last\nif member(1) < 10: member(100)")
    done = Cluster()("run", "model.py", "--name", "sweep", "--resume-from", "exports")
    need(done.returncode == 0 or "--job-number" in done.text, done.text)
    if done.stdout.split()[:1] not in ([], ["5"]):
        return f"the first job gave {done.stdout.split()[0]}, not 5, and the script exited with {done.returncode}"


main(case)
