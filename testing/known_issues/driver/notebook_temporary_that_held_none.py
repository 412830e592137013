"""A notebook's branch may not use a name that holds None for a temporary."""

from _kit import main

NOTEBOOK = '''
import stencil

def add(u, x):
    u += x

with stencil.Job() as job:
    u, rate = job.grid((8, 8), tiles=(2, 2)).field("u"), None
    exec("""if True:
        with job.when(u.max() >= 0):
            rate = 2.0
            job.launch(add, stencil.write(u), rate)
    """)
    print("ANSWER", u.fetch().mean())
'''


def find(case):
    result = case.run(case.write("notebook.py", NOTEBOOK))
    return [] if result.answer == ["2.0"] else [f"the cell ended with {result}"]


main(find)
