"""How a script ends. The runner goes by its exit code, and the first word of the last line that it prints."""

import os
import sys
import time

# With `--control` a script leaves its fault out, and should find all well.
FAULT = "--control" not in sys.argv
# Only a set-up that has hung takes this long, however busy the machine.
PATIENCE_S = 300


def verdict(is_right, why, is_race=False):
    """A bug that `is_race` may fail to show, so a right answer does not prove that it is fixed."""
    _end("BUG" if not is_right else "MISSED" if is_race else "RIGHT", why if not is_right else "all is well")


def expect(is_right, why):
    """A verdict that ends the script only if it is bad."""
    if not is_right:
        _end("BUG", why)


def setup(holds, why):
    if not holds:
        _end("SETUP", why)


def race(is_won, why):
    """A step of the set-up that no amount of waiting can make sure of."""
    if not is_won:
        _end("LOST", why)


def skip_unless(holds, why):
    """For what the host must offer, and no package can install."""
    if not holds:
        _end("SETUP" if os.environ.get("CI") == "true" else "SKIPPED", why)


def within(seconds, condition):
    """Whether the condition comes true in this time."""
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.2)
    return True


def until(condition, why):
    """Waits for a step of the set-up."""
    setup(within(PATIENCE_S, condition), why)


def said(run):
    errors = run.stderr.decode()[:200]
    return f"exit {run.returncode}, {len(run.stdout)} bytes ending {run.stdout[-40:]!r}, and the errors {errors!r}"


def _end(word, why):
    print(f"{word}:", *str(why).split(), flush=True)
    sys.exit({"BUG": 1, "SETUP": 2}.get(word, 0))
