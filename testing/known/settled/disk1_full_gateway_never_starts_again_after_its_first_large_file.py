"""A gateway that has had no link yet, and whose card is full of its backlog, never starts again once it has refused its
first file of another priority.

With no settings, that is its first file of over 64 KiB. The refused save leaves an empty `data/outbox/cursor-low`. Each
later start tries to write that cursor, and exits with "the disk is full". So do `sync` and `export`. The backlog, which
is the only thing that could make room, cannot leave, and no alert reaches the office.

That breaks P26 (a node starts by itself, even on a full disk) and P6 (all that was saved is sent without help). It
would be right to start, and send the backlog. The control is refused a small file instead.
"""

# Play: 10 s, race

from _disk import *

lap, archives = mesh(3)
(gauge,) = enrol(lap, "gateway", [Node("gauge")])
on_a_disk(gauge, 16)
gauge.flags = NO_LINK
gauge.start()

saved = {}
for size in (60_000, 3_000, 100):
    while True:
        name, data = f"reading-{len(saved)}", os.urandom(size)
        if gauge("put", "--name", name, "-", data=data, ok=False).rc:
            break
        saved[name] = data
refused = gauge("put", "--name", "picture", "-", data=os.urandom(100_000 if FAULT else 60_000), ok=False)
assert refused.rc and "full" in refused.err, refused
gauge.stop()

gauge.flags = []
if not any(gauge.starts() for _ in range(3)):
    others = [gauge(*words, ok=False).rc for words in (["sync", "--timeout", "20s"], ["export", ROOT / "stick"])]
    verdict(
        True,
        f"three starts ended with {last_logged(gauge)!r}; sync and export exit {others}; {len(saved)} saved files cannot leave",
    )
gauge("sync", "--timeout", "60s", ok=False)
arrived = {line["name"] for line in lap.j("ls", "gauge/reading-")}
verdict(len(arrived) < len(saved), f"it started, and {len(arrived)} of {len(saved)} saved files arrived")
