"""`upgrade --stop` reaches the archives half way through a gateway's trial, and the gateway passes all the same, for good.

A program on trial calls the archives when it starts, and not again before it tells its launcher that it works. So a quiet gateway
whose idle connection has ended passes without hearing of the stop, though its link works. It never goes to a lower serial.
Right: it goes back, as `upgrade --stop` says.

The launcher's clock runs 36 times too fast here. With `--hour` no clock is touched, and the trial has its whole hour.
"""

# Play: 120 s, steady

import json
import re
import sys
import time

from ..mesh import PROGRAM, Mesh, preload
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


TRIAL_S = 3600 if "--hour" in sys.argv else 100

with Mesh() as mesh:
    (gauge,) = mesh.usual()
    admin, release = mesh.admin, sign_release(mesh)
    start_with_a_short_trial(gauge, "--sync-interval", "6h")
    gauge.call("sync")
    admin.call("upgrade", "*", release)
    gauge.call("sync", check=False)
    until(lambda: stage(admin) == "on_trial", "no trial begins")
    time.sleep(TRIAL_S * 0.3)
    # An idle connection would bring the stop. Here it ends, as it does whenever a modem hangs up.
    for archive in mesh.archives if FAULT else []:
        archive.restart()
        mesh.settle()
    time.sleep(TRIAL_S * 0.2)

    stop = admin.lines("upgrade", "--stop")[0]
    setup(stop["synced"] and stop["stopped"] == 1 and stage(admin) == "on_trial", "the stop came outside the trial")
    setup(within(TRIAL_S + 120, lambda: stage(admin) != "on_trial" or time.sleep(1)), "the trial never ends")
    (end,) = json.loads(admin.call("upgrade", "--status", "--json", check=False).stdout)["gateways"]
    verdict(end["state"] == "went_back", f"the rollout was stopped in its trial, and it is {end['state']} release {end['release']}")
