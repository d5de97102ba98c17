"""Each relative link in our Markdown leads to a file, and to a heading if it names one."""

import re
from collections import Counter
from functools import cache
from pathlib import Path
from urllib.parse import unquote, urlsplit

from tests.docs.pages import prose

ROOT = Path(__file__).parents[2]
FOLDERS = ["deploy", "docs", "examples", "journal", "lab"]

_CODE = re.compile(r"`[^`\n]*`")
_LINK = re.compile(r"\]\(([^)\s]+)[^)]*\)")
_HEADING = re.compile(r"^#+ +(.*)", re.MULTILINE)


@cache
def anchors(page: Path) -> set[str]:
    """The names that GitHub gives to the page's headings. A repeated one gets a number."""
    names = Counter(
        re.sub(r"[^\w\- ]", "", _LINK.sub("", heading).strip().lower()).replace(" ", "-")
        for heading in _HEADING.findall(prose(page.read_text()))
    )
    return {f"{name}-{n}" if n else name for name, count in names.items() for n in range(count)}


def broken_links(page: Path) -> list[str]:
    links = _LINK.findall(_CODE.sub("", prose(page.read_text())))
    return [link for link in links if not _resolves(link, page)]


def _resolves(link: str, page: Path) -> bool:
    url = urlsplit(link)
    if url.scheme:
        return True
    target = (page.parent / unquote(url.path)).resolve() if url.path else page
    if url.fragment and target.suffix == ".md":
        return target.exists() and url.fragment in anchors(target)
    return target.exists()


def test_every_link_resolves() -> None:
    pages = [*ROOT.glob("*.md"), *(p for name in FOLDERS for p in (ROOT / name).rglob("*.md"))]
    broken = [f"{page.relative_to(ROOT)}: {link}" for page in pages for link in broken_links(page)]
    assert not broken, "\n".join(broken)


def test_a_missing_file_or_heading_is_noticed(tmp_path: Path) -> None:
    (tmp_path / "other.md").write_text("# A worker's `cores`\n## Twice\n## Twice\n```\n# Code\n```")
    page = tmp_path / "page.md"
    page.write_text(
        "# Here\n[a](other.md#a-workers-cores) [b](other.md#twice-1) [c](#here) `f[0](x)`\n"
        "[d](https://example.com/) ![e](gone.png) [f](other.md#code) [g](#there)"
    )
    assert broken_links(page) == ["gone.png", "other.md#code", "#there"]
