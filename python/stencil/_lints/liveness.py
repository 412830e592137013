"""Which variables are *live* in a syntax tree: those that may be read before they are assigned.

The answers err towards live. A function counts as reading its outer variables where it is defined.
That it may be called later is left to the caller to consider.
"""

import ast
from collections.abc import Callable, Container, Iterable, Sequence
from contextlib import suppress
from typing import NamedTuple

from stencil._lints.syntax import FUNCTIONS, walk_scope

Names = frozenset[str]

_NONE: Names = frozenset()
_COMPREHENSIONS = (ast.ListComp, ast.SetComp, ast.DictComp, ast.GeneratorExp)


class _Exits(NamedTuple):
    """What is live where each kind of jump leads."""

    on_break: Names = _NONE
    on_continue: Names = _NONE
    on_error: Names = _NONE


class Liveness:
    """The live variables at each statement of `body`, if none is live at its end.

    `may_swallow` says whether the code after a `with` block may run although that block has raised.
    The `entered` loops are known to run at least once.
    """

    def __init__(
        self,
        body: Sequence[ast.stmt],
        may_swallow: Callable[[ast.With | ast.AsyncWith], bool] = lambda _: True,
        entered: Container[ast.AST] = (),
    ) -> None:
        self._may_swallow, self._entered = may_swallow, entered
        self.before: dict[ast.AST, Names] = {}
        """Those that are live as each statement begins."""
        self.after: dict[ast.AST, Names] = {}
        """Those that are live when it has ended."""
        self._block(body, _NONE, _Exits())

    def _block(self, body: Sequence[ast.stmt], live: Names, exits: _Exits) -> Names:
        for statement in reversed(body):
            self.after[statement] = live | exits.on_error
            live = self.before[statement] = self._statement(statement, live, exits) | exits.on_error
        return live

    def _statement(self, node: ast.stmt, live: Names, exits: _Exits) -> Names:
        match node:
            case ast.Break():
                return exits.on_break
            case ast.Continue():
                return exits.on_continue
            case ast.Return() | ast.Raise():
                return reads(node)
            case ast.If():
                ways = (self._block(it, live, exits) for it in (node.body, node.orelse))
                return _through([node.test], _NONE.union(*ways))
            case ast.For() | ast.AsyncFor() | ast.While():
                return self._loop(node, live, exits)
            case ast.With() | ast.AsyncWith():
                if self._may_swallow(node):
                    exits = exits._replace(on_error=exits.on_error | live)
                return _through(node.items, self._block(node.body, live, exits))
            case ast.Try() | ast.TryStar():
                return self._try(node, live, exits)
            case ast.Match():
                cases = (
                    _through([it.pattern, it.guard], self._block(it.body, live, exits))
                    for it in node.cases
                )
                return _through([node.subject], live.union(*cases))
        return _through([node], live)

    def _loop(self, node: ast.For | ast.AsyncFor | ast.While, live: Names, exits: _Exits) -> Names:
        at_end, at_top = self._block(node.orelse, live, exits), _NONE
        while True:
            inside = self._block(node.body, at_top, _Exits(live, at_top, exits.on_error))
            if isinstance(node, ast.While):
                is_endless = isinstance(node.test, ast.Constant) and node.test.value
                before = found = _through([node.test], inside if is_endless else inside | at_end)
            else:
                entered = _through([node.target], inside)
                found = entered | at_end
                has_items = node in self._entered or _has_items(node.iter)
                before = _through([node.iter], entered if has_items else found)
            if found == at_top:
                return before
            at_top = found

    def _try(self, node: ast.Try | ast.TryStar, live: Names, exits: _Exits) -> Names:
        if node.finalbody:
            needed = self._block(node.finalbody, _NONE, exits)
            on_success = self._block(node.finalbody, live, exits)
            # This last pass is the one that is recorded, since any jump may follow the clause.
            self._block(node.finalbody, live.union(*exits), exits)
            live, exits = on_success, _Exits(*(it | needed for it in exits))
        handlers = (
            _through([it.type], self._block(it.body, live, exits) - {it.name})
            for it in node.handlers
        )
        guarded = exits._replace(on_error=exits.on_error.union(*handlers))
        return self._block(node.body, self._block(node.orelse, live, exits), guarded)


def _has_items(node: ast.expr) -> bool:
    """Whether the source alone shows that a loop over `node` runs at least once."""
    match node:
        case ast.Tuple(elts=items) | ast.List(elts=items):
            return any(not isinstance(it, ast.Starred) for it in items)
        case ast.Call(func=ast.Name(id="range"), args=bounds):
            with suppress(ValueError, TypeError):
                return bool(range(*map(ast.literal_eval, bounds)))
    return False


def reads(node: ast.AST) -> Names:
    """The variables of the scope around `node` that it may read."""
    match node:
        case ast.Name(id=name, ctx=ast.Load() | ast.Del()):
            return frozenset([name])
        case ast.AugAssign(target=ast.Name(id=name)):
            return reads(node.value) | {name}
    found = _NONE.union(*map(reads, ast.iter_child_nodes(node)))
    if isinstance(node, _COMPREHENSIONS):
        own = _NONE.union(*(assigns(it.target) for it in node.generators))
        return found - own | reads(node.generators[0].iter)
    if isinstance(node, FUNCTIONS):
        inner = [*walk_scope(node)]
        outer = (it.names for it in inner if isinstance(it, ast.Global | ast.Nonlocal))
        header = node.args, *getattr(node, "decorator_list", ())
        return (found - _bound(inner).difference(*outer)).union(*map(reads, header))
    return found


def assigns(node: ast.AST) -> Names:
    """The variables of the scope around `node` that it may assign."""
    is_scope = isinstance(node, (*FUNCTIONS, ast.ClassDef))
    return _bound([node] if is_scope else [node, *walk_scope(node)])


def _bound(nodes: Sequence[ast.AST]) -> Names:
    """The names that these nodes bind, but for those of comprehensions."""
    own = {it for each in nodes if type(each) is ast.comprehension for it in ast.walk(each.target)}
    return frozenset(filter(None, (_name_bound_by(it) for it in nodes if it not in own)))


def _name_bound_by(node: ast.AST) -> str | None:
    match node:
        case ast.Name(ctx=ast.Store()):
            return node.id
        case ast.arg():
            return node.arg
        case ast.alias():
            return node.asname or node.name.partition(".")[0]
        case ast.MatchMapping():
            return node.rest
        case ast.FunctionDef() | ast.AsyncFunctionDef() | ast.ClassDef():
            return node.name
        case ast.ExceptHandler() | ast.MatchAs() | ast.MatchStar():
            return node.name
    return None


def _through(parts: Iterable[ast.AST | None], live: Names) -> Names:
    """What is live before these simple statements or expressions, if `live` is after them."""
    for part in reversed([*filter(None, parts)]):
        # An assignment expression may be skipped, and a bare annotation assigns nothing.
        optional = (each for it in ast.walk(part) if _may_skip_parts(it) for each in ast.walk(it))
        unsure = {it.target.id for it in optional if isinstance(it, ast.NamedExpr)}
        is_bare = isinstance(part, ast.AnnAssign) and not part.value
        live = live - (_NONE if is_bare else assigns(part) - unsure) | reads(part)
    return live


def _may_skip_parts(node: ast.AST) -> bool:
    kinds = (ast.BoolOp, ast.IfExp, ast.Assert, ast.AnnAssign, *_COMPREHENSIONS)
    return isinstance(node, kinds) or (isinstance(node, ast.Compare) and len(node.ops) > 1)
