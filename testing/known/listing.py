"""Finding the scripts, and the shared code that none of them uses."""

import ast
from pathlib import Path

HERE = Path(__file__).resolve().parent
REPOSITORY = HERE.parents[1]
SCRIPTS = sorted(HERE.glob("bugs/[A-Za-z]*.py"))
SETTLED = sorted(HERE.glob("settled/[A-Za-z]*.py"))
# The recorded check's lying archive is built from the shared modules too.
USERS = [*SCRIPTS, *SETTLED, *HERE.glob("props/*.py"), REPOSITORY / "testing/recorded/liar.py"]
RUNNERS = "ledger", "listing", "results", "script", "test_ledger", "test_results"
SHARED = [path for path in sorted(HERE.glob("[a-z]*.py")) if path.stem not in RUNNERS]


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
