"""Waiting for conditions, and for many things at once."""

import time
from concurrent.futures import ThreadPoolExecutor


def holds_within(seconds, condition, poll_s=0.1):
    """Whether `condition()` came true in time. It is tried at least once."""
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(poll_s)
    return True


def wait_until(what, condition, seconds=60, poll_s=0.1):
    if not holds_within(seconds, condition, poll_s):
        raise TimeoutError(f"waited {seconds} s for {what}")


def side_by_side(action, items, at_once=None):
    """`action` on each item, by default on all at once. Returns the results in order."""
    items = list(items)
    with ThreadPoolExecutor(at_once or len(items) or 1) as pool:
        return list(pool.map(action, items))
