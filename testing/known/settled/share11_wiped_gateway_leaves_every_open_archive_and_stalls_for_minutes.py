"""Under shares, a gateway with a new card sends nothing for minutes, though its keepers are up, idle and have room.

A station's keepers have filled up twice, so its history lies on three sets of archives. Its card is replaced. It saves
a file, and its node then starts. Each archive holds its welcome back for 2 s, to wait for an old batch that is not in
its share and so never comes. After 1.4 s the gateway takes that for silence. So it leaves all three keepers, and then
tries each full archive, with a pause that doubles each time. It raises a false `not_replicating` meanwhile. The stall
ends by itself, and grows with the number of full archives.

That breaks P20 and the rule that a gateway never waits, and strains P6. Right: `sync` exits 0 within seconds. With
--control the card is not replaced.
"""

# Play: 80 s, race

from _share import *

sets = [
    [archive(f"{age}{i}", room=room) for i in range(n)]
    for age, room, n in (("old", "1MB", 6), ("mid", "1MB", 6), ("new", "1GB", 3))
]
A = list(sets[0])
lap, [gauge] = mesh(A, 6)
for more in sets[1:]:
    for n in range(16):
        gauge.put(f"{more[0].name}-{n}", os.urandom(61_000))
    gauge("sync", "--timeout", "5s", ok=False)
    time.sleep(3)
    is_full = lambda: all(
        a["share"]["used_bytes"] >= 1_000_000 for n in A for a in n.status()["archives"] if a["name"] == n.name
    )
    for n in range(12):
        if is_full():
            break
        gauge.put(f"{more[0].name}-last{n}", os.urandom(61_000))
        gauge("sync", "--timeout", "6s", ok=False)
    assert is_full(), "the archives do not fill"
    A += [a.start() for a in enrol(lap, "archive", more)]
    settle(lap, A)
    gauge("sync")
gauge.put("level.csv", b"1.41", "--wait")
if FAULT:
    gauge.wipe()
gauge.put("today.csv", b"1.42")
gauge.start()
began = time.time()
r = gauge("sync", "--timeout", os.environ.get("WAIT", "60s"), ok=False, limit=1000)
s = gauge.status()
verdict(
    s["objects"]["unreplicated"],
    f"`sync` exits {r.rc} after {time.time() - began:.0f} s, with {s['objects']['unreplicated']} unreplicated and archives {lap.status()['holders']}; "
    f"the gateway changed archives {gauge.log.read_text().count('leaving an archive')} times, and has the alerts {gauge.alerts()}",
)
