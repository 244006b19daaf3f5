"""A mesh's charter and its releases. Each release is a shell script, which runs the real program or misbehaves."""

import json
import shutil
from pathlib import Path

from ..fleet.samples import STAMP
from .mesh import PROGRAM, Mesh, Node
from .outcome import until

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


class Vault:
    """It gives the gateways a launcher whose trial takes `proof_s`, so make it before they start."""

    def __init__(self, mesh: Mesh, gateways: list[Node], proof_s: int = 1) -> None:
        self.mesh, self.desk = mesh, mesh.folder("vault")
        self.program = self.desk / "installed"
        shutil.copy(PROGRAM, self.program)
        # A program on trial speaks sixty times in the silence that its own file allows.
        self.program.with_suffix(".times").write_text(f"{proof_s * 1000} 3600000 7200000 7200000")
        self.sound = self.desk / "sound"
        self.sound.hardlink_to(self.program)
        self.sound.with_suffix(".times").write_text("0 6000 0 0")
        self._stamp = next(STAMP.finditer(self.program.read_bytes()))
        self.serial = int(self._stamp[1])
        for gateway in gateways:
            gateway.program = self.program
        mesh_id = mesh.admin.lines("charter")[0]["mesh"]
        key = mesh.admin.lines("release", "key", self.desk / "key", "--mesh", mesh_id)[0]["release_key"]
        (self.desk / "phrase").write_text(mesh.phrase)
        mesh.admin.call("charter", "--release-key", key, "--phrase-file", self.desk / "phrase", "--sync-timeout", "4m")

    def sign(self, body: str = "", step: int = 1) -> Path:
        """A release so many serials on, which runs `body` and then the real program."""
        stamp = self._stamp[0].replace(self._stamp[1], b"%010d" % (self.serial + step), 1).decode()
        script, release = self.desk / "script", self.desk / f"{step}.release"
        script.write_text(f'#!/bin/sh\n# {stamp}{body}\nexec {self.sound} "$@"\n')
        self.mesh.admin.call("release", "sign", script, "--key", self.desk / "key", "-o", release)
        return release

    def roll_out(self, body: str = "", step: int = 1, by: Node | None = None) -> None:
        (by or self.mesh.admin).call("upgrade", "*", self.sign(body, step), "--sync-timeout", "4m")

    def standing(self, gateway: Node, by: Node | None = None) -> tuple[str, int]:
        """What the office sees: the gateway's state, and how many serials on its proved program is."""
        report = json.loads((by or self.mesh.admin).call("upgrade", "--status", "--json", check=False).stdout)
        line = next(it for it in report["gateways"] if it["station"] == gateway.name)
        return line["state"], (line["release"] or self.serial) - self.serial

    def wait_for(self, gateway: Node, state: str, step: int) -> None:
        until(lambda: self.standing(gateway) == (state, step), f"the office never sees {state}")


def labels(gateway: Node) -> list[Path]:
    return sorted((gateway.dir / "programs").glob("*.label"))


def on_trial(gateway: Node) -> int | None:
    """The launcher's child."""
    assert gateway.process, "it is not running"
    pid = gateway.process.pid
    return next(map(int, Path(f"/proc/{pid}/task/{pid}/children").read_text().split()), None)


def sign_release(mesh: Mesh) -> Path:
    """The same program with the next serial, as docs/UPGRADES.md says to make one."""
    admin, vault = mesh.admin, mesh.folder("vault")
    (vault / "phrase").write_text(mesh.phrase)
    key = admin.lines("release", "key", vault / "key", "--mesh", admin.lines("charter")[0]["mesh"])[0]["release_key"]
    admin.call("charter", "--release-key", key, "--phrase-file", vault / "phrase")
    with open(PROGRAM, "rb") as program:
        serial = int(next(STAMP.finditer(program.read()))[1]) + 1
    flags = ["--serial", serial, "--from", PROGRAM, "--patches-only", "--key", vault / "key"]
    admin.call("release", "sign", PROGRAM, *flags, "-o", vault / "release")
    return vault / "release"


def stage(node: Node) -> str | None:
    run = node.call("upgrade", "--status", "--json", check=False)
    return json.loads(run.stdout)["gateways"][0]["state"] if run.stdout else None
