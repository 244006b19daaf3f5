"""`remove`, with no `--force` and no warning, takes out the last archive that has an address, and all reads and uploads
stop.

The three that stay are home servers which only dial. It counts their copies as live, though they are reached only
through the archive that is leaving. The handbook's four steps for retiring an archive are followed.
"""

# Play: 30 s, race

from _ops import *

ada = Node("ada")
ada("init", "--name", "ada")
rented = enrol(ada, "archive", [Node("north")] + ([] if FAULT else [Node("south")]))
homes = [Node(f"attic{i}") for i in range(3)]
(ROOT / "requests").write_bytes(
    b"".join(home("request", "--role", "archive", "--name", home.name).out for home in homes)
)
ada("admit", "--role", "archive", "--sync-timeout", "0s", "--out", ROOT / "ticket", ROOT / "requests")
[home("join", ROOT / "ticket") for home in homes], [a.start() for a in rented + homes]
[gauge] = enrol(ada, "gateway", [Node("gauge")])
ada("sync")
gauge.put("level.csv", b"1.42\n", "--wait")
assert within(40, lambda: all(home.status()["objects"]["held"] for home in homes))
done = ada("remove", "north", "--not-stolen", "--yes", "--sync-timeout", "10s", ok=False)
print(done.said)
if done.rc == 0:
    rented[0].stop()
read = ada("get", "gauge/level.csv", ok=False, limit=20, may_hang=True)
write = gauge("put", "--wait", "--name", "next.csv", "-", data=b"1.43\n", ok=False, limit=15, may_hang=True)
verdict(read.rc or write.rc, f"remove exits {done.rc}; then get exits {read.rc} and put --wait {write.rc}. {read.err}")
