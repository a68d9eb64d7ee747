"""The C++ snippets of the documents do what they say. CMakeLists.txt makes a program of each."""

import subprocess
import unittest
from pathlib import Path

from harness import PATIENCE, WEIR, WeirTest


class Snippets(WeirTest):
    def test_each_publishes_its_event(self):
        self.up("--brokers", 2)
        watcher = self.subscribe("a1", "watcher", "TRUE")
        for snippet, attributes in (("readme_snippet", {"symbol": "AAB", "price": 101.25}),
                                    ("client_snippet", {"room": "lab", "celsius": 34.0})):
            subprocess.run([Path(WEIR).parent / "snippets" / snippet, self.brokers["a1"]["client"]], check=True, timeout=PATIENCE)
            self.assertEqual(watcher.next()["attributes"], attributes)


if __name__ == "__main__":
    unittest.main()
