"""Rewrites GCC's x86-64 assembly so that no result depends on the order of two operands.

GCC treats minima, maxima, sums and products as commutative, and orders their operands differently
in a loop's vector body, in its remainder, and at each instruction level. The instructions are not
quite commutative. `maxpd` returns its second operand for two zeros or for any NaN, and `addpd`
returns the first of two NaNs. So such an instruction is run in both orders, and the two results,
which are usually equal, are merged. See journal/operand-order.md.
"""

import os
import re
from collections.abc import Iterable, Iterator
from pathlib import Path

_READS_SIGNS = "stencil_reads_signs"
"""A symbol in each object file that can turn the sign of a NaN into a number."""

_LOOSE = re.compile(r"-Ofast|-f(fast|unsafe|associative)-math|-fno-signed-zeros|-contract=fast")
_SIGN = re.compile(r"(\.(COPY|XOR)SIGN|\.SIGNBIT|copysign\w*|signbit\w*) \(")
_FUNCTION = re.compile(r"^;; Function .*? \(\*?([^\s,]+), funcdef_no.*", re.M)
_REAL_VECTOR = re.compile(r"vector\(\d+\) (?:const )?(?:real\(kind=\d\)|float|double) (\S+);")
_EXTREME = re.compile(r"((\S*)_\d+) = (?:M(?:IN|AX)_EXPR|\.(?:COND|REDUC)_M(?:IN|AX))")
_COMPARISON = re.compile(r"(\S+) = (\{.*?\}|\S+) u?[<>]=? (\{.*?\}|\S+);")
_SELECTION = re.compile(r"= (?:\.VCOND\w* \(|VEC_COND_EXPR <)(.*)[)>];")
_VALUE = re.compile(r"\{.*?\}|[^\s,]*_\d+(?:\(D\))?")
_INSTRUCTION = re.compile(r"\t(v?)(min|max|add|mul)([sp][sd])\t([^#]*?)\s+(?:#.*)?# \d+\s.*")
_FREE_SCALAR = re.compile(r"\bsm(in|ax)[sd]f3")
"""The label of a scalar minimum or maximum whose operands GCC may have swapped."""
_CALL = re.compile(r"\t(?:call|jmp)\t\*?f(min|max)(f?)@")
_OPERAND = re.compile(r"(?:\(.*?\)|[^\s,])+")
_SIGN_BITS = """\t.section .rodata; .balign 32
.Lsigns_pd: .quad 1 << 63, 1 << 63, 1 << 63, 1 << 63
.Lsigns_ps: .fill 8, 4, 1 << 31
"""


def flags(plan: str) -> list[str]:
    """The flags for assembly that can be rewritten. There are none unless the commands in `plan`
    are GCC's for x86-64, with reproducible arithmetic."""
    gcc = re.search(r"/(cc1|cc1plus|f951)\b", plan)
    if os.uname().machine != "x86_64" or not gcc or _LOOSE.search(plan):
        return []
    # GCC labels each instruction with its pattern, and leaves us a register. Fortran's parentheses
    # would hinder simplifications in scalar code alone; without them, sums still keep their order.
    return ["-dp", "-ffixed-xmm15", "-fno-lto", *["-fno-protect-parens"] * (gcc[1] == "f951")]


def reads_signs(objects: Iterable[Path]) -> bool:
    """Whether any of these object files uses `sign`, `copysign` or `signbit`."""
    return any(_READS_SIGNS.encode() in it.read_bytes() for it in objects)


class Source:
    """What GCC's dump of a file's optimised code says of it.

    A vector `maxpd` has the same label whether it comes from `max`, whose operands may have been
    swapped, or from a selection such as `merge(a, b, a > b)`, whose result must not change. The
    dump shows which of the two each function has.
    """

    def __init__(self, dump: str) -> None:
        parts = _FUNCTION.split(dump)[1:]
        bodies = dict(zip(parts[::2], parts[1::2], strict=True))
        self._has_extremes = {name: _has_vector_extreme(body) for name, body in bodies.items()}
        self._reads_signs = bool(_SIGN.search(dump))
        self.ambiguous = [it for it in bodies if self._has_extremes[it] and _selects(bodies[it])]
        """The functions that have both. They cannot be rewritten."""

    def rewrite(self, assembly: str, with_arithmetic: bool) -> str:
        """Makes minima and maxima symmetric, and if `with_arithmetic`, sums and products too."""
        lines, has_extremes = [f"\t.set {_READS_SIGNS}, 0"] * self._reads_signs, False
        for line in assembly.split("\n"):
            has_extremes = self._has_extremes.get(line.removesuffix(":"), has_extremes)
            if found := _INSTRUCTION.fullmatch(line):
                is_free = has_extremes if found[3][0] == "p" else _FREE_SCALAR.search(line)
                if is_free if found[2] in ("min", "max") else with_arithmetic:
                    line = "\t" + "; ".join(_in_both_orders(*found.groups()))
            elif found := _CALL.match(line):
                lines.append("\t" + "; ".join(_without_a_tie(found[1], found[2], len(lines))))
            lines.append(line)
        rewritten = "\n".join(lines)
        return rewritten + _SIGN_BITS * (".Lsigns_" in rewritten)


def _has_vector_extreme(body: str) -> bool:
    vectors = set(_REAL_VECTOR.findall(body))
    return any(vectors.intersection(names) for names in _EXTREME.findall(body))


def _selects(body: str) -> bool:
    """Whether a function chooses between two vectors by comparing those same two."""
    compared = {mask: pair for mask, *pair in _COMPARISON.findall(body)}
    for first, *others in map(_VALUE.findall, _SELECTION.findall(body)):
        values = [*compared.get(first, [first]), *others]
        if set(values[:2]) == set(values[2:4]):
            return True
    return bool(re.search(r"__builtin_ia32_m(in|ax)p", body))


def _in_both_orders(avx: str, name: str, kind: str, operands: str) -> Iterator[str]:
    """Instructions whose result has each bit that either order sets. So a NaN wins over a number,
    and -0 over +0. But a maximum is negative only if it is so in both orders."""
    *sources, masked = _OPERAND.findall(operands)
    result, operation, packed = masked.partition("{")[0], avx + name + kind, "p" + kind[1]
    spare, second = f"{result[:4]}15", sources[0]

    def apply(mnemonic: str, operand: str, to: str) -> str:
        return f"{avx}{mnemonic} {operand}, " + (f"{to.partition('{')[0]}, {to}" if avx else to)

    if "{1to" in second:
        pair = kind == "pd" and "xmm" in result
        yield f"{'vmovddup' if pair else 'vbroadcasts' + kind[1]} {second.split('{')[0]}, {spare}"
    elif "(" in second:
        # With the instruction's mask, so that it reads no more memory than that does.
        yield f"{avx}mov{'u' * (kind == packed)}{kind} {second}, {masked.replace(result, spare)}"
    elif not avx:
        yield f"movaps {second}, {spare}"
    if avx:
        yield f"{operation} {sources[1]}, {spare if '(' in second else second}, {spare}"
    else:
        yield f"{operation} {result}, {spare}"
    yield f"{operation} {operands}"
    if name != "max":
        yield apply(f"or{packed}", spare, masked)
    elif "zmm" in result:
        width, lanes = ("q", 8) if kind == "pd" else ("d", 16)
        yield f"vpternlog{width} $0xd4, .Lsigns_{packed}(%rip){{1to{lanes}}}, {spare}, {masked}"
    else:
        yield apply(f"xor{packed}", result, spare)
        yield apply(f"or{packed}", spare, masked)
        yield apply(f"and{packed}", f".Lsigns_{packed}(%rip)", spare)
        yield apply(f"xor{packed}", spare, masked)


def _without_a_tie(name: str, single: str, number: int) -> Iterator[str]:
    """Merges the arguments of a call of C's `fmin` or `fmax`, if they are equal or are both NaN."""
    compare, end = "ucomiss" if single else "ucomisd", f".Ltie{number}"
    yield f"{compare} %xmm1, %xmm0; jne {end}; jnp {end}_found"
    yield from (f"{compare} {it}, {it}; jnp {end}" for it in ("%xmm0", "%xmm1"))
    yield f"{end}_found:"
    yield from _in_both_orders("", name, compare[-2:], "%xmm1, %xmm0")
    yield f"movaps %xmm0, %xmm1; {end}:"
