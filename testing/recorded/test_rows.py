"""Each promise in PROMISES.md is judged here, or names tests that exist."""

import ast
import re
import unittest

from . import REPOSITORY

ID = r"\b[BP]\d+\b"
PAGE = (REPOSITORY / "docs/PROMISES.md").read_text()


def section(title):
    return PAGE.partition(f"\n## {title}\n")[2].partition("\n## ")[0]


def ids_in(table):
    return set(re.findall(rf"^\| ({ID}) \|", table, re.MULTILINE))


def defined_names():
    folders = [REPOSITORY / folder for folder in ("crates", "testing", "tools")]
    files = (path for folder in folders for kind in ("rs", "py") for path in folder.rglob(f"*.{kind}"))
    return {name for path in files for name in re.findall(r"\b(?:fn|def) (\w+)", path.read_text(errors="replace"))}


class WithoutCounts(ast.NodeTransformer):
    """Drops each statement that only adds to `seen`, however it does so."""

    def visit(self, node):
        is_count = isinstance(node, ast.stmt) and ast.unparse(node).startswith("self.seen")
        return ast.Pass() if is_count else self.generic_visit(node)


class Rows(unittest.TestCase):
    others = section("Rows that the recorded check does not judge")

    def test_every_row_has_a_check_or_a_test(self):
        # A promise that is only counted has no check that can fail.
        source = "".join(path.read_text() for path in (REPOSITORY / "testing/recorded").glob("judge*.py"))
        judge = ast.unparse(WithoutCounts().visit(ast.parse(source)))
        promises = ids_in(section("The list"))
        self.assertGreaterEqual(len(promises), 130)
        self.assertEqual(sorted(promises - set(re.findall(ID, judge)) - ids_in(self.others)), [])

    def test_every_test_that_is_named_exists(self):
        self.assertEqual(sorted(set(re.findall(r"`(\w+)`", self.others)) - defined_names()), [])

    def test_the_readmes_cargo_run_names_one_program(self):
        """That is P114. The lab is built by default too."""
        self.assertIn("cargo run --release -p blindmesh -- demo", (REPOSITORY / "README.md").read_text())
