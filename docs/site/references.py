"""The reference pages, made from the package, the two headers and the command's own help."""

import os
import re
import subprocess
import sys
import textwrap
from pathlib import Path

import stencil

INCLUDE = Path(stencil.include_folder())


def python():
    """Directives for mkdocstrings, which reads each docstring."""
    page = "# Python\n\n::: stencil\n    options: {members: false, show_root_heading: false}\n"
    for name in sorted(dir(stencil), key=lambda name: (name != "Job", name.lower())):
        if not name.startswith("_"):
            page += f"\n::: {getattr(stencil, name).__module__}.{name}\n"
    return page


def c():
    source = (INCLUDE / "stencil.h").read_text()
    opening, rest = source.split("*/", 1)
    page = "# C and C++\n\n`#include <stencil.h>`\n\n" + prose(opening, r"/?\s?\* ?", "c")
    forms = [
        r"#define (STENCIL_\w+)[ (](?:.*\\\n)*.*",
        r"typedef \w+ \{(?s:.*?)\n\} (\w+);",
        r"struct (\w+) \{(?s:.*?)\n\};",
        r"\w[\w *]*\b(stencil_\w+)\([^)]*\)",
    ]
    item = rf"^(/\*(?:(?!\*/)[\s\S])*\*/\n)?({'|'.join(forms)})"
    for comment, code, *names in re.findall(item, rest, re.M):
        if not comment.startswith("/* Private"):
            text = prose(comment.replace("*/", ""), r"/?\s?\* ?", "c")
            page += section("".join(names), "c", code.removeprefix("static inline "), text)
    return page


def fortran():
    source = (INCLUDE / "stencil.F90").read_text()
    opening, rest = source.split("\nmodule stencil\n", 1)
    page = "# Fortran\n\n`use stencil`\n\n" + prose(opening, "! ?", "fortran")
    items = dict.fromkeys(re.findall(r"^#define ITEM (.*)", rest, re.M))
    page += f"\nBelow, `ITEM` is any of {', '.join(f'`{item}`' for item in items)}.\n"
    for comment, code in re.findall(r"^((?:  !>.*\n)+)(  \w.*\n(?:    .*\n)*)", rest, re.M):
        name = re.search(r"\bstencil_\w+", code, re.I)[0]
        if specifics := re.findall(r"module procedure (\w+)", code):
            forms = dict.fromkeys(declaration(generic_form(name, each)) for each in specifics)
        else:
            forms = [declaration(code)]
        page += section(name, "fortran", "\n".join(forms), prose(comment, "  !> ?", "fortran"))
    return page


def generic_form(name, specific):
    """A generic procedure as one of its specific ones declares it.

    Those that are made for every type of item are written once, in `stencil_items.inc`.
    """
    macro = specific.rpartition("_")[0].upper()
    source = "".join((INCLUDE / it).read_text() for it in ("stencil.F90", "stencil_items.inc"))
    found = re.search(rf"^  subroutine ({specific}|{macro}_ITEMS)(\(.*\n(    .*\n)*)", source, re.M)
    return f"  subroutine {name}{found[2]}"


def declaration(code):
    """The first line of a procedure or a type, and those that declare its arguments or parts."""
    first, *rest = textwrap.dedent(code).splitlines()
    words = set(re.findall(r"\w+", first))

    def is_public(line):
        names = set(re.findall(r"\w+", line.partition("::")[2]))
        return "private" not in line if first.startswith("type") else names & words

    return "\n".join([first, *filter(is_public, rest)])


def command_line(words=()):
    command = [sys.executable, "-m", "stencil", *words, "--help"]
    plain = {name: it for name, it in os.environ.items() if not name.startswith("STENCIL_")}
    text = subprocess.check_output(command, text=True, env=plain | {"STENCIL_CONFIG": ""})
    title = f"## `stencil {' '.join(words)}`" if words else "# The command line"
    listed = text.partition("\nCommands:\n")[2].partition("\n\n")[0]
    names = [name for name in re.findall(r"^  (\S+)", listed, re.M) if name != "help"]
    return f"{title}\n\n```text\n{text}```\n\n" + "".join(
        command_line((*words, it)) for it in names
    )


def prose(comment, mark, language):
    """A comment as Markdown. Its indented lines are an example."""
    text = re.sub(rf"^{mark}", "", comment, flags=re.M).strip() + "\n"
    return re.sub(
        r"(^    .*\n)+",
        lambda it: f"```{language}\n{textwrap.dedent(it[0])}```\n",
        text,
        flags=re.M,
    )


def section(name, language, code, text):
    return f"\n## `{name}`\n\n```{language}\n{code.strip()}\n```\n\n{text}"


PAGES = {"python": python, "c": c, "fortran": fortran, "command-line": command_line}
