"""Meshes with shares."""

from _node import *


def archive(name, room="1GB", listens=True, ask=(), flags=()):
    ask = [*ask, *(["--room", room] if room else [])]
    return Node(name, "--uplink", "1000mbit", *flags, ask=ask, listens=listens)


def enrol(by, role, nodes, *flags):
    return admit(by, role, nodes, "--sync-timeout", "3s" if any(n.p for n in NODES) else "0s", *flags)


def mesh(archives, copies, gateways=("gauge",)):
    """The admin `lap` and the archives, all running, and gateways that are stopped."""
    lap = found_by(Node("lap"))
    if copies:
        lap("copies", copies, "--yes", "--sync-timeout", "0s")
    enrol(lap, "archive", archives)
    G = enrol(lap, "gateway", [Node(g) for g in gateways])
    for n in archives + [lap]:
        n.start()
    settle(lap, archives)
    return lap, G


def analyst(lap, name, *flags):
    [n] = enrol(lap, "analyst", [Node(name, *flags)])
    lap("sync")
    return n


def holders(archives, id):
    return [a for a in archives if a.p and id in a.ids()]


def mesh_with_a_small_first_keeper(fill, gateways=("gauge", "other")):
    """`small` is the only fast archive, so every gateway calls it first. With `fill`, the station `other` uses up its room."""
    A = [archive("small", room="1MB" if fill else "1GB", ask=["--fast"])] + [archive(f"big{i}") for i in range(4)]
    lap, G = mesh(A, 3, gateways)
    for n in range(22):
        G[-1].put(f"x{n}", os.urandom(60_000), "--wait")
    return lap, A, G


def mesh_with_homes(gateways=("gauge",), flags=()):
    """Four small rented archives with addresses, and three large home servers that only dial. The homes keep every station."""
    rented = [archive(f"rented{i}", room="20MB", flags=flags) for i in range(4)]
    homes = [archive(f"home{i}", room="100TB", listens=False, ask=["--sleeps"], flags=flags) for i in range(3)]
    lap, G = mesh(rented + homes, 3, gateways)
    return lap, rented, homes, G


def retire(lap, archives, leaving):
    """As the handbook says."""
    for a in leaving:
        lap("drain", a.name, "--wait", "--timeout", "60s")
        lap("remove", a.name, "--not-stolen", "--yes")
        settle(lap, [b for b in archives if b is not a])
        a.stop()
        archives.remove(a)
