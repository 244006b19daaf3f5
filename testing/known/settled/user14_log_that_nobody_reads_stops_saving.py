"""If the reader of a gateway's log stalls, the next line that it logs stops all saving of the watched folder, with no
bound.

That is a hung journal or `| logger`, a paused terminal, or the dead ssh session in which the README's `blindmesh run &`
was typed. The line here is that of a passing alert, which then never ends. That breaks P113 and P58. Right: lines are
dropped, and rows go on arriving. In the control, the pipe has room.
"""

# Play: 55 s, race

import fcntl

from _user import *

mesh()
reader, log = os.pipe()
RUNNING["gauge"] = subprocess.Popen([PROGRAM, "--dir", ROOT / "gauge", "run", *map(str, WATCH)], stderr=log)
need(within(20, (ROOT / "gauge/run/socket").exists), "no start")
(LOGGER / "level.csv").write_text(csv(0, 1))
settle()
os.read(reader, 1 << 16)
if FAULT:
    os.write(log, b"\n" * fcntl.fcntl(log, fcntl.F_GETPIPE_SZ))
(LOGGER / "link").symlink_to(ROOT)
time.sleep(1.5)
(LOGGER / "link").unlink()
with open(LOGGER / "level.csv", "a") as file:
    file.write(csv(1, 1))
has_arrived = within(45, lambda: time.sleep(1) or bm("ada", "get", "gauge/level.csv").stdout.count(b"\n") == 2)
asked = bm("gauge", "status", "--timeout", "5s", check=False)
verdict(
    not has_arrived,
    f"the row arrived in 45 s: {has_arrived}; the gateway's status exits {asked.returncode}; the archive has {list(alerts('a1'))}",
)
