"""An order whose time is up comes back into force, on a gateway with no clock, after an archive has rightly said so.

One archive's word now only suspends an order, until a second has been heard. A gateway that reaches only one, as where the
others only dial, never hears a second. The suspension is then lifted by things that say nothing against it: by a courier's
file that was written while the order stood, or by the gateway's own slow clock, as that passes the time at which the order was
given. It is also lifted by one archive whose clock is slow, and the gateway then stays with that archive.
It breaks P134 and P29. It came with the fix of K59: before that, the order ended at the first archive's word.

The cause: `Timer::suspender` (node/src/orders/timer.rs) gives `None` once `clock` has reached `given_at_s`, even if the order
is suspended already. It also lets any one later archive overrule the first, and `Timer::doubt` then asks no third.

Right: the order stays out of force, as it does with no such file, clock or archive (--control). Only two archives that both
say that it has time left should lift a suspension.
"""

# Play: 35 s, race, an_older_couriers_file

from _known import *

NO_CLOCK = "@1970-01-02 00:00:00"


def begin(gateways_clock):
    mesh = Mesh()
    mesh.gauge.env = clock(gateways_clock)
    mesh.gauge("sync")
    radio = Firewall([mesh.gauge], mesh.A[:1])
    mesh.gauge("sync")
    return mesh, radio


def order(mesh):
    mesh.ada("set", "gauge", "hold-back=*.jpg", "--for", "20s")


def obeys(gauge):
    return gauge.j("orders")[0]["state"] == "applied"


def outcome(gauge):
    before = gauge.count("held_back")
    gauge.put("river.jpg", os.urandom(100))
    holds_back = within(1, lambda: gauge.count("held_back") > before)
    return holds_back, f"after its time, the order holds a new picture back: {holds_back}"


def an_older_couriers_file():
    mesh, _ = begin(NO_CLOCK)
    order(mesh), mesh.gauge("sync"), time.sleep(1)
    mesh.ada("export", mesh.root / "stick"), time.sleep(21)
    mesh.gauge("sync")
    assert not obeys(mesh.gauge), "the archive does not say that the time is up"
    FAULT and mesh.gauge("import", mesh.root / "stick")
    return outcome(mesh.gauge)


def its_own_slow_clock():
    mesh, _ = begin("-28s" if FAULT else NO_CLOCK)
    order(mesh), time.sleep(22)
    mesh.gauge.start()("sync")
    assert not obeys(mesh.gauge), "the archive does not say that the time is up"
    time.sleep(8), mesh.gauge("sync")
    return outcome(mesh.gauge)


def one_slow_archive():
    mesh, radio = begin(NO_CLOCK)
    order(mesh), mesh.gauge("sync")
    mesh.A[1].env = clock("-2d") if FAULT else {}
    mesh.A[1].restart(), mesh.settle(), time.sleep(21)
    mesh.gauge("sync")
    assert not obeys(mesh.gauge), "the archive does not say that the time is up"
    radio.allow(mesh.A[:2])
    for _ in range(3):
        mesh.gauge("sync")
    return outcome(mesh.gauge)


play(an_older_couriers_file, its_own_slow_clock, one_slow_archive)
