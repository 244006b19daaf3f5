"""What the way in which a script ends means for the run. README.md here has the table."""

import re

FIXED = "fixed: move it to settled/, and update the ledger and the README"
# The result of a race that must find all well, and did not get as far as looking. It is set up again.
UNREADY = "unready"


def ending(code: int, line: str, errors: str) -> str:
    if code == 0:
        return next((word for word in ("SKIPPED", "MISSED", "LOST") if line.startswith(f"{word}:")), "RIGHT")
    # Python exits 1 at an exception too. But one in a thread, or in a child, takes nothing from a verdict.
    has_verdict = "Traceback" not in errors or re.search(r"\b(BUG|FAIL)\b", line)
    return "BUG" if code == 1 and has_verdict else "SETUP"


def judge(end: str, why: str, should_be_well: bool, is_race: bool, is_last_try: bool) -> tuple[str, str]:
    if end == "SKIPPED":
        return "skipped", why
    if end == "SETUP" and not is_race:
        return "failed", f"cannot set up: {why}"
    if end in ("SETUP", "LOST"):
        result = "skipped" if not should_be_well else "failed" if is_last_try else UNREADY
        return result, f"a race, which could not set up: {why}"
    if end == "BUG":
        return ("failed", why) if should_be_well else ("passed", "fails as expected")
    if should_be_well:
        return "passed", "all is well"
    if is_race or end == "MISSED":
        return "skipped", f"a race, which did not show this time: {why}"
    return "failed", FIXED
