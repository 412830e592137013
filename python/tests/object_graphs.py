"""Seeded graphs of containers, closures, caches and views, as source text for generative tests.

    graph = Graph(seed)
    PRELUDE + graph.source    # Statements that define the variables `graph.roots`.
    graph.change("ocean.")    # A statement that changes it through a random alias.
    graph.reading("ocean.")   # An expression for a number that tells its values and its sharing.

The owner, here `ocean.`, is put before each root. Changes must be run in the order in which they
were made. They and the readings need `PRELUDE` too. The names of two graphs never clash.
"""

import random
from typing import Any

PRELUDE = '''
import collections, dataclasses, functools, types, zlib
import numpy as np

class Box:
    def __init__(self, count, part):
        self.count, self.part, self.link = count, part, None
    def itself(self):
        return self

class Slotted:
    __slots__ = "count", "part", "link"
    def __init__(self, count, part):
        self.count, self.part, self.link = count, part, None

class Rebuilt(Box):
    def __getstate__(self):
        return self.part, self.link
    def __setstate__(self, state):
        self.count, (self.part, self.link) = 0, state

@dataclasses.dataclass(eq=False)
class Record:
    count: float
    part: object
    link: object = None

Pair = collections.namedtuple("Pair", "first second")

def closure(count, part):
    def visit(step=0):
        nonlocal count
        if step:
            count += step
        return count, part
    return visit

def with_default(part):
    return lambda part=part: (0, part)

def cached(size, part):
    function = functools.lru_cache(size)(lambda key: [key, part, None])
    function(0)
    return function

def pair(first, second):
    return first, second

def parts(thing):
    """What it holds, each after the text that leads there."""
    kind = type(thing).__name__
    if kind in ("Box", "Slotted", "Rebuilt", "Record", "SimpleNamespace"):
        return [(".count", thing.count), (".part", thing.part), (".link", thing.link)]
    if isinstance(thing, dict):
        return [(f"[{key!r}]", item) for key, item in thing.items()]
    if isinstance(thing, (list, tuple, collections.deque)):
        return [(f"[{at}]", item) for at, item in enumerate(thing)]
    if kind in ("function", "partial"):
        return [("()[0]", thing()[0]), ("()[1]", thing()[1])]
    if kind == "method":
        return [("()", thing())]
    if kind == "_lru_cache_wrapper":
        return [("(0)", thing(0))]
    if kind == "frozenset":
        return [(".__iter__().__next__()", item) for item in thing]
    return []

def measure(roots, is_exact):
    seen, words, pending = {}, [], [*roots]
    while pending:
        thing = pending.pop()
        is_leaf = thing is None or isinstance(thing, (int, float, str, np.generic))
        if is_exact or not (is_leaf or isinstance(thing, (tuple, frozenset))):
            if id(thing) in seen:
                words.append(seen[id(thing)][0])
                continue
            seen[id(thing)] = len(seen), thing
        words.append(type(thing).__name__)
        if is_leaf or isinstance(thing, bytearray):
            words.append(repr(thing))
        elif isinstance(thing, (np.ndarray, set)):
            words.append(sorted(thing) if isinstance(thing, set) else thing.tolist())
        for step, part in parts(thing):
            words.append(step)
            pending.append(part)
    return float(zlib.crc32(repr(words).encode()))
'''

_LEAVES = (
    "np.arange(12.0) + {n}",
    "np.full((3, 4), {n}, order='F')",
    "np.arange(600.0) * {n}",
    "bytearray([{n}, 2])",
    "{{{n}, 100}}",
    "float({n} % 2)",
    "int('1000')",
    "np.float32({n} % 2)",
    "' '.join('ab')",
)
_HOLDERS = (
    "[{n}, {a}, None]",
    "collections.deque([{n}, {a}, None])",
    "dict(count={n}, part={a}, link=None)",
    "collections.OrderedDict(count={n}, part={a}, link=None)",
    "types.SimpleNamespace(count={n}, part={a}, link=None)",
    *(f"{kind}({{n}} / 2, {{a}})" for kind in ("Box", "Slotted", "Record")),
    "({a}, {b})",
    "Pair({a}, {b})",
    "frozenset([Box({n}, {a})])",
    "closure({n}, {a})",
    "with_default({a})",
    "functools.partial(pair, {a}, second={b})",
    "Box({n}, {a}).itself",
    "cached(None, {a})",
    "cached(4, {a})",
)
_VIEWS = ("[1:]", "[::-1]", "[::2]", ".T", "[...]")
_LINKS = (".link", "['link']", "[2]")


class Graph:
    """One graph. It keeps a live copy, so that each change is valid after those before it.

    If it `repeats`, no change leads through a place that another replaces, so changes may also be
    run in a loop. With `own_pickling`, it may have objects that `pickle` does not copy exactly.
    """

    def __init__(self, seed: int, repeats: bool = False, own_pickling: bool = False) -> None:
        self._random, self._repeats = (chance := random.Random(seed)), repeats
        self._live: dict[str, Any] = {"__name__": __name__}
        exec(PRELUDE, self._live)
        holders = _HOLDERS + own_pickling * ("Rebuilt({n}, {a})",)
        names: list[str] = []
        lines = []
        for at in range(chance.randint(3, 10)):
            arrays = [it for it in names if self._kind(it) == "ndarray"]
            if arrays and chance.random() < 0.25:
                value = self._view(chance.choice(arrays))
            else:
                forms = holders if names and chance.random() < 0.75 else _LEAVES
                a, b = chance.choices(names or [""], k=2)
                value = chance.choice(forms).format(n=chance.randint(1, 9), a=a, b=b)
            names.append(f"g{seed}_{at}")
            lines.append(f"{names[-1]} = {value}")
            exec(lines[-1], self._live)
        # What has lost its name is reached only through others.
        hidden = [it for it in names[:-1] if chance.random() < 0.4]
        self.roots = [it for it in names if it not in hidden]
        self.source = "".join(f"{it}\n" for it in (*lines, *(f"del {it}" for it in hidden)))

    def alias(self, owner: str = "") -> str:
        """An expression for a random object of the graph."""
        return owner + self._path()

    def reading(self, owner: str = "", *others: str, is_exact: bool = False) -> str:
        """It covers the expressions `others` too. If it `is_exact`, it also tells which equal
        numbers, strings and tuples are one object."""
        things = ", ".join((*(owner + it for it in self.roots), *others))
        return f"measure([{things}], {is_exact})"

    def change(self, owner: str = "") -> str:
        """A statement on one line."""
        for _ in range(20):
            if forms := self._changes_of(path := self._path()):
                break
        if not forms or (not self._repeats and self._random.random() < 0.15):
            path = self._random.choice(self.roots)
            forms = (
                ["{it} = {it}"] if self._repeats else ["{it} = {other}", "{it} = [{n}, {it}, 0]"]
            )
        other = self._path()
        if self._kind(other) == "ndarray" and self._random.random() < 0.5:
            other = self._view(other)
        form, number = self._random.choice(forms), self._random.randint(1, 9)
        exec(form.format(it=path, other=other, n=number), self._live)
        return form.format(it=owner + path, other=owner + other, n=number)

    def _changes_of(self, path: str) -> list[str]:
        match self._kind(path):
            case "ndarray":
                return ["{it}[-1] += {n}", "{it}[...] += {n}"]
            case "bytearray":
                return ["{it}[0] = ({it}[0] + {n}) % 256"]
            case "set":
                return ["{it}.add(max({it}) + {n})"]
            case "list" | "deque":
                return ["{it}[0] += {n}", "{it}.append({n})", "{it}[2] = {other}"]
            case "dict" | "OrderedDict":
                return [
                    "{it}['count'] += {n}",
                    "{it}['part'] = {it}.pop('part')" if self._is_short(path) else "{it}[0] = {n}",
                    "{it}['link'] = {other}",
                ]
            case "Box" | "Slotted" | "Rebuilt" | "Record" | "SimpleNamespace":
                return ["{it}.count += {n}", "{it}.link = {other}"]
            case "function" if eval(path, self._live).__closure__:
                return ["{it}({n})"]
            case "_lru_cache_wrapper" if not self._repeats and self._is_short(path):
                return ["{it}.cache_clear(); {it}(0)", "{it}({n} % 3)"]
        return []

    def _is_short(self, path: str) -> bool:
        """Whether it does not lead through its own end, and so outlasts any change to that."""
        ends = (at for at, letter in enumerate(path) if letter in ".[(")
        return all(eval(path[:at], self._live) is not eval(path, self._live) for at in ends)

    def _path(self) -> str:
        path = self._random.choice(self.roots)
        while self._random.random() < 0.7:
            steps = [step for step, _ in self._live["parts"](eval(path, self._live))]
            steps = [it for it in steps if not (self._repeats and it in _LINKS)]
            path += self._random.choice(steps or [""])
        return path

    def _view(self, path: str) -> str:
        is_long = len(eval(path, self._live)) > 1
        return path + self._random.choice(_VIEWS if is_long else _VIEWS[1:])

    def _kind(self, path: str) -> str:
        return type(eval(path, self._live)).__name__
