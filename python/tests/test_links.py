"""Every link between documents, and every path of a document in any other file, leads somewhere."""

import re
import subprocess
from functools import cache
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
CODE = re.compile(r"^ *```.*?^ *```$", re.MULTILINE | re.DOTALL)


def tracked(*patterns):
    names = subprocess.check_output(["git", "ls-files", "-z", *patterns], cwd=ROOT, text=True)
    return [ROOT / name for name in names.split("\0") if name and (ROOT / name).is_file()]


@cache
def anchors(page):
    """As GitHub names them."""
    headings = re.findall(r"^#+ (.*)", CODE.sub("", page.read_text()), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def links(page):
    prose = re.sub(r"`[^`\n]*`", "", CODE.sub("", page.read_text()))
    for link in re.findall(r"\]\(([^)\s]+)\)", prose):
        if "://" not in link:
            path, _, anchor = link.partition("#")
            yield (page.parent / path).resolve() if path else page, anchor


def test_every_link_leads_to_a_file_and_its_heading():
    found = [(page, *link) for page in tracked("*.md") for link in links(page)]
    broken = [
        f"{page.relative_to(ROOT)}: {target}#{anchor}"
        for page, target, anchor in found
        if not target.exists() or (anchor and anchor not in anchors(target))
    ]
    assert found and not broken, "\n".join(broken)


def test_every_document_that_a_file_names_exists():
    """Records and the journal are not rewritten when a page moves."""
    found = [
        (file, name)
        for file in tracked(":!journal", ":!bench/records")
        for name in re.findall(r"(?<![\w-])(?:docs|journal)/[\w./-]+\.md", file.read_text(errors="ignore"))
    ]
    broken = [f"{file.relative_to(ROOT)}: {name}" for file, name in found if not (ROOT / name).exists()]
    assert found and not broken, "\n".join(broken)


def test_every_page_can_be_reached_from_the_readme():
    reached, waiting = set(), tracked("README.md")
    while waiting:
        page = waiting.pop()
        if page.suffix == ".md" and page.exists() and page not in reached:
            reached.add(page)
            waiting += [target for target, _ in links(page)]
    assert not set(tracked("docs/*.md", "journal/*.md")) - reached
