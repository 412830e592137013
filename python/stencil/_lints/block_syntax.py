"""What the syntax tree of a loop or a branch on the workers says about its variables."""

import ast
import contextlib
import gc
import itertools
from collections.abc import Iterator
from functools import lru_cache
from types import CodeType, FrameType
from typing import Any, NamedTuple

from stencil._capture.code_names import nested
from stencil._capture.origin import is_users_file
from stencil._lints import frames, inner_loops, syntax
from stencil._lints.liveness import Liveness, Names, assigns, reads
from stencil.errors import BadInput

FOR_FORM = "`for loop in job.repeat(...):`"
_INDIRECT = (
    f"the rounds of job.repeat pass through another iterator; write {FOR_FORM} with nothing in "
    "between, and count rounds in a job.variable(...)"
)
_DEFERRED = (*syntax.SCOPES, ast.Lambda, ast.GeneratorExp)
"""The nodes whose code may run at any later time."""


class Block(NamedTuple):
    """The part of a loop or a branch that lies in one function."""

    names: Names
    """The variables that it mentions."""
    words: Names
    """Those, and the attributes and modules that it mentions."""
    temporaries: Names = frozenset()
    """The variables that it assigns before any read."""
    needed: Names = frozenset()
    """Those that its next round, or other code after it, may read."""
    has_source: bool = True


def of_with(frame: FrameType | None, is_loop: bool) -> list[tuple[FrameType, Block]]:
    """The `with` block that `frame` is entering. If that lies in a context manager, then also the
    blocks that enter that."""
    found = []
    while frame:
        if frame.f_globals is not vars(contextlib):
            if not (statements := syntax.statements(frame)):
                raise BadInput(
                    "Stencil reads the source of this block to see which names it may change, and "
                    "there is none: it was typed at a prompt, piped in or given to `exec`, or its "
                    "file has just been edited. Run it from a file or a notebook"
                    + (f", or write {FOR_FORM} in place of `with`" if is_loop else "")
                )
            if isinstance(statements[-1], ast.With):
                entered = inner_loops.entered(statements[-1], frame)
                found.append((frame, _analysed(statements, is_loop, entered)))
                if not _yields(statements[-1]):
                    return found
            elif frame.f_code.co_name == "__enter__":
                found.append((frame, _whole(frame)))
            else:
                break
        frame = frame.f_back
    raise BadInput(
        "job.repeat and job.when must be entered by a `with` statement, or by a context manager "
        "that is, so that Stencil can tell which lines they cover"
    )


def of_for(frame: FrameType) -> Block:
    """The body of the `for` loop that `frame` is beginning."""
    if not (statements := syntax.statements(frame)):
        return _whole(frame)
    if not isinstance(statements[-1], ast.For) or _yields(statements[-1]):
        raise BadInput(_INDIRECT)
    return _analysed(statements, True, inner_loops.entered(statements[-1], frame))


def check_is_direct(frame: FrameType, loop: object, iterator: object) -> None:
    """Refuses a `for` statement whose rounds pass through another iterator, such as `zip`, which
    could count them unseen."""
    match syntax.statements(frame):
        case (*_, ast.For(target=ast.Name(id=name))):
            is_direct = frames.variable(frame, name) is loop
        case None:
            is_direct = not gc.get_referrers(iterator)
        case _:
            is_direct = False
    if not is_direct:
        raise BadInput(_INDIRECT)


@lru_cache(maxsize=1 << 16)
def global_names(code: CodeType) -> list[str]:
    """The names in a function's code, less those that the user's source has only as attributes."""
    functions = syntax.definitions(code) if is_users_file(code.co_filename) else []
    nodes = [it for function in functions for it in ast.walk(function)]
    declared = (it.names for it in nodes if isinstance(it, ast.Global))
    attributes = {it.attr for it in nodes if isinstance(it, ast.Attribute)}
    names = {name for it in nested(code) for name in it.co_names}
    return sorted(names - attributes.difference(*map(reads, functions), *declared))


def _whole(frame: FrameType) -> Block:
    """Stands for a block that could be any part of the frame's code."""
    code = frame.f_code
    words = frozenset(word for it in nested(code) for word in it.co_names)
    names = words.union(code.co_varnames, code.co_cellvars, code.co_freevars)
    return Block(names, words, needed=names, has_source=False)


@lru_cache(maxsize=4096)
def _yields(block: ast.AST) -> bool:
    return any(isinstance(it, ast.Yield | ast.YieldFrom) for it in syntax.walk_scope(block))


@lru_cache(maxsize=4096)
def _analysed(statements: tuple[Any, ...], is_loop: bool, entered: frozenset[ast.AST]) -> Block:
    scope, block = statements[0], statements[-1]
    is_with = isinstance(block, ast.With)
    kinds: set[type] = {ast.Break} if is_loop and is_with else {ast.Break, ast.Return}
    if jump := next(_jumps(block.body, kinds if is_loop else kinds | {ast.Continue}), None):
        raise BadInput(
            f"the `{type(jump).__name__.lower()}` on line {jump.lineno} leaves a block that Python "
            "only records, so the workers would know nothing of it; end a repeat loop with "
            "loop.break_if(...) or loop.until(...), and skip lines with job.when(...)"
        )
    # Any item of a `with` statement but the first may be evaluated inside the block.
    header = [block.items[0].optional_vars, *block.items[1:]] if is_with else [block.target]
    header = [*filter(None, header)]
    bound, read = (frozenset().union(*map(each, header)) for each in (assigns, reads))
    read_first = read | Liveness(block.body, entered=entered).before[block.body[0]] - bound
    assigned = bound.union(*map(assigns, block.body))
    inside = {it for part in (*header, *block.body) for it in ast.walk(part)}
    # Functions may read their outer variables at any time, and others may read declared ones.
    others = [*syntax.walk_scope(scope)]
    shared = (reads(it) for it in others if isinstance(it, _DEFERRED) and it not in inside)
    declared = (it.names for it in others if isinstance(it, ast.Global | ast.Nonlocal))
    later = Liveness(scope.body, entered=entered).after[block]
    needed = read_first.union(later, *shared, *declared)
    words = frozenset(itertools.chain.from_iterable(map(_words, inside)))
    return Block(read_first | assigned, words, assigned - read_first, needed)


def _words(node: ast.AST) -> list[str]:
    match node:
        case ast.Name(id=word) | ast.Attribute(attr=word) | ast.alias(name=word):
            return word.split(".")
        case ast.Constant(value=str(word)) | ast.ImportFrom(module=str(word)):
            return word.split(".")
    return []


def _jumps(nodes: Any, kinds: set[type]) -> Iterator[ast.stmt]:
    """The statements of these kinds that would leave `nodes`."""
    for node in nodes:
        if type(node) in kinds:
            yield node
        elif isinstance(node, ast.For | ast.While):
            yield from _jumps(node.body, kinds & {ast.Return})
            yield from _jumps(node.orelse, kinds)
        elif not isinstance(node, syntax.SCOPES):
            yield from _jumps(ast.iter_child_nodes(node), kinds)
