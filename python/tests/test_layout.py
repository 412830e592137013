"""The package's modules import each other in one direction."""

import ast
import graphlib
from pathlib import Path

import stencil

ROOT = Path(stencil.__file__).parent
FILES = {
    ".".join(("stencil", *file.relative_to(ROOT).with_suffix("").parts)): file
    for file in ROOT.rglob("*.py")
    if file.stem != "__init__"
}


def imports(node, with_annotations):
    """The modules of the package that the code under `node` imports, even inside functions."""
    if isinstance(node, ast.If) and ast.unparse(node.test) == "TYPE_CHECKING":
        if not with_annotations:
            return set()
    elif isinstance(node, ast.ImportFrom):
        return {node.module, *(f"{node.module}.{it.name}" for it in node.names)} & FILES.keys()
    elif isinstance(node, ast.Import):
        return {it.name for it in node.names} & FILES.keys()
    return set().union(*(imports(each, with_annotations) for each in ast.iter_child_nodes(node)))


def graph(with_annotations):
    trees = {name: ast.parse(file.read_text()) for name, file in FILES.items()}
    return {name: imports(tree, with_annotations) for name, tree in trees.items()}


def test_no_imports_form_a_cycle():
    assert "stencil.fields" in graph(with_annotations=False)["stencil.job"]
    graphlib.TopologicalSorter(graph(with_annotations=False)).prepare()


def test_no_part_of_a_job_imports_it_even_for_annotations():
    assert [
        name for name, its in graph(with_annotations=True).items() if "stencil.job" in its
    ] == []


def test_shipping_and_hosting_share_only_the_package_between_them():
    for name, its in graph(with_annotations=True).items():
        for one, other in (("_shipping", "_hosting"), ("_hosting", "_shipping")):
            if name.startswith((f"stencil.{one}.", "stencil._capture.")):
                assert not [each for each in its if each.startswith(f"stencil.{other}.")], name
