"""A forced removal that says nothing was stolen takes its turn, so it does not also go ahead beside a plain one.

With --control, the second admin answers only once the first command has ended.
"""

# Play: 45 s, race

from _share import *

A = [archive(f"a{i}", None) for i in range(4)]
lap, [gauge] = mesh(A, 0)
[ben] = enrol(lap, "analyst", [Node("ben")], "--admin")
gauge.put("level.txt", b"1.42", "--wait")

# The first laptop is on a slow line, so the second has done before it hears of the forced removal.
shaper = sp.Popen([BIN + "-shaper", "2000ms,100000000"], stdin=sp.PIPE, stdout=sp.PIPE, text=True, bufsize=1)
lap.flags += ["--proxy", "socks5://" + shaper.stdout.readline().strip()]
print("up", file=shaper.stdin)
lap.stop()
for admin in lap, ben:
    settle(admin.start(), A)


def begin(admin, it, *flags):
    keyboard, terminal = os.openpty()
    words = [BIN, "--dir", admin.dir, "remove", it.name, *flags]
    command, shown = sp.Popen(words, stdin=terminal, stdout=terminal, stderr=terminal), b""
    os.close(terminal)
    while b"[y/n]" not in shown.lower():
        shown += os.read(keyboard, 4096)
    return keyboard, command


commands = [begin(lap, A[0], "--force", "--not-stolen"), begin(ben, A[1], "--not-stolen")]
for keyboard, command in commands:
    os.write(keyboard, b"y\n")
    FAULT or (command.wait(90), lap("sync"))
codes = [command.wait(90) for _, command in commands]
time.sleep(3)
read = lap("get", "gauge/level.txt", ok=False)
verdict(not any(codes), f"the removals exit {codes}; alerts {lap.alerts()}; `get` exits {read.rc}: {read.err[:400]}")
