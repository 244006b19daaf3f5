"""What clients sent and got back, what was done to the machines, and what their disks held."""

import json
import threading
import time


class Record:
    """One JSON object a line. `kind` says what it is, and `t` when it was noted."""

    def __init__(self, path):
        self.entries, self._began = [], time.monotonic()
        self._file, self._lock = open(path, "w", buffering=1), threading.Lock()

    def now(self):
        return time.monotonic() - self._began

    def note(self, kind, **facts):
        with self._lock:
            entry = {"kind": kind, "t": self.now(), **facts}
            self.entries.append(entry)
            print(json.dumps(entry), file=self._file)

    def close(self):
        self._file.close()


def load(path):
    with open(path) as file:
        return [json.loads(line) for line in file]


def has_alert(status, code):
    return bool(status) and any(alert["code"] == code for alert in status["alerts"])
