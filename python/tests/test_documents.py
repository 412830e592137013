"""The examples in the documents run, and the site builds.

A block of Python that begins with an import is a whole script, which the text beside it names. Any
other is a fragment, and runs in a job that `fragments.py` sets up. In a `console` block each
command is run, and must print the lines that follow it, up to any `...`. Other commands need hosts
or a batch system, so only their subcommands and options are checked.
"""

import itertools
import os
import re
import shlex
import subprocess
import sys
import textwrap
from functools import cache
from pathlib import Path

import pytest
from support import HERE, run

import stencil

ROOT = HERE.parent.parent
DOCUMENTS = [ROOT / "README.md", *sorted(ROOT.glob("docs/*.md"))]
PATH = {"PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}"}
STEPS_MAX = 3


def blocks(document, language):
    return [*re.finditer(rf"^```{language}\n(.*?)^```", document.read_text(), re.M | re.S)]


def scripts(document):
    """The whole scripts in a document, by the name that is given nearest to each."""
    found = {}
    for block in blocks(document, "python"):
        if block[1].startswith("import "):
            around = block.string[block.start() - 80 : block.end() + 80]
            name = re.search(r"as `(\w+\.py)`", around)
            found[name[1] if name else f"script_{len(found)}.py"] = block[1]
    return found


def each_fragment():
    for document in DOCUMENTS:
        for block in blocks(document, "python"):
            if not block[1].startswith("import "):
                line = block.string.count("\n", 0, block.start()) + 1
                yield pytest.param(document, block, id=f"{document.name}:{line}")


@pytest.mark.parametrize("document", [*filter(scripts, DOCUMENTS)], ids=lambda it: it.name)
def test_scripts_and_sessions(document, cluster, tmp_path):
    sessions = "".join(block[1] for block in blocks(document, "console"))
    for name, text in scripts(document).items():
        (tmp_path / name).write_text(text)
        if name not in sessions:
            expected = run("run", name, "--reference", cwd=tmp_path)[0]
            assert expected and cluster.run("run", name, cwd=tmp_path)[0] == expected
    variables = os.environ | PATH | {"STENCIL_CLUSTER": str(cluster.folder)}
    for command, *lines in map(str.splitlines, re.split(r"^\$ ", sessions, flags=re.M)[1:]):
        output = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
        done = subprocess.run(command, shell=True, cwd=tmp_path, env=variables, **output)
        assert lines and all(line.partition("...")[0] in done.stdout for line in lines), done.stdout


@pytest.mark.parametrize(("document", "block"), [*each_fragment()])
def test_fragments(document, block, where, tmp_path):
    for wrapper in [it for it in blocks(document, "fortran") if it.end() < block.start()][-1:]:
        (tmp_path / "wrappers.f90").write_text(wrapper[1])
    text = re.sub(r"job\.steps\([\d_]+", f"job.steps({STEPS_MAX}", block[1])
    (tmp_path / "fragment.py").write_text(text)
    run("run", HERE / "fragments.py", *where, cwd=tmp_path)


@pytest.mark.parametrize(("header", "file"), [("stencil.h", "a.c"), ("stencil.F90", "a.f90")])
def test_the_kernel_at_the_top_of_each_header(header, file, job, tmp_path):
    text = (Path(stencil.include_folder()) / header).read_text()
    example = re.search(r"(^( \*|!)     .*\n)+", text, re.M)[0]
    example = textwrap.dedent(re.sub(r"^( \*|!)", "", example, flags=re.M))
    if file == "a.c":
        example = '#include "stencil.h"\n' + example
    else:
        example = f"module example\nuse stencil\ncontains\n{example}end module\n"
    (tmp_path / file).write_text(example)
    u = job.grid((4, 6), (2, 2)).field("u", 3.0)
    job.launch(stencil.build(tmp_path / file).scale, stencil.write(u), 0.5)
    assert (u.fetch() == 1.5).all()


@cache
def usage(*words):
    return run(*words, "--help")[0]


@pytest.mark.parametrize("document", DOCUMENTS, ids=lambda it: it.name)
def test_commands_exist_and_have_the_options_that_are_shown(document):
    text = document.read_text().replace("\\\n", " ")
    for line in re.findall(r"(?:^ *|`|[$&|] )stencil ([a-z][^`\n#|&]*)", text, re.M):
        words = [*itertools.takewhile(lambda word: word != "--", shlex.split(line))]
        shown = usage(*words[: 2 if words[0] == "bench" else 1])
        for option in (word.partition("=")[0] for word in words if word.startswith("--")):
            assert re.search(rf"{option}\b", shown), line


def bold_names(text: str) -> list[str]:
    """Those that begin an item of a list, or a row of a table."""
    return sorted(re.findall(r"^[-|] \*\*(.+?)\*\*", text, re.M))


def test_the_readme_and_the_page_name_the_same_known_issues() -> None:
    section = (ROOT / "README.md").read_text().split("\n## Known issues\n")[1].split("\n## ")[0]
    page = bold_names((ROOT / "docs/known-issues.md").read_text())
    assert bold_names(section) == page
    limits = bold_names((ROOT / "docs/promises.md").read_text().split("\n## Limits that")[1])
    assert limits and {*limits} <= {*page}


def test_the_site_builds_and_its_references_are_whole(cluster, tmp_path):
    """A strict build fails on a broken link or anchor, and on an error in the tutorial."""
    command = [sys.executable, "-m", "mkdocs", "build", "--strict", "--site-dir", tmp_path]
    variables = os.environ | PATH | {"STENCIL_CLUSTER": str(cluster.folder)}
    done = subprocess.run(command, cwd=ROOT, env=variables, capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    assert "image/png;base64" in (tmp_path / "docs/tutorial.html").read_text()

    def anchors(page):
        return set(re.findall(r' id="([^"]+)"', (tmp_path / f"reference/{page}.html").read_text()))

    c, fortran = (
        Path(stencil.include_folder(), it).read_text() for it in ("stencil.h", "stencil.F90")
    )
    assert {*re.findall(r"^static inline .*?(stencil_\w+)\(", c, re.M)} <= anchors("c")
    public = " ".join(re.findall(r"^  public :: (.*)", fortran, re.M))
    assert {*re.findall(r"stencil_\w+", public)} <= anchors("fortran")
    assert {*stencil.__all__, "launch", "wait"} <= {it.split(".")[-1] for it in anchors("python")}
    assert {"stencil-run", "stencil-debug", "stencil-bench-ring"} <= anchors("command-line")
