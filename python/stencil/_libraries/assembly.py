"""Rewrites gfortran's x86-64 assembly where a result would be the compiler's choice.

GCC orders operands differently in a loop's vector body, in its remainder, and at each instruction
level. That shows in two places, which would make results depend on the tiles:

- `maxpd` and its like return their second operand for two zeros, or for any NaN. So each is run in
  both orders, and the two results are merged.
- The sign of a NaN is arbitrary, and `sign` turns it into a number. So it is made to take NaNs
  as positive.

An instruction is rewritten only in a function where it can have no other origin. Any other function
is compiled again without vectors. C and C++ get the same results from `include/exact` instead.

See journal/operand-order.md. All instructions here have their destination last.
"""

import re
from collections.abc import Callable, Iterator

from stencil.errors import BadInput

# These match GCC's dump of the optimised code.
_FUNCTION = re.compile(r"^;; Function .*? \(\*?([^\s,]+), funcdef_no.*", re.M)
_SIGN = re.compile(r"(COPYSIGN|XORSIGN|copysign\w*) \(")
_REAL_VECTOR = re.compile(r"vector\(\d+\) (?:const )?(?:real\(kind=\d\)|float|double) (\S+);")
_EXTREME = re.compile(r"(?<!\S)((\S*)_\d+) = (?:M(?:IN|AX)_EXPR|\.(?:COND|REDUC)_M(?:IN|AX))")
_INTEGER_VECTOR = re.compile(r"vector\(\d+\) (?!(const )?(real\(|float|double|<\w+-boolean))")
"""Any operation on these may become an `and`, as two shifts do."""
_COMPARISON = re.compile(r"(?<!\S)(\S+) = (\{.*?\}|\S+) u?[<>]=? (\{.*?\}|\S+);")
_SELECTION = re.compile(r"= (?:\.VCOND\w* \(|VEC_COND_EXPR <)(.*)[)>];")
_VALUE = re.compile(r"\{.*?\}|[^\s,]*_\d+(?:\(D\))?")

# These match its assembly.
_INSTRUCTION = re.compile(r"\t(v?)(min|max|and)([sp][sd])\t([^#]*?)\s+(?:#.*)?# \d+\s(.*)")
_FREE_SCALAR = re.compile(r"\bsm(in|ax)[sd]f3")
"""The label of a scalar minimum or maximum whose operands GCC may have swapped."""
_AND_OF_REALS = re.compile(r"\band(?:v\d+)?([sd])f3")
_CONSTANT = re.compile(
    r"REG_EQUAL \(unspec:\w+ \[[#\s]+\(reg.*[#\s]+\(const_vector:\w+ \[[#\s]+"
    r"\(const_double:\w+ (-?\d\S*) .* repeated x\d+[#\s]+\]\)[#\s]+\] UNSPEC_IEEE_M"
)
"""The note that the second operand of a vector minimum or maximum is a finite constant."""
_BEGINNING = re.compile(r"\t\.type\t(\S+?)(?:\.cold)?, @function")
_OPERAND = re.compile(r"(?:\(.*?\)|[^\s,])+")
_MASKS = """\t.section .rodata; .balign 32
.Lstencil_sign_d: .rept 4; .quad 1 << 63; .endr
.Lstencil_sign_s: .rept 8; .long 1 << 31; .endr
.Lstencil_fraction_d: .rept 4; .quad (1 << 52) - 1; .endr
.Lstencil_fraction_s: .rept 8; .long (1 << 23) - 1; .endr
.Lstencil_one_d: .rept 4; .quad 1; .endr
.Lstencil_one_s: .rept 8; .long 1; .endr
"""


def reproducible(plan: str, translate: Callable[[list[str]], tuple[str, str]]) -> str | None:
    """A file's rewritten assembly, or None if it is to be compiled as usual.

    `plan` has the commands that its compiler would run. `translate` compiles it with more flags,
    and returns the assembly and the dump of the optimised code.
    """
    # GCC describes each instruction in comments, and leaves us a register.
    # Parentheses would hinder simplifications in scalar code alone. Sums keep their order.
    flags = ["-dP", "-ffixed-xmm15", "-fno-lto", "-fno-protect-parens"]
    assembly, dump = translate(flags)
    if _SIGN.search(dump):
        # AVX-512 would merge the instruction that reads a sign with its neighbours.
        flags += ["-mno-avx512f", "-ffixed-xmm14"]
        assembly, dump = translate(flags)
    for step in "ifcvt", "vect", "slp1":
        if names := _ambiguous(dump):
            flags.append(f"-fdisable-tree-{step}={','.join(names)}")
            assembly, dump = translate(flags)
    if names := _ambiguous(dump):
        raise BadInput(
            f"cannot make `{names[0]}` reproducible, since the compiler insists on vectorising it; "
            "move its `min`, `max` and `sign` to a routine in another file"
        )
    rewritten = "\n".join(_rewrite(assembly, _functions(dump)))
    if rewritten == assembly:
        return None if "-flto" in plan else assembly
    if "-masm=intel" in plan:
        raise BadInput(
            "cannot make minima, maxima and signs reproducible with -masm=intel; drop it"
        )
    return rewritten + _MASKS


def _functions(dump: str) -> dict[str, str]:
    """The code of each function, by its name in the assembly."""
    parts = _FUNCTION.split(dump)[1:]
    return dict(zip(parts[::2], parts[1::2], strict=True))


def _ambiguous(dump: str) -> list[str]:
    """The functions in which one vector instruction might have two origins.

    `maxpd` serves both `max` and a selection such as `merge(a, b, a > b)`, and `andpd` both `sign`
    and `iand`. The second of each pair must not change. Scalar ones have distinct labels.
    """
    return [
        name
        for name, it in _functions(dump).items()
        if (_has_extreme(it) and _selects(it)) or (_SIGN.search(it) and _INTEGER_VECTOR.search(it))
    ]


def _has_extreme(code: str) -> bool:
    """Whether a function takes the minimum or maximum of vectors of reals."""
    vectors = set(_REAL_VECTOR.findall(code))
    return any(vectors.intersection(names) for names in _EXTREME.findall(code))


def _selects(code: str) -> bool:
    """Whether a function chooses between two vectors by comparing those same two."""
    compared = {mask: pair for mask, *pair in _COMPARISON.findall(code)}
    for first, *others in map(_VALUE.findall, _SELECTION.findall(code)):
        values = [*compared.get(first, [first]), *others]
        if set(values[:2]) == set(values[2:4]):
            return True
    return False


def _rewrite(assembly: str, functions: dict[str, str]) -> Iterator[str]:
    has_extreme, has_sign, comment = False, False, ""
    for line in assembly.split("\n"):
        if found := _BEGINNING.match(line):
            code = functions.get(found[1], "")
            has_extreme, has_sign = _has_extreme(code), bool(_SIGN.search(code))
        elif found := _INSTRUCTION.fullmatch(line):
            avx, name, kind, operands, label = found.groups()
            if name == "and":
                if has_sign and (real := _AND_OF_REALS.search(label)):
                    line = "; ".join(_without_signs_of_nans(avx, real[1], operands))
            elif has_extreme if kind[0] == "p" else _FREE_SCALAR.search(label):
                constant = next(iter(_CONSTANT.findall(comment)), None)
                line = "; ".join(_in_both_orders(avx, name, kind, operands, constant))
        comment = f"{comment}\n{line}" if line.startswith("#") else ""
        yield line


def _update(avx: str, mnemonic: str, operand: str, register: str) -> str:
    """An instruction that combines `operand` into `register`, which may have a mask."""
    return f"{avx}{mnemonic} {operand}, " + f"{register.partition('{')[0]}, " * len(avx) + register


def _in_both_orders(
    avx: str, name: str, kind: str, operands: str, constant: str | None
) -> Iterator[str]:
    """A minimum or maximum that puts -0 below +0, and is a NaN if either operand is one."""
    second, *others = _OPERAND.findall(operands)
    first, masked, result = others[0], others[-1], others[-1].partition("{")[0]
    spare, packed = f"{result[:4]}15", "p" + kind[1]
    if "{1to" in second:
        load = "vmovddup" if kind == "pd" and "xmm" in result else f"vbroadcasts{kind[1]}"
        yield f"{load} {second.partition('{')[0]}, {spare}"
    elif "(" in second:
        # With the instruction's mask, so that it reads no more memory than that does.
        yield f"{avx}mov{'u' * (kind == packed)}{kind} {second}, {masked.replace(result, spare)}"
    elif not avx:
        yield f"movaps {second}, {spare}"
    swapped = f"{avx}{name}{kind} {first}, " + f"{spare if '(' in second else second}, " * len(avx)
    if constant not in (None, "-0.0") and masked == result != second:
        # One order is enough, since only the first operand can be a NaN or -0.
        yield swapped + result if avx else f"{swapped}{spare}; movaps {spare}, {result}"
        if (name, constant) == ("max", "0.0"):
            yield _update(avx, f"add{kind}", second, result)
        return
    yield swapped + spare
    yield f"{avx}{name}{kind} {operands}"
    # The two results are equal, or are the two operands. Take each bit that either sets, but
    # a maximum is negative only if both are.
    if name == "min":
        yield _update(avx, f"or{packed}", spare, masked)
    elif "zmm" in result:
        width, lanes = ("q", 8) if kind == "pd" else ("d", 16)
        sign = f".Lstencil_sign_{kind[1]}(%rip){{1to{lanes}}}"
        yield f"vpternlog{width} $0xd4, {sign}, {spare}, {masked}"
    else:
        yield _update(avx, f"xor{packed}", result, spare)
        yield _update(avx, f"or{packed}", spare, masked)
        yield _update(avx, f"sub{kind}", spare, masked)


def _without_signs_of_nans(avx: str, real: str, operands: str) -> Iterator[str]:
    """A bitwise `and` that gives 0 where it would pick out the sign of a NaN.

    That is where the `or` of its operands is a negative NaN with some bit clear. GCC's other uses
    of the instruction are not affected: the mask of a selection sets every bit or gives 0 anyway,
    and that of `abs` gives no sign. A function that is rewritten has no masks of the user's own.
    """
    second, *others = _OPERAND.findall(operands)
    first, result = others[0], others[-1]
    either, wrong, add = f"{result[:4]}14", f"{result[:4]}15", "paddq" if real == "d" else "paddd"
    yield f"{avx}movaps {first}, {either}"
    yield _update(avx, "orps", second, either)
    yield f"{avx}andps {operands}"
    yield f"{avx}movaps {either}, {wrong}"
    # Each sum carries out of the sign: the first for any NaN, and the second if all bits are set.
    yield _update(avx, add, f".Lstencil_fraction_{real}(%rip)", wrong)
    yield _update(avx, add, f".Lstencil_one_{real}(%rip)", either)
    yield _update(avx, "andnps", either, wrong)
    yield _update(avx, "andps", f".Lstencil_sign_{real}(%rip)", wrong)
    yield _update(avx, "andps", result, wrong)
    yield _update(avx, "xorps", wrong, result)
