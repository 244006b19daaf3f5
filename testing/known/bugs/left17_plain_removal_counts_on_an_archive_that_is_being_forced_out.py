"""One admin forces an archive out while another retires a second with a plain `remove`. A forced removal that may be
of a thief takes no turn, so the plain one counts on the archive that is going. It exits 0, and leaves a confirmed file on two archives.

It is what the fix of tide11 leaves, and breaks P27. Right: the plain removal is refused, as it is if the second admin
answers once the first command has ended (--control). With --not-stolen the forced one takes a turn, and all is well.
"""

# Play: 40 s, race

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


answer = "--not-stolen" if "--not-stolen" in sys.argv else "--trust-nothing"
commands = [begin(lap, A[0], "--force", answer), begin(ben, A[1], "--not-stolen")]
for keyboard, command in commands:
    os.write(keyboard, b"y\n")
    FAULT or (command.wait(90), lap("sync"))
codes = [command.wait(90) for _, command in commands]
time.sleep(3)
read = lap("get", "gauge/level.txt", ok=False)
verdict(not any(codes), f"the removals exit {codes}; alerts {lap.alerts()}; `get` exits {read.rc}: {read.err[:400]}")
