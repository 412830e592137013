"""No file of the product imports, by any chain, a file that imports it.

A name counts for the file that defines it, and for each module that passes it on. Passing a name on
(`pub use`), declaring a module, and tests are no imports. A module's files are parts of it, so they
may use what its own `mod.rs`, `lib.rs` or `__init__.py` defines.
"""

import ast
import re
from collections.abc import Iterator
from functools import cache
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]
CRATES = ROOT / "crates"
PACKAGE = ROOT / "python/stencil"
NOT_PRODUCT = {"tests", "testing", "fuzzing"}

Graph = dict[Path, set[Path]]
Name = tuple[str, ...]


def cycles(graph: Graph) -> list[str]:
    """Each group of files that all reach each other, as the imports within it."""

    def reach(start: Path) -> set[Path]:
        found, todo = set(), [start]
        while todo:
            new = graph.get(todo.pop(), set()) - found
            found |= new
            todo += new
        return found

    reached = {file: reach(file) for file in graph}
    groups = {frozenset(b for b in reached[a] if a in reached.get(b, ())) for a in graph}
    return sorted(
        "; ".join(
            f"{a.relative_to(ROOT)} -> {', '.join(sorted(b.name for b in graph[a] & group - {a}))}"
            for a in sorted(group)
        )
        for group in groups
        if len(group) > 1
    )


def flatten(tree: str) -> Iterator[tuple[str, Name]]:
    """The names that a `use` tree binds, with their paths."""
    if group := re.search(r"([\w:]*)\{([^{}]*)\}", tree):
        paths = ", ".join(group[1] + it.strip() for it in group[2].split(",") if it.strip())
        yield from flatten(tree[: group.start()] + paths + tree[group.end() :])
        return
    for each in tree.split(","):
        path, _, alias = each.strip().partition(" as ")
        words = tuple(path.removesuffix("::self").split("::"))
        yield alias or words[-1], words


def rust_graph(source: Path) -> Graph:
    files: dict[Name, Path] = {}
    for file in source.rglob("*.rs"):
        parts = file.relative_to(source).with_suffix("").parts
        if NOT_PRODUCT.isdisjoint(parts) and parts != ("main",):
            files[tuple(it for it in parts if it not in ("lib", "mod"))] = file

    @cache
    def read(module: Name) -> tuple[dict[str, Name], list[Name]]:
        """The names that a module's `use` items bind, and the paths that it uses itself."""
        text = re.split(r"#\[cfg\(test\)\]\nmod \w+ \{", files[module].read_text())[0]
        text = re.sub(r'"(?:[^"\\]|\\.)*"|\'"\'|//[^\n]*', "", text, flags=re.S)
        item = re.compile(r"(?:pub(?:\([^)]*\))? )?\buse ([\w{][^;]*);")
        bound = {name: path for tree in item.findall(text) for name, path in flatten(tree)}
        used = re.findall(r"(?<![\w:.])\w+(?:::\w+)*", re.sub(r"mod \w+;", "", item.sub("", text)))
        return bound, [tuple(it.split("::")) for it in used]

    def route(module: Name, path: Name) -> list[Name]:
        """The modules that pass on what `path` means in `module`, and then the one that has it."""
        if not path:
            return [module]
        first, rest = path[0], path[1:]
        relative = {"crate": (), "super": module[:-1], "self": module}.get(first)
        if relative is not None or ((*module, first) in files and rest):
            inner = (*module, first) if relative is None else relative
            return route(inner, rest) or [inner]
        target = read(module)[0].get(first)
        onward = route(module, target + rest) if target and target[0] != first else []
        return onward and [module, *onward]

    def homes(module: Name) -> set[Path]:
        bound, used = read(module)
        # A lower-case word alone is more often a variable than a module or an imported function.
        paths = [it for it in used if len(it) > 1 or (it[0] in bound and not is_module(module, it))]
        found = {it for path in paths for it in route(module, path)} & files.keys()
        return {files[it] for it in found if it != module[: len(it)]}

    def is_module(module: Name, path: Name) -> bool:
        found = route(module, (*path, "_"))
        return bool(found) and found[-1][-1:] == read(module)[0][path[0]][-1:]

    return {file: homes(module) for module, file in files.items()}


def python_graph() -> Graph:
    def file_of(name: str) -> Path | None:
        path = PACKAGE.parent.joinpath(*name.split("."))
        return next(
            (it for it in (path.with_suffix(".py"), path / "__init__.py") if it.exists()), None
        )

    def imports(file: Path) -> Iterator[Path | None]:
        for node in ast.walk(ast.parse(file.read_text())):
            if isinstance(node, ast.Import):
                yield from (file_of(it.name) for it in node.names)
            elif isinstance(node, ast.ImportFrom) and node.module:
                names = (f"{node.module}.{it.name}" for it in node.names)
                yield from (file_of(name) or file_of(node.module) for name in names)
            elif isinstance(node, ast.Call) and ast.unparse(node.func).endswith("import_module"):
                yield from (file_of(it.value) for it in node.args if isinstance(it, ast.Constant))

    def packages(file: Path) -> set[Path]:
        return {folder / "__init__.py" for folder in file.parents}

    return {it: set(filter(None, imports(it))) - packages(it) for it in PACKAGE.rglob("*.py")}


@pytest.mark.parametrize("part", [*sorted(it.name for it in CRATES.iterdir()), "the package"])
def test_files_have_no_cycle(part):
    found = cycles(python_graph() if part == "the package" else rust_graph(CRATES / part / "src"))
    assert found == []


def test_a_cycle_through_a_name_that_is_passed_on_is_found(tmp_path, monkeypatch):
    monkeypatch.setitem(globals(), "ROOT", tmp_path)
    (tmp_path / "lib.rs").write_text("mod a;\nmod b;\npub use a::A;\n")
    (tmp_path / "a.rs").write_text("use crate::{b::{self, B}};\npub struct A(B);\n")
    (tmp_path / "b.rs").write_text("pub struct B(Box<super::A>);\n")
    assert cycles(rust_graph(tmp_path)) == ["a.rs -> b.rs; b.rs -> a.rs"]


def test_so_is_one_with_the_module_that_passes_it_on(tmp_path, monkeypatch):
    monkeypatch.setitem(globals(), "ROOT", tmp_path)
    (tmp_path / "a").mkdir()
    (tmp_path / "lib.rs").write_text("mod a;\nmod b;\n")
    (tmp_path / "a/mod.rs").write_text("mod c;\npub use c::C;\npub struct A(crate::b::B);\n")
    (tmp_path / "a/c.rs").write_text("pub struct C;\n")
    (tmp_path / "b.rs").write_text("use crate::a::C;\npub struct B(C);\n")
    assert cycles(rust_graph(tmp_path)) == ["a/mod.rs -> b.rs; b.rs -> mod.rs"]


def test_so_is_one_through_importlib(tmp_path, monkeypatch):
    monkeypatch.setitem(globals(), "ROOT", tmp_path)
    monkeypatch.setitem(globals(), "PACKAGE", tmp_path)
    (tmp_path / "a.py").write_text(f"from {tmp_path.name} import b\n")
    (tmp_path / "b.py").write_text(f"importlib.import_module('{tmp_path.name}.a')\n")
    assert cycles(python_graph()) == ["a.py -> b.py; b.py -> a.py"]
