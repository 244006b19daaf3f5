"""The archives' names have two addresses each, an IPv6 one and an IPv4 one, as rented servers' names do. The gateway's
carrier gives it an IPv6 route that drops every packet, and IPv4 works. The gateway never sends anything: each dial
spends all of its time on the first address, and the next dial begins with that one again. An ordinary client on the
same link connects.

That breaks P6: all that a gateway saved reaches the archives without help once it has a link.

Right: the data is replicated over the address that works. With --control the IPv6 route refuses at once, in place of
dropping.
"""

# Play: 105 s, race

from _disk import *


def sh(*words, **more):
    return sp.run(words, check=True, **more)


sh("ip", "link", "add", "radio", "type", "veth", "peer", "name", "mast")
for side in "radio", "mast":
    sh("ip", "link", "set", "dev", side, "up")
sh("ip", "addr", "add", "192.0.2.1/24", "dev", "radio")
sh("ip", "-6", "addr", "add", "2001:db8:1::1/64", "dev", "radio", "nodad")
sh("ip", "-6", "neigh", "add", "2001:db8:1::2", "lladdr", "02:00:00:00:00:02", "dev", "radio", "nud", "permanent")
sh(
    "ip",
    "-6",
    "route",
    "add",
    *(["2001:db8:2::/64", "via", "2001:db8:1::2"] if FAULT else ["unreachable", "2001:db8:2::/64"]),
)
hosts = ROOT / "hosts"
open(hosts, "w").write("127.0.0.1 localhost\n" + "".join(f"192.0.2.1 a{i}.example\n" for i in range(3)))
sh("mount", "--bind", hosts, "/etc/hosts")  # only within this script's own mount namespace

lap = Node("lap")
lap("init", "--name", "lap")
A = [Node(f"a{i}") for i in range(3)]
open(ROOT / "r", "w").write(
    "".join(
        n.j("request", "--role", "archive", "--name", n.name, "--address", f"a{i}.example:{7400 + i}")[0]["request"]
        + "\n"
        for i, n in enumerate(A)
    )
)
lap("admit", "--role", "archive", "--sync-timeout", "0s", "--out", ROOT / "t", ROOT / "r")
for n in A:
    n("join", ROOT / "t")
    n.start()
lap.start()("sync")
(gauge,) = enrol(lap, "gateway", [Node("gauge", "--sync-interval", "5s")])
gauge.put("first.csv", b"1\n", "--wait")

# The archives are connected to each other by now, so only the gateway meets the second address.
open(hosts, "a").write("".join(f"2001:db8:2::{i + 1} a{i}.example\n" for i in range(3)))
assert len(socket.getaddrinfo("a0.example", 7400, type=socket.SOCK_STREAM)) == 2
with socket.create_connection(("a0.example", 7400), timeout=2) as plain:
    reached = plain.getpeername()[0]
gauge.start().put("level.csv", b"1.42\n")
patience = int(os.environ.get("PATIENCE_S", 100))
began = time.monotonic()
sync = gauge("sync", "--timeout", f"{patience}s", ok=False, limit=patience + 60)
while (state := gauge.j("status", ok=False)[0])["objects"]["unreplicated"] and time.monotonic() - began < patience:
    gauge("sync", "--timeout", "35s", ok=False)
waiting = state["objects"]["unreplicated"]
print(
    f"{'FAIL' if waiting else 'ok'}: a plain client reaches the archive at {reached}; after {time.monotonic() - began:.0f} s the gateway has {waiting} unreplicated, "
    f"sync exited {sync.rc}: {sync.err[:160]!r}"
)
sys.exit(int(bool(waiting)))
