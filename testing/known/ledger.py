"""Keeping the ledger of bugs in step with their tests, their pages and the README's known issues."""

import csv
import re
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from .script import ID

LEDGER = "journal/bugs/ledger.tsv"
FAILING = "testing/known/bugs/"
UNFIXED = "open", "no-fix"
STATES = "fixed", "not-a-bug", *UNFIXED
LIST_HEADING = "\n## Known issues\n"
UNTESTED_HEADING = "<summary>Those that no test shows yet</summary>"
EXPECTED_FAILURE = re.compile(r"should_panic|expectedFailure")


@dataclass(frozen=True)
class Bug:
    id: str
    state: str
    tests: list[str]
    """Each is a file, or `FILE::NAME` for one test of a file."""
    page: str


def read(repository: Path) -> list[Bug]:
    rows = csv.DictReader((repository / LEDGER).read_text().splitlines(), delimiter="\t", restval="")
    return [Bug(row["id"], row["state"], row["test"].split(), row["page"]) for row in rows]


def mismatches(repository: Path) -> Iterator[str]:
    bugs = read(repository)
    yield from (f"{id} is in {LEDGER} twice" for id, lines in Counter(bug.id for bug in bugs).items() if lines > 1)
    for bug in bugs:
        yield from _faults_of(bug, repository)
    yield from _faults_of_the_list(bugs, (repository / "README.md").read_text())

    named = {test for bug in bugs for test in bug.tests}
    for script in sorted(repository.glob(f"{FAILING}[A-Za-z]*.py")):
        if f"{FAILING}{script.name}" not in named:
            yield f"{FAILING}{script.name} is the test of no bug in {LEDGER}"
    unfixed = {bug.id for bug in bugs if bug.state in UNFIXED}
    for judge in sorted((repository / "testing/recorded").rglob("judge*.py")):
        for id in sorted(set(re.findall(r'\.known\("(\w+)"\)', judge.read_text())) - unfixed):
            yield f"{judge.relative_to(repository)} passes over {id}, which is not open: delete that"


def _faults_of(bug: Bug, repository: Path) -> Iterator[str]:
    if bug.state not in STATES:
        yield f"{bug.id} has the state `{bug.state}`, which is none of {', '.join(STATES)}"
    if not (Path(bug.page).name.startswith(f"{bug.id}-") and (repository / bug.page).is_file()):
        yield f"{bug.id} has no page of its own at `{bug.page}`"
    if bug.state == "fixed" and not bug.tests:
        yield f"{bug.id} is fixed, and has no test"

    expectations = [_is_expected_to_fail(test, repository) for test in bug.tests]
    for test, is_expected_to_fail in zip(bug.tests, expectations, strict=True):
        if is_expected_to_fail is None:
            yield f"{bug.id}'s test {test} does not exist"
        elif is_expected_to_fail and bug.state not in UNFIXED:
            yield f"{bug.id} is {bug.state}, and its test {test} is expected to fail"
    if bug.state in UNFIXED and expectations and not any(expectations):
        yield f"{bug.id} is {bug.state}, and none of its tests is expected to fail"


def _is_expected_to_fail(test: str, repository: Path) -> bool | None:
    """None if there is no such test."""
    file, _, name = test.partition("::")
    if not (repository / file).is_file():
        return None
    if not name:
        return file.startswith(FAILING)
    # A test's attributes are the lines between it and the blank line above.
    found = re.search(rf"((?:.+\n)*).*\b(?:fn|def) {re.escape(name)}\(", (repository / file).read_text())
    return bool(EXPECTED_FAILURE.search(found[1])) if found else None


def _faults_of_the_list(bugs: list[Bug], readme: str) -> Iterator[str]:
    described, _, untested = readme.partition(LIST_HEADING)[2].partition(UNTESTED_HEADING)
    unfixed = [bug for bug in bugs if bug.state in UNFIXED]
    parts = [
        ("the README's known issues", described, {bug.id for bug in unfixed}),
        ("the README's bugs with no test", untested, {bug.id for bug in unfixed if not bug.tests}),
    ]
    for name, text, due in parts:
        listed = set(re.findall(f"`({ID})`", text))
        yield from (f"{id} is missing from {name}" for id in sorted(due - listed))
        yield from (f"{id} is among {name}, against {LEDGER}" for id in sorted(listed - due))
