"""Two admins who retire archives within a second of each other leave a confirmed file on fewer than three.

Every archive is up, both laptops are connected, and neither gives `--force`. Each removes one of four archives, and
counts the other's as one that stays. Two archives are left, so nothing is replicated any more. That is half of the
list, so going on takes the recovery phrase. It breaks P27, Q27 and Q32.

The cause: `Admin::remove` (node/src/admin/remove.rs) checks and then signs. Nothing tells other laptops beforehand that
an archive is about to go, so a lock on one laptop does not help. Under shares the same race can take every copy.

Right: one of the two is refused, as it is if the second admin answers once the first command has ended (--control).
"""

# Play: 25 s, race

from _share import *

A = [archive(f"a{i}", None) for i in range(4)]
lap, [gauge] = mesh(A, 0)
[ben] = enrol(lap, "analyst", [Node("ben")], "--admin")
gauge.put("level.txt", b"1.42", "--wait")

# The laptops are on an ordinary line, with a round trip of 100 ms.
shaper = sp.Popen([BIN + "-shaper", "100ms,100000000"], stdin=sp.PIPE, stdout=sp.PIPE, text=True, bufsize=1)
proxy = "socks5://" + shaper.stdout.readline().strip()
print("up", file=shaper.stdin)
for admin in lap, ben:
    admin.flags += ["--proxy", proxy]
    admin.stop()
    settle(admin.start(), A)


def begin(admin, it):
    keyboard, terminal = os.openpty()
    words = [BIN, "--dir", admin.dir, "remove", it.name, "--not-stolen"]
    command, shown = sp.Popen(words, stdin=terminal, stdout=terminal, stderr=terminal), b""
    os.close(terminal)
    while b"[y/n]" not in shown.lower():
        shown += os.read(keyboard, 4096)
    return keyboard, command


commands = [begin(lap, A[0]), begin(ben, A[1])]
for keyboard, command in commands:
    os.write(keyboard, b"y\n")
    FAULT or command.wait(90)
codes = [command.wait(90) for _, command in commands]
time.sleep(3)
read = lap("get", "gauge/level.txt", ok=False)
verdict(not any(codes), f"the removals exit {codes}; alerts {lap.alerts()}; `get` exits {read.rc}: {read.err[:400]}")
