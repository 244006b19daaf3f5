"""A laptop that stays running, and has read a station a few thousand times, then throws its announcements away in
silence.

Seven archives keep three copies. A gateway saves a few files twice with `put --wait`, a running laptop with default
settings reads one, and so on. Each read adds the station's newest announcements to the laptop's book, and nothing drops
the older ones. At 2 MiB the book has no more room for that station. New announcements are then thrown away, and the
read still counts as certain. It finds a write only if two archives' have-lists happen to show it. So if the laptop
cannot dial two of the holders, `get` now and then gives an older version, with exit 0 and no warning. More rarely, it
does so with no fault at all. A dashboard that reads a busy station each minute fills its book in under three days.

That breaks P31 ("a read has every write that was announced before it began") and P34 ("one or two dark archives cost no
answer"). Right would be for the read to give the version that was confirmed last, or at least to exit 3.

With --control the laptop's node is restarted now and then. It takes three to six minutes.
"""

# Play: 600 s, race, heavy

from _core import *

ROUNDS = 1600
ada = found(proxied=True)
archives = enrol(ada, "archive", [f"a{n}" for n in range(1, 8)], request=["--room", "1GB"])
(gauge,) = enrol(ada, "gateway", ["gauge"])
ada("copies", "3", "--yes", "--sync-timeout", "0s")
for it in archives:
    it.start()
settle(ada, archives)
ada.start()
# Each priority has a log, and so an announcement, of its own. That only makes the test three times as quick.
gauge.start("--priority-high", "alarm*", "--priority-low", "photo*")
paths = [f"{ROOT}/{name}.txt" for name in ("level", "alarm", "photo")]


def save(version):
    for path in paths:
        with open(path, "w") as file:
            file.write(str(version))
    gauge("put", "--wait", *paths)
    return str(version).encode()


old = []
for turn in range(ROUNDS):
    if turn == 20:
        ada.link.block(sorted(archives, key=lambda it: -it.status()["objects"]["held"])[:2])
    if not FAULT and turn % 500 == 499:
        ada.stop(), ada.start()
    save(2 * turn)
    confirmed = save(2 * turn + 1)
    read = ada("get", "gauge/level.txt", ok=False)
    if read.rc == 0 and not read.err and read.out != confirmed:
        old.append((turn, int(read.out), int(confirmed)))
    if len(old) == 2:
        break

verdict(
    old,
    f"{len(old)} of {turn + 1} reads were old, with exit 0 and no warning; the first and last, as (read, got, confirmed): {old[:1] + old[-1:]}",
)
