"""With the archives full, `export` hangs for two minutes, and then says that too few archives answer.

Every archive is up, reads are certain, and the card has never been put back. A full archive's welcome does not
count as a fresh roster, so the gateway never finishes its start check. An export is the one way to get a second
copy of what the archives cannot take. It worked at 3246982c.

INTERFACE.md has `export` fail only "if it reaches too few". Right: it writes the file. With --control the archives
have room.
"""

# Play: 25 s, steady

from _share import *

A = [archive(f"a{i}", "1MB" if FAULT else "1GB") for i in range(4)]
lap, [gauge] = mesh(A, 3)
for n in range(50):
    gauge.put(f"x{n}", os.urandom(60_000))
gauge("sync", "--timeout", "15s", ok=False)
assert within(20, lambda: gauge.status()["state"] == "stopped")
time.sleep(1)
gauge.put("new", b"1")
r = gauge("export", ROOT / "stick", ok=False, limit=200)
verdict(r.rc != 0, f"`export`: {r.rc} {r.err[:200]}; reads: {lap.status()['reads']}")
