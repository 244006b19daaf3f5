"""After three power cuts, an upgraded gateway fetches a 3 MB patch on a spent budget of 300 kB, and does not count it.

The installed program stands by with a `data` folder of its own. So it knows neither the month's spending nor a budget that was
ordered, and what it spends is never added to the month's.
Right: the patch waits for the budget, as it does at any other start.

The launcher's clock runs 36 times too fast, so that the first upgrade passes in 100 s. With `--hour` no clock is touched.
"""

# Play: 150 s, steady

import json
import os
import re
import signal
import sys
import time

from ..mesh import PROGRAM, Mesh, alerts, preload
from ..outcome import FAULT, setup, until, verdict, within


def sign_release(mesh):
    """The same program with the next serial, as docs/UPGRADES.md says to make one."""
    admin, vault = mesh.admin, mesh.folder("vault")
    (vault / "phrase").write_text(mesh.phrase)
    key = admin.lines("release", "key", vault / "key", "--mesh", admin.lines("charter")[0]["mesh"])[0]["release_key"]
    admin.call("charter", "--release-key", key, "--phrase-file", vault / "phrase")
    with open(PROGRAM, "rb") as program:
        serial = int(re.search(rb"blindmesh stamp: (\d{10}) \d{10} ", program.read())[1]) + 1
    flags = ["--serial", serial, "--from", PROGRAM, "--patches-only", "--key", vault / "key"]
    admin.call("release", "sign", PROGRAM, *flags, "-o", vault / "release")
    return vault / "release"


def stage(node):
    run = node.call("upgrade", "--status", "--json", check=False)
    return json.loads(run.stdout)["gateways"][0]["state"] if run.stdout else None


# A process's monotonic clock runs fast once it has forked, as only the launcher does. So a trial's hour takes 100 s.
FAST_LAUNCHER = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <pthread.h>
#include <sys/syscall.h>
#include <time.h>
static long long since;
static long long ns(const struct timespec *t) { return t->tv_sec * 1000000000LL + t->tv_nsec; }
static struct timespec at(long long n) { return (struct timespec){n / 1000000000, n % 1000000000}; }
static int (*real_clock)(clockid_t, struct timespec *);
static long (*real_call)(long, ...);
static void begin(void) { struct timespec t; real_clock(CLOCK_MONOTONIC, &t); if (!since) since = ns(&t); }
__attribute__((constructor)) static void load(void) {
    real_clock = dlsym(RTLD_NEXT, "clock_gettime"), real_call = dlsym(RTLD_NEXT, "syscall");
    pthread_atfork(0, begin, 0);
}
int clock_gettime(clockid_t id, struct timespec *t) {
    int failed = real_clock(id, t);
    if (since && id == CLOCK_MONOTONIC) *t = at(since + (ns(t) - since) * 36);
    return failed;
}
long syscall(long number, long a, long b, long c, struct timespec *until, long e, long f) {
    struct timespec t;
    if (since && number == SYS_futex && (b & 127) == 9 && until) t = at(since + (ns(until) - since) / 36), until = &t;
    return real_call(number, a, b, c, until, e, f);
}
"""


def start_with_a_short_trial(gauge, *flags):
    gauge.env = {} if "--hour" in sys.argv else preload(gauge.mesh, FAST_LAUNCHER)
    gauge.start(*flags)
    gauge.env = {}


with Mesh() as mesh:
    (gauge,) = mesh.usual()
    admin, vault, first = mesh.admin, mesh.root / "vault", sign_release(mesh)
    start_with_a_short_trial(gauge)
    gauge.call("sync")
    admin.call("upgrade", "*", first)
    gauge.call("sync", check=False)
    until(lambda: stage(admin) == "on_trial", "no trial begins")
    setup(within(3900 if "--hour" in sys.argv else 300, lambda: stage(admin) == "running" or time.sleep(1)), "no pass")

    admin.call("set", "gauge", "monthly-budget=300kB")
    gauge.call("sync")
    for number in range(8):
        gauge.put(f"{number}.bin", os.urandom(50_000))
    until(lambda: gauge.call("sync", "--timeout", "5s", check=False) and "budget_spent" in alerts(gauge), "not spent")

    # The next release is a script that runs the same program, and has 3 MB that do not compress.
    with open(PROGRAM, "rb") as program:
        stamp = re.search(rb"blindmesh stamp: (\d{10}) \d{10} [ -~]+\n", program.read())
    (vault / "next").write_bytes(b'#!/bin/sh\n# %sexec %s "$@"\n' % (stamp[0], PROGRAM.encode()) + os.urandom(3_000_000))
    signing = ["--serial", int(stamp[1]) + 2, "--key", vault / "key", "-o", vault / "second"]
    admin.call("release", "sign", vault / "next", *signing)
    setup(admin.lines("upgrade", "*", vault / "second", "--sync-timeout", "1m")[0]["synced"], "it is not rolled out")
    until(lambda: all(any((it.dir / "programs").glob("attachments/*")) for it in mesh.archives), "no patch spreads")

    def taken():
        """The patch, or the program that it has made."""
        files = [it for it in (gauge.dir / "programs").rglob("*") if it.is_file()]
        return max([it.stat().st_size for it in files if it.exists() and it.stat().st_size < 10_000_000])

    for _ in range(4):
        gauge.stop(signal.SIGKILL if FAULT else signal.SIGTERM)
        gauge.start()
    is_fetched = within(10, lambda: taken() > 1_000_000)
    link = gauge.status()["link"]
    verdict(not is_fetched, f"it has fetched {taken()} bytes on a spent budget, and its count is {link}")
