"""Keeping the scripts, the list of known issues and the shared modules in step."""

import ast
import re
from pathlib import Path

from .script import ID

HERE = Path(__file__).resolve().parent
REPOSITORY = HERE.parents[1]
SCRIPTS = sorted(HERE.glob("bugs/[A-Za-z]*.py"))
SETTLED = sorted(HERE.glob("settled/[A-Za-z]*.py"))
# The recorded check's lying archive is built from the shared modules too.
USERS = [*SCRIPTS, *SETTLED, *HERE.glob("props/*.py"), REPOSITORY / "testing/recorded/liar.py"]
RUNNERS = "listing", "results", "script", "test_results"
SHARED = [path for path in sorted(HERE.glob("[a-z]*.py")) if path.stem not in RUNNERS]
JUDGES = sorted((REPOSITORY / "testing/recorded").rglob("judge*.py"))
LIST = "docs/KNOWN-ISSUES.md"
UNTESTED = "Bugs with no test yet"


def mismatches():
    first, _, second = (REPOSITORY / LIST).read_text().partition(f"\n## {UNTESTED}\n")
    listed, untested = (set(re.findall(f"`({ID})`", part)) for part in (first, second))
    shown = {script.name.partition("_")[0] for script in SCRIPTS}
    yield from (f"{id} is a known issue in {LIST}, and has no script in bugs/" for id in sorted(listed - shown))
    yield from (f"{id} has a script, and is no known issue in {LIST}" for id in sorted(shown - listed - untested))
    yield from (f'{id} has a script, and {LIST} has it under "{UNTESTED}"' for id in sorted(shown & untested))
    for judge in JUDGES:
        for id in sorted(set(re.findall(r'\.known\("(\w+)"\)', judge.read_text())) - listed - untested):
            yield f"{judge.relative_to(REPOSITORY)} passes over {id}, which is no known issue in {LIST}: delete that"


def unused():
    """The shared modules, or their functions and classes, to which no script leads."""
    modules = {path.name: _definitions(path) for path in SHARED}
    needed = set().union(*(_names_in(ast.parse(script.read_text())) for script in USERS))
    while more := {it for uses in modules.values() for name in needed & uses.keys() for it in uses[name]} - needed:
        needed |= more
    for module, uses in modules.items():
        idle = [name for name in uses if name not in needed]
        yield from [module] if len(idle) == len(uses) else (f"{name} in {module}" for name in idle)


def _definitions(path):
    """Each function or class of a module, and the names that it uses."""
    statements = ast.parse(path.read_text()).body
    return {it.name: _names_in(it) for it in statements if isinstance(it, ast.FunctionDef | ast.ClassDef)}


def _names_in(tree):
    return {node.id for node in ast.walk(tree) if isinstance(node, ast.Name)}
