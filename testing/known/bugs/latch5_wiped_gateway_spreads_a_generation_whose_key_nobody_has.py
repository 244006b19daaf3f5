"""The office has lost its link, and ada removes a stolen gateway there. Another gateway hears of the new generation, and its `data/` is wiped.
It then carries the record to the other archives without the envelopes. The office never comes back. What is confirmed before
the second admin's laptop next syncs opens on no laptop. Only the phrase helps.

Right: the other admin reads what is replicated (B3, P94). With --control the gateway keeps its `data/`.
"""

# Play: 50 s, race

from _keys import *

from testing.fleet.streams import StreamLinks

links = StreamLinks()


def linked(name):
    node = Node(name)
    node.host = links.add(name)
    node.dir.mkdir(mode=0o700)
    node.configure(f'proxy = "{links.settings(name)["proxy"]}"')
    return node


ada = found_by(linked("ada"))
archives = [linked(f"a{n}") for n in range(5)]
for archive in archives:
    archive.listens, archive.ask = False, ["--address", f"{archive.host}:7411"]
    archive.flags = ["--listen", f"{archive.host}:7411"]
enrol(ada, "archive", archives, offline=True)
for archive in archives:
    archive.start()
ada("sync")
ben = enrol(ada, "analyst", [linked("ben")], "--admin")
river, lake, stolen = enrol(ada, "gateway", [linked("river"), linked("lake"), linked("stolen")])
settle(ada, archives)
river.put("before.csv", b"1", "--wait")
for node in (ben, lake):
    node("sync")

carrier, office, others = lake, archives[0], archives[1:]
links.cut(1, ["ada", office.name, carrier.name], None, "reset")
ada("remove", "stolen", "--trust-nothing", "--yes", "--sync-timeout", "2s")
until(lambda: "stolen" in office.removed(), "the office's archive hears of the removal")
until(lambda: carrier.may("sync", "--timeout", "3s") and "stolen" in carrier.removed(), "the carrier hears of it")
office.stop()
FAULT and carrier.wipe()
links.mend_all()
until(lambda: carrier.may("sync") and all("stolen" in it.removed() for it in others), "the others hear of it")

# Before ben's laptop could make another generation.
river("sync"), river.put("after.csv", b"2", "--wait")
ben.start()
opens = within(25, lambda: ben.may("get", "river/after.csv").out == b"2", pause=1)
verdict(not opens, f"{ben.may('get', 'river/after.csv').said[:210]}; alerts {ben.alerts()}")
