"""Wrong clocks, by libfaketime. Only the date is wrong: timers and files' times are left alone."""

import time
from pathlib import Path

_DAY_S = 86_400


def wrong_offset_s(dice):
    """Minutes, days or years out, or back in 1970."""
    return dice.choice([300, -300, 2 * _DAY_S, -2 * _DAY_S, 3650 * _DAY_S, 3600 - int(time.time())])


def prefix(offset_s):
    """What to put before a command, to run it with such a clock."""
    if not offset_s:
        return []
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)
    if not library:
        raise RuntimeError("libfaketime is missing: run scripts/install-test-tools.sh")
    return ["env", f"LD_PRELOAD={library}", f"FAKETIME={offset_s:+}", "FAKETIME_DONT_FAKE_MONOTONIC=1", "NO_FAKE_STAT=1"]


def tidy_after(process):
    """The library leaves two files behind a process that was killed."""
    if process.returncode < 0 and "NO_FAKE_STAT=1" in process.args:
        for name in (f"faketime_shm_{process.pid}", f"sem.faketime_sem_{process.pid}"):
            Path("/dev/shm", name).unlink(missing_ok=True)
