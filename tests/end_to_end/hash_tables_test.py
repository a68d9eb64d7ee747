"""Every hash table in the product uses the keyed hash, unless no client can choose its keys."""

import re
import unittest
from pathlib import Path

SOURCES = Path(__file__).resolve().parents[2] / "src"
# The process numbers these itself, or they are already values of the keyed hash.
OWN_KEYS = {"ConnectionId", "Id", "flow::Id", "Number", "FilterVersion", "LongText"}
ALREADY_HASHED = {"form_counts.h", "key_counts.h"}


class HashTables(unittest.TestCase):
    def test_no_client_can_choose_keys_that_collide(self):
        unkeyed = []
        for file in SOURCES.rglob("*"):
            if file.suffix not in (".h", ".cpp") or file.stem.endswith("_test") or file.name in ALREADY_HASHED:
                continue
            for declaration, key in re.findall(r"(unordered_\w+<([^,>]+)[^;]*);", file.read_text()):
                is_own = key in OWN_KEYS or key.endswith("*") or (key == "wire::Channel" and file.parent.name == "client")
                if not is_own and "KeyedHash" not in declaration:
                    unkeyed.append(f"{file.name}: {declaration}")
        self.assertEqual(unkeyed, [])


if __name__ == "__main__":
    unittest.main()
