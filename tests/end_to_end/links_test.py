"""Every relative link in the repository's Markdown files leads to a tracked file, and to a heading that exists."""

import posixpath
import re
import subprocess
import unittest
from collections import Counter
from pathlib import Path
from urllib.parse import unquote, urlsplit

ROOT = Path(__file__).resolve().parents[2]

FENCED_CODE = re.compile(r"^ *(```|~~~).*?^ *\1", re.MULTILINE | re.DOTALL)
INLINE_CODE = re.compile(r"`[^`\n]*`")
HEADING = re.compile(r"^#{1,6} +(.+?) *$", re.MULTILINE)
INLINE_LINK = re.compile(r"\]\(([^)\s]+)[^)]*\)")  # [text](target), or an image
LINK_DEFINITION = re.compile(r"^\[[^\]]+\]: +(\S+)", re.MULTILINE)  # [label]: target


def anchors(markdown):
    """Returns the anchors that GitHub gives to the headings. A repeated heading gets a number."""
    seen = Counter()
    result = set()
    for heading in HEADING.findall(FENCED_CODE.sub("", markdown)):
        text = INLINE_LINK.sub("", heading).lower()
        anchor = re.sub(r"[^\w\- ]", "", text).replace(" ", "-")
        result.add(f"{anchor}-{seen[anchor]}" if seen[anchor] else anchor)
        seen[anchor] += 1
    return result


def links(markdown):
    prose = INLINE_CODE.sub("", FENCED_CODE.sub("", markdown))
    return INLINE_LINK.findall(prose) + LINK_DEFINITION.findall(prose)


def broken_links(documents, files):
    """`documents` maps the path of each Markdown file to its text, and `files` lists the paths of all files."""
    paths = set(files) | {folder.as_posix() for file in files for folder in Path(file).parents}
    broken = []
    for source, markdown in documents.items():
        for link in links(markdown):
            url = urlsplit(link)
            if url.scheme or url.netloc:
                continue
            target = source
            if url.path:
                target = posixpath.normpath(posixpath.join(posixpath.dirname(source), unquote(url.path)))
            if target not in paths:
                broken.append(f"{source}: {link}: no such file")
            elif url.fragment and target in documents and unquote(url.fragment) not in anchors(documents[target]):
                broken.append(f"{source}: {link}: no such heading")
    return broken


class Links(unittest.TestCase):
    maxDiff = None

    def test_every_link_in_the_repository_resolves(self):
        if not (ROOT / ".git").exists():
            self.skipTest("this is not a Git checkout, so the tracked files are not known")
        listing = subprocess.check_output(["git", "ls-files", "-z"], cwd=ROOT, text=True)
        files = [file for file in listing.split("\0") if (ROOT / file).is_file()]
        documents = {file: (ROOT / file).read_text(encoding="utf-8") for file in files if file.endswith(".md")}
        self.assertIn("README.md", documents)
        self.assertEqual(broken_links(documents, files), [])

    def test_broken_links_are_reported(self):
        documents = {
            "README.md": "# Top\n```\n# Code\n```\n",
            "docs/a.md": "[two\nlines](b.md) ![plot](x.svg) [here](#top) [there](../README.md#code)\n[label]: c.md\n",
        }
        self.assertEqual(broken_links(documents, list(documents)), [
            "docs/a.md: b.md: no such file",
            "docs/a.md: x.svg: no such file",
            "docs/a.md: #top: no such heading",
            "docs/a.md: ../README.md#code: no such heading",
            "docs/a.md: c.md: no such file",
        ])

    def test_sound_links_and_code_are_not_reported(self):
        documents = {
            "README.md": "# What `weir status` proves, and why\n## Runs\n## Runs\n[a](#runs-1) [b](docs/)",
            "docs/a.md": "[c](../README.md#what-weir-status-proves-and-why) [d](https://example.com/x) `f[0](x)`\n"
                         "```cpp\n[](int x) {}\n```\n",
        }
        self.assertEqual(broken_links(documents, list(documents)), [])


if __name__ == "__main__":
    unittest.main()
