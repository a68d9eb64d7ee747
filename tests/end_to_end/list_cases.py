"""Prints the test cases of the given scripts, one to a line, as `SCRIPT CASE`, so that CTest can run them side by side."""

import importlib
import sys
import unittest
from pathlib import Path


def cases_of(script):
    """The cases of a class that shares its set-up stay together, under the class's name."""
    for suite in unittest.defaultTestLoader.loadTestsFromModule(importlib.import_module(script.stem)):
        for case in suite:
            is_shared = type(case).setUpClass.__func__ is not unittest.TestCase.setUpClass.__func__
            yield type(case).__name__ if is_shared else case.id().partition(".")[2]


if __name__ == "__main__":
    for script in map(Path, sys.argv[1:]):
        cases = dict.fromkeys(cases_of(script))
        if not cases:
            sys.exit(f"{script} has no test")
        for case in cases:
            print(script.stem.removesuffix("_test"), case)
