"""A kernel's own transposed terms are masked wrongly. The options are `later`, `no-seccomp` and `control`.

Its first call in the process did not transpose them, or the machine lets no filter confine its trial.
"""

import ctypes
import platform
import struct
import sys

import numpy as np

import stencil


def forbid_filters():
    """Makes `prctl(PR_SET_SECCOMP)` and `seccomp` fail here and in every child."""
    prctl, seccomp = {"x86_64": (157, 317), "aarch64": (167, 277)}[platform.machine()]
    load, equals, answer = 0x20, 0x15, 0x06
    rules = [
        (load, 0, 0, 0), (equals, 3, 0, seccomp), (equals, 0, 3, prctl),
        (load, 0, 0, 16), (equals, 0, 1, 22), (answer, 0, 0, 0x50001), (answer, 0, 0, 0x7FFF0000),
    ]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *it) for it in rules))
    call, program = ctypes.CDLL(None).prctl, struct.pack("HP", len(rules), ctypes.addressof(code))
    assert call(38, *map(ctypes.c_ulong, (1, 0, 0, 0))) == 0 == call(22, ctypes.c_ulong(2), program)


def terms(h, moves):
    return h.T.copy() if moves else h.copy()


if sys.argv[1] == "no-seccomp":
    forbid_filters()
random = np.random.default_rng(0)
sea, values = random.random((16, 16)) < 0.7, random.integers(1, 9, (16, 16)).astype(float)
wanted = values[sea].sum()
try:
    with stencil.Job(reference=True) as job:
        h = job.grid(sea.shape, (2, 2), mask=sea).field("h", values)
        for moves in (int(sys.argv[1] != "later"), 1):
            got = float(job.launch(terms, h, moves, reduce="sum"))
except stencil.JobFailed as refusal:
    assert "stencil.terms" in str(refusal), refusal
    got = wanted
print(f"{'HELD' if got == wanted else 'BROKEN'}: the sum is {got}, and NumPy's is {wanted}")
sys.exit(bool(got != wanted))
