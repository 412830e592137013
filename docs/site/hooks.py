"""Gives MkDocs the repository's documents, the files that they link to, and the references.

Every page keeps its path in the repository, so a link that works there works on the site too.
"""

import os
import re
import runpy
from pathlib import Path

from mkdocs.plugins import event_priority
from mkdocs.structure.files import File

ROOT = Path(__file__).parents[2]
DOCUMENTS = ["*.md", "docs/*.md", "docs/*.ipynb", "journal/*.md"]
LANGUAGES = {".py": "python", ".rs": "rust", ".c": "c", ".h": "c", ".f90": "fortran", ".sh": "sh"}
LINK = re.compile(r"(?<=\]\()[^):#\s]+")


@event_priority(100)  # The notebook's plugin must find its file.
def on_files(files, config):
    pending, seen = [path for pattern in DOCUMENTS for path in ROOT.glob(pattern)], set()
    while pending:
        if (path := pending.pop()) in seen or not path.exists():
            continue
        seen.add(path)
        name, text = str(path.relative_to(ROOT)), listing(path)
        if text is None:
            files.append(File(name, ROOT, config.site_dir, config.use_directory_urls))
        else:
            files.append(File.generated(config, f"{name}.md", content=text))
        if path.is_dir():
            pending += entries(path)
        elif path.suffix == ".md":
            pending += (target(path, link) for link in LINK.findall(path.read_text()))
    for name, make in runpy.run_path(ROOT / "docs/site/references.py")["PAGES"].items():
        files.append(File.generated(config, f"reference/{name}.md", content=make()))


def on_page_markdown(markdown, page, **_):
    def on_site(link):
        is_listed = listing(target(ROOT / page.file.src_uri, link[0])) is not None
        return link[0].rstrip("/") + ".md" if is_listed else link[0]

    return LINK.sub(on_site, markdown)


def target(document, link):
    return Path(os.path.normpath(document.parent / link))


def entries(folder):
    return sorted(path for path in folder.iterdir() if not path.name.startswith((".", "_")))


def listing(path):
    """The page that shows a folder or a source file. Other files are served as they are."""
    title = f"---\nsearch: {{exclude: true}}\n---\n# `{path.name}`\n\n"
    if path.is_dir():
        return title + "".join(f"- [{it.name}]({path.name}/{it.name})\n" for it in entries(path))
    if path.is_file() and (language := LANGUAGES.get(path.suffix.lower())):
        return f"{title}````{language}\n{path.read_text()}````\n"
    return None
