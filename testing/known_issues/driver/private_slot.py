"""A kernel cannot use an object of the script's whose slot has a private name."""

from _kit import STENCIL, main

SCRIPT = """
import stencil

class Settings:
    __slots__ = ("__rate",)

    def __init__(self):
        self.__rate = 2.0

    def rate(self):
        return self.__rate

settings = Settings()

def add(u):
    u += settings.rate()

with stencil.Job() as job:
    u = job.grid((4,), tiles=(2,)).field("u")
    job.launch(add, stencil.write(u))
    print("ANSWER", u.fetch().mean())
"""


def find(case):
    result = case.command(STENCIL, "run", case.write("model.py", SCRIPT), "--reference")
    return [] if result.answer == ["2.0"] else [f"it gave no answer, and exited with {result.code}"]


main(find)
