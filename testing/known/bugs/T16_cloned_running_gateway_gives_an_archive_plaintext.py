"""A running machine is copied with its memory while `put` reads from a pipe, and both copies go on. They encrypt
different bytes under one key and the same nonces, so whoever holds both ciphertexts, as every archive does, gets the
XOR of the plaintexts with no key. The copy is imitated: both processes draw the same random bytes until it is made, and
their own afterwards. That breaks "blind holders cannot read".

Right: what is encrypted after the copy depends on randomness drawn after it, or on the plaintext.
"""

import os
import subprocess
import time

from ..keys import copy_of, courier_entries
from ..mesh import Mesh, preload
from ..outcome import FAULT, setup, verdict

SHARED_PAST = r"""
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t getrandom(void *out, size_t size, unsigned flags) {
    if (access(getenv("COPIED"), F_OK) == 0) return syscall(SYS_getrandom, out, size, flags);
    memset(out, 0x42, size);
    return size;
}
"""
KNOWN, SECRET = b"0.00,OK\n" * 40_000, b"7.31,!!\n" * 40_000

with Mesh() as mesh:
    (gauge,) = mesh.enrol("gateway", ["gauge"])
    (gauge.dir / "config.toml").write_text("no-compress = true\n")

    twins, copied, start = [gauge, copy_of(gauge, "twin", whole=True)], mesh.root / "copied", os.urandom(2 << 20)
    if not FAULT:
        copied.touch()
    env = os.environ | preload(mesh, SHARED_PAST) | {"COPIED": str(copied)}
    puts = [
        subprocess.Popen(
            it.command("put", "--name", "log.csv", "-"), stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, env=env
        )
        for it in twins
    ]
    for put in puts:
        put.stdin.write(start)
        put.stdin.flush()
    time.sleep(2)
    copied.touch()
    for put, rest in zip(puts, (KNOWN, SECRET)):
        put.communicate(rest)
        setup(put.returncode == 0, "`put` fails")

    ciphertexts = []
    for twin in twins:
        twin.call("export", mesh.root / "file")
        ciphertexts.append(
            b"".join(fields[2] for kind, fields in courier_entries((mesh.root / "file").read_bytes()) if kind == 1)
        )
    xor = lambda a, b: bytes(x ^ y for x, y in zip(a, b))
    rows = xor(*ciphertexts).count(xor(KNOWN[:8], SECRET[:8]))
    verdict(rows == 0, f"the two ciphertexts and a guess at one copy's rows give {rows:,} of the other's 40,000")
