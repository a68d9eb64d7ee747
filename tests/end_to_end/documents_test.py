"""The links, source files and tests that the documents name all exist."""

import fnmatch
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
SOURCE_FILE = re.compile(r"`([\w/]+\.(?:h|cpp|py|pml))`")
TEST_NAME = re.compile(r"`([A-Z]+[a-z]\w*\.(?:[A-Z]\w+(?:\.\.\.)?|\*))`")  # Suite.Name, Suite.Prefix... or Suite.*
TEST = re.compile(r"^TEST(?:_[FP])?\(\s*(\w+),\s*(\w+)", re.MULTILINE)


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


class Repository(unittest.TestCase):
    maxDiff = None

    def setUp(self):
        if not (ROOT / ".git").exists():
            self.skipTest("this is not a Git checkout, so the tracked files are not known")
        listing = subprocess.check_output(["git", "ls-files", "-z"], cwd=ROOT, text=True)
        self.files = [file for file in listing.split("\0") if (ROOT / file).is_file()]
        self.documents = self.read(".md")
        self.assertIn("README.md", self.documents)

    def read(self, suffix):
        return {file: (ROOT / file).read_text(encoding="utf-8") for file in self.files if file.endswith(suffix)}

    def cited(self, pattern):
        """Returns (document, match) for the users' documents. The journal may name things that have since gone."""
        found = [(file, match) for file, text in self.documents.items() if not file.startswith(("journal/", "experiments/"))
                 for match in pattern.findall(text)]
        self.assertTrue(found)
        return found

    def test_every_link_resolves(self):
        self.assertEqual(broken_links(self.documents, self.files), [])

    def test_every_source_file_that_is_named_exists(self):
        self.assertEqual([(document, path) for document, path in self.cited(SOURCE_FILE)
                          if not any(f"/{file}".endswith(f"/{path}") for file in self.files)], [])

    def test_every_test_that_is_named_exists(self):
        tests = [f"{suite}.{name}" for text in self.read("_test.cpp").values() for suite, name in TEST.findall(text)]
        self.assertEqual([(document, name) for document, name in self.cited(TEST_NAME)
                          if not fnmatch.filter(tests, name.replace("...", "*"))], [])


class Links(unittest.TestCase):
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
