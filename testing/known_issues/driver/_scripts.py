"""The text of a driver, for the scripts in this folder."""

import textwrap


def loop(before, state, body, answer="u.fetch().mean()", steps=70):
    """A script with a slow main loop over a field `u`. `state` is None, or a State's arguments."""
    return f"""
import contextlib, csv, hashlib, itertools, os, sys, time
import numpy as np
import stencil
from stencil import write

def add(u, x):
    u += x
{textwrap.dedent(before)}
with stencil.Job() as job:
    u = job.grid((8, 8), tiles=(2, 2)).field("u")
    state = {None if state is None else f"stencil.State({state})"}
    for step in job.steps({steps}, state):
{textwrap.indent(textwrap.dedent(body).strip(), " " * 8)}
        time.sleep(0.05)
    print("ANSWER", {answer})
"""
