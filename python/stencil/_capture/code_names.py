"""What a function's bytecode says about the variables and attributes that it can reach."""

import dis
import itertools
import re
from collections import Counter
from collections.abc import Iterable, Iterator
from functools import lru_cache
from types import CodeType
from typing import Literal, NamedTuple

_IDENTIFIER = re.compile(r"[^\W\d]\w*")
Kind = Literal["local", "cell", "global", "attribute"]
_LOADS: dict[str, Kind] = {
    "LOAD_DEREF": "cell",
    "LOAD_GLOBAL": "global",
    "LOAD_NAME": "global",
    "LOAD_ATTR": "attribute",
    "LOAD_METHOD": "attribute",
    "IMPORT_FROM": "attribute",
}
_GLOBALS = {"LOAD_GLOBAL", "LOAD_NAME", "STORE_GLOBAL", "DELETE_GLOBAL"}
_SETTERS = {"setattr", "patch", "__dict__", "vars"}
_LAUNCHES = ("launch", "map_overlap")
_CALLS = {"PRECALL", "CALL"}


class Names(NamedTuple):
    """The names in one code object and in those nested in it."""

    globals: tuple[str, ...]
    words: frozenset[str]
    """Every name that it may read as an attribute, including the identifiers in its strings."""
    assigned: frozenset[str]
    """The attributes that it assigns."""
    imports: tuple[tuple[str, int, tuple[str, ...]], ...]
    """Each import statement's module, level and imported names."""
    reads_any_variable: bool
    """Whether it uses the environment other than by looking up a literal name."""


@lru_cache(maxsize=8192)
def nested(code: CodeType) -> tuple[CodeType, ...]:
    """`code`, and the code of every function and class that is defined in it."""
    inner = (nested(each) for each in code.co_consts if isinstance(each, CodeType))
    return code, *itertools.chain.from_iterable(inner)


@lru_cache(maxsize=8192)
def names(code: CodeType) -> Names:
    """Reads the names out of `code`."""
    variables, words, assigned, imports, reads_any = set(), set(), set(), [], False
    for each in nested(code):
        steps = [step for step in dis.get_instructions(each) if step.opname != "EXTENDED_ARG"]
        for at, step in enumerate(steps):
            if step.opname in _GLOBALS:
                variables.add(step.argval)
            if step.opname == "IMPORT_NAME":
                imports.append((step.argval, steps[at - 2].argval, steps[at - 1].argval or ()))
            if step.opname == "MATCH_CLASS" and step.arg:
                # Positional patterns read attributes that only the class names.
                words.add("getattr")
            if step.opname == "STORE_ATTR":
                assigned.add(step.argval)
            elif step.opcode in dis.hasname:
                words.update(step.argval.split("."))
                if step.argval in ("environ", "environb", "getenv", "expandvars"):
                    reads_any |= not _is_literal_lookup(steps[at + 1 : at + 6])
        words.update(_identifiers(each.co_consts))
        if not _SETTERS.isdisjoint(each.co_names):
            assigned.update(_identifiers(each.co_consts))
    return Names(
        tuple(sorted(variables)), frozenset(words), frozenset(assigned), tuple(imports), reads_any
    )


@lru_cache(maxsize=8192)
def loads(code: CodeType, after: int = -1) -> Counter[tuple[Kind, str]]:
    """How often `code` itself reads each name, in the part that can run `after` an offset."""
    steps = list(dis.get_instructions(code))
    loops = [(s.argval, s.offset) for s in steps if "BACKWARD" in s.opname]
    for start, end in sorted(loops, reverse=True):
        if start <= after <= end:
            after = start
    found: Counter[tuple[Kind, str]] = Counter()
    for step in (step for step in steps if step.offset >= after):
        if step.opname in _LOADS:
            found[_LOADS[step.opname], step.argval] += 1
        elif "LOAD_FAST" in step.opname:
            variables = step.argval if isinstance(step.argval, tuple) else (step.argval,)
            found.update(("local", name) for name in variables)
    return found


def tallies(codes: Iterable[CodeType]) -> set[str]:
    """The variables that `codes` read only in statements such as `calls += 1`."""
    updates: Counter[str] = Counter()
    reads: Counter[str] = Counter()
    for code in codes:
        if {"globals", "eval", "exec"} & {*code.co_names}:
            return set()
        updates.update(_updated(code))
        for (_, name), count in loads(code).items():
            reads[name] += count
    return {name for name in updates if updates[name] == reads[name]}


@lru_cache(maxsize=8192)
def _updated(code: CodeType) -> tuple[str, ...]:
    """The global or enclosing variable of each statement that uses `+=`."""
    pairs = itertools.pairwise(dis.get_instructions(code))
    stores = (store for step, store in pairs if step.argrepr == "+=")
    return tuple(each.argval for each in stores if each.opname in ("STORE_GLOBAL", "STORE_DEREF"))


@lru_cache(maxsize=8192)
def numbered(code: CodeType) -> frozenset[str]:
    """The variables that `code` gives first to `enumerate` or `zip`, which rely on their order."""
    found = set()
    for each in nested(code):
        steps = [step for step in dis.get_instructions(each) if step.opname != "EXTENDED_ARG"]
        for called, given, after in zip(steps, steps[1:], steps[2:], strict=False):
            is_whole = _LOADS.get(after.opname) != "attribute"
            if called.argval in ("enumerate", "zip") and given.opname in _LOADS and is_whole:
                found.add(given.argval)
    return frozenset(found)


@lru_cache(maxsize=8192)
def literal_keys(code: CodeType) -> dict[str, list[str]]:
    """For each outer variable that `code` reads only as in `rates["heat"]`, the keys it uses."""
    keys: dict[str, list[str]] = {}
    whole = set()
    for each in nested(code):
        steps = [step for step in dis.get_instructions(each) if step.opname != "EXTENDED_ARG"]
        for at, step in enumerate(steps):
            if _LOADS.get(step.opname) in ("global", "cell"):
                key, *use = steps[at + 1 : at + 3]
                is_literal = key.opname == "LOAD_CONST" and type(key.argval) is str
                if is_literal and use and use[0].opname == "BINARY_SUBSCR":
                    keys.setdefault(step.argval, []).append(key.argval)
                else:
                    whole.add(step.argval)
    return {name: keys[name] for name in keys.keys() - whole}


@lru_cache(maxsize=8192)
def given_to_partials(code: CodeType) -> Counter[str]:
    """How often `code` reads each name as a plain argument of a `partial`."""
    found: Counter[str] = Counter()
    steps = [s for s in dis.get_instructions(code) if s.opname not in ("EXTENDED_ARG", "PUSH_NULL")]
    for at in (at for at, step in enumerate(steps) if step.argval == "partial"):
        run = [*itertools.takewhile(lambda step: step.opname.startswith("LOAD_"), steps[at + 1 :])]
        if run and steps[at + 1 + len(run)].opname.startswith(("PRECALL", "CALL", "KW_NAMES")):
            found.update(step.argval for step in run if step.opname != "LOAD_CONST")
    return found


class Uses(NamedTuple):
    """The names that one code object reads."""

    launched: frozenset[str]
    """Those that are the first argument of a launch, by themselves or in a `partial`, or are
    listed in code that launches, as in `for stage in (advect, diffuse)`."""
    other: frozenset[str]


@lru_cache(maxsize=8192)
def uses(code: CodeType) -> Uses:
    """Tells the names of the kernels that `code` launches from those that it may call itself."""
    steps = [s for s in dis.get_instructions(code) if s.opname not in ("EXTENDED_ARG", "PUSH_NULL")]
    launched: set[str] = set()
    other: set[str] = set()
    is_first_argument = False
    inner = {each.co_name for each in nested(code)[1:]}
    for place, (step, after) in enumerate(itertools.pairwise(steps)):
        if step.opname not in _LOADS and "LOAD_FAST" not in step.opname:
            is_first_argument = False
            continue
        read = step.argval if isinstance(step.argval, tuple) else (step.argval,)
        goes_on = _LOADS.get(after.opname) == "attribute" or step.argval == "partial"
        taker = next(s.opname for s in steps[place:] if not s.opname.startswith("LOAD_"))
        is_listed = taker in ("BUILD_TUPLE", "BUILD_LIST") and "launch" in code.co_names
        for at, name in enumerate(read):
            if step.opname in _LOADS or name in inner:
                is_kernel = not goes_on and (is_listed or (is_first_argument and not at))
                (launched if is_kernel else other).add(name)
        is_first_argument = step.argval in _LAUNCHES or (is_first_argument and goes_on)
    return Uses(frozenset(launched), frozenset(other))


@lru_cache(maxsize=8192)
def may_write(code: CodeType) -> frozenset[str]:
    """The variables and attributes that `code` assigns, stores into, or hands to other code."""
    steps = list(dis.get_instructions(code))
    found = {s.argval for s in steps if s.opname in ("STORE_GLOBAL", "STORE_DEREF", "STORE_ATTR")}
    found |= {
        s.argval for at, s in enumerate(steps) if s.opname in _LOADS and _is_target(steps, at)
    }
    return frozenset(found)


def _is_target(steps: list[dis.Instruction], at: int) -> bool:
    """Follows what `steps[at]` loads, and views of it, to the instruction that takes it."""
    above = 0
    for step in itertools.islice(steps, at + 1, None):
        if (step.opname, above) in (("STORE_SUBSCR", 1), ("STORE_SLICE", 2)):
            return True
        if above == 0 and _LOADS.get(step.opname) == "attribute":
            return step.argval in ("fill", "setdefault", "reshape", "view")
        effect = dis.stack_effect(step.opcode, step.arg, jump=False)
        above += effect
        if above < 0 or (above == 0 and effect < 0 and step.opname == "BINARY_OP"):
            return step.opname in _CALLS or step.opname.startswith(("CALL", "STORE_FAST"))
    return False


def _identifiers(constants: tuple[object, ...] | frozenset[object]) -> Iterator[str]:
    for constant in constants:
        if isinstance(constant, tuple | frozenset):
            yield from _identifiers(constant)
        # Prose, such as a docstring, names no attribute unless it is a format string.
        elif isinstance(constant, str) and (" " not in constant or "{" in constant):
            yield from _IDENTIFIER.findall(constant)


def _is_literal_lookup(steps: list[dis.Instruction]) -> bool:
    """Whether `steps` continue as `["NAME"]`, `.get("NAME", 1)` or `("NAME")` does."""
    rest = [s.opname for s in steps if s.opname != "PUSH_NULL" and s.argval != "get"]
    if rest[:2] == ["LOAD_CONST", "BINARY_SUBSCR"]:
        return True
    return any(rest[:n] == ["LOAD_CONST"] * n and _CALLS & {*rest[n : n + 1]} for n in (1, 2))
