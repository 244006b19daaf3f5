"""The check of the ledger notices each way in which it can be untrue."""

import tempfile
import unittest
from pathlib import Path

from .ledger import LEDGER, UNTESTED_HEADING, mismatches

TRUE = {
    LEDGER: "id\tstate\ttest\tpage\n"
    "a1\topen\ttesting/known/bugs/a1_x.py\tjournal/bugs/a1-x.md\n"
    "a2\tfixed\tt.rs::passes\tjournal/bugs/a2-x.md\n"
    "a3\tno-fix\tt.rs::panics\tjournal/bugs/a3-x.md\n"
    "a4\topen\t\tjournal/bugs/a4-x.md\n",
    "README.md": f"`a2`\n## Known issues\n`a1` `a3` `a4`\n{UNTESTED_HEADING}\n`a4`",
    "t.rs": "#[test]\n#[should_panic]\nfn panics() {}\n\n#[test]\nfn passes() {}\n",
    "testing/known/bugs/a1_x.py": "",
    "testing/recorded/judge.py": 'it.known("a1")',
    **{f"journal/bugs/a{number}-x.md": "" for number in range(1, 5)},
}


def faults(files):
    with tempfile.TemporaryDirectory() as folder:
        for name, text in files.items():
            Path(folder, name).parent.mkdir(parents=True, exist_ok=True)
            Path(folder, name).write_text(text)
        return "\n".join(mismatches(Path(folder)))


class Ledger(unittest.TestCase):
    def test_a_true_ledger_has_no_fault(self):
        self.assertEqual(faults(TRUE), "")

    def test_each_lie_is_noticed(self):
        for file, old, new, fault in [
            (LEDGER, "a1\topen", "a1\tfixed", "a1 is fixed, and its test"),
            (LEDGER, "a1\topen", "a1\tnarrowed", "a1 has the state"),
            (LEDGER, "a4\topen", "a4\tfixed", "a4 is fixed, and has no test"),
            (LEDGER, "a4\topen", "a1\topen", "twice"),
            (LEDGER, "::panics", "::passes", "none of its tests is expected to fail"),
            (LEDGER, "::passes", "::panics", "a2 is fixed, and its test"),
            (LEDGER, "::passes", "::gone", "does not exist"),
            (LEDGER, "a2-x.md", "a1-x.md", "a2 has no page of its own"),
            (LEDGER, "testing/known/bugs/a1_x.py", "t.rs::panics", "is the test of no bug"),
            ("README.md", "`a3` ", "", "a3 is missing from the README's known issues"),
            ("README.md", "`a3` ", "`a3` `a2` ", "a2 is among the README's known issues"),
            ("README.md", ">\n`a4`", ">", "a4 is missing from the README's bugs with no test"),
            ("testing/recorded/judge.py", "a1", "a2", "passes over a2"),
        ]:
            with self.subTest(fault):
                self.assertIn(fault, faults(TRUE | {file: TRUE[file].replace(old, new)}))
