"""Keeping the scripts, the README's list of known issues and the shared modules in step."""

import ast
import re
from pathlib import Path

HERE = Path(__file__).resolve().parent
REPOSITORY = HERE.parents[1]
SCRIPTS = sorted(HERE.glob("bugs/[A-Z]*.py"))
SETTLED = sorted(HERE.glob("settled/[a-z]*.py"))
# The recorded check's lying archive is built from the shared modules too.
USERS = [*SCRIPTS, *SETTLED, REPOSITORY / "testing/recorded/liar.py"]
SHARED = [path for path in sorted(HERE.glob("[a-z]*.py")) if path.stem != "listing"]


def mismatches():
    section = (REPOSITORY / "README.md").read_text().partition("\n## Known issues\n")[2].partition("\n## ")[0]
    listed = set(re.findall(r"^- \*\*([A-Z]\d+)\*\*", section, re.MULTILINE))
    shown = {script.name.partition("_")[0] for script in SCRIPTS}
    yield from (f"{id} is a known issue in README.md, and has no script" for id in sorted(listed - shown))
    yield from (f"{id} has a script, and is no known issue in README.md" for id in sorted(shown - listed))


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
