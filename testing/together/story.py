"""What happened in one history, in words, and the ways in which it can fail."""

import time

# Nothing in a healthy mesh of this size takes so long, even on a busy machine.
PATIENCE_S = 25


class Failure(Exception):
    """The program broke a promise. Failures of one `kind` are counted together."""

    def __init__(self, kind, detail):
        super().__init__(f"{kind}: {detail}")
        self.kind = kind


class NotNow(Exception):
    """A step makes no sense in the state that the mesh is in, and is left out."""


class Story:
    def __init__(self):
        self.lines, self._began = [], time.monotonic()
        # Each command and flag that was used, such as "put" and "put --wait".
        self.used = set()

    def tell(self, text, depth=1):
        self.lines.append(f"{time.monotonic() - self._began:6.2f} {'  ' * depth}{text}")


def only_if(condition):
    if not condition:
        raise NotNow


def wait_until(kind, complaint, patience_s=PATIENCE_S):
    """Calls `complaint` until it has none, and fails with the last one if that takes too long."""
    deadline, pause_s = time.monotonic() + patience_s, 0.03
    while detail := complaint():
        if time.monotonic() > deadline:
            raise Failure(kind, detail)
        time.sleep(pause_s)
        pause_s = min(2 * pause_s, 1)
