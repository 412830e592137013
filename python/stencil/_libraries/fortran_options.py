"""Gives effect to the flags that gfortran passes to its run-time library only from a program."""

from collections.abc import Sequence

_BYTE_ORDERS = {"native": 0, "swap": 1, "big-endian": 2, "little-endian": 3}
_NO_SIGNED_ZEROS = "5, (int[]){0, -1, 0, 0, 0}"
"""No warnings, every standard, not pedantic and no backtrace, as by default; and then the flag."""


def constructor(flags: Sequence[str]) -> str:
    """C source that makes a main program's calls as a library is loaded, if `flags` need any."""
    values = dict(it.split("=", 1) for it in flags if "=" in it)
    signs = [it for it in flags if it in ("-fsign-zero", "-fno-sign-zero")]
    arguments = {
        "convert(int)": _BYTE_ORDERS.get(values.get("-fconvert", "")),
        "record_marker(int)": values.get("-frecord-marker"),
        "max_subrecord_length(int)": values.get("-fmax-subrecord-length"),
        "options(int, int *)": signs[-1:] == ["-fno-sign-zero"] and _NO_SIGNED_ZEROS,
    }
    calls = "".join(
        f"void _gfortran_set_{function}; _gfortran_set_{function.partition('(')[0]}({given});"
        for function, given in arguments.items()
        if given
    )
    return calls and f"__attribute__((constructor(101))) static void options(void) {{{calls}}}"
