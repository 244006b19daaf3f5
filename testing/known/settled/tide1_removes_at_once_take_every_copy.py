"""Plain `remove`s that run at the same time take every copy of a confirmed file, with every archive up.

An admin retires four of nine archives with one command each, side by side, as `xargs -P` or tmux would. With
`copies 4`, each command counts the other three as copies that stay. All exit 0 with no `--force`, and the file is gone.
That breaks P27, B3 and B16. Here the four questions are answered together. With `--yes` it shows less often.

The cause is in crates/node/src/admin: `Admin::remove` (remove.rs) signs on `plan.roster`, and then absorbs whatever was
signed meanwhile. No lock spans `check_removal` (copies.rs) and the signing, and nothing compares the roster's archives
before and after.

Right: the file keeps three copies, as it does if each question is answered once the last command has ended (--control).
"""

# Play: 40 s, race

from _share import *

A = [archive(f"a{i}") for i in range(9)]
lap, [gauge] = mesh(A, 4)
id = gauge.put("level.txt", b"1.42", "--wait")
assert within(60, lambda: len(holders(A, id)) >= 4)
leaving = holders(A, id)
assert len(leaving) == 4

# The laptop is on an ordinary line, with a round trip of 100 ms.
shaper = sp.Popen([BIN + "-shaper", "100ms,100000000"], stdin=sp.PIPE, stdout=sp.PIPE, text=True, bufsize=1)
lap.flags += ["--proxy", "socks5://" + shaper.stdout.readline().strip()]
print("up", file=shaper.stdin)
lap.stop()
settle(lap.start(), A)


def begin(it):
    keyboard, terminal = os.openpty()
    words = [BIN, "--dir", lap.dir, "remove", it.name, "--not-stolen"]
    command, shown = sp.Popen(words, stdin=terminal, stdout=terminal, stderr=terminal), b""
    os.close(terminal)
    while b"[y/n]" not in shown.lower():
        shown += os.read(keyboard, 4096)
    return keyboard, command


commands = [begin(it) for it in leaving]
for keyboard, command in commands:
    os.write(keyboard, b"y\n")
    FAULT or command.wait(90)
codes = [command.wait(90) for _, command in commands]
for it, code in zip(leaving, codes, strict=True):
    code or it.stop()
within(20, lambda: len(holders(A, id)) >= 3)
left, read = holders(A, id), lap("get", "gauge/level.txt", ok=False)
verdict(len(left) < 3, f"the removals exit {codes}; the file is on {left}; `get` exits {read.rc}: {read.err[:200]}")
