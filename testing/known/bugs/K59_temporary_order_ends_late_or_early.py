"""A gateway with no clock and no link cannot count the time for which it is off, so a temporary order ends late. That
breaks P134 and P29.

Right: the order lasts for its time, as it does in the first three cases.
"""

# Play: 35 s, race, time_off_is_not_counted

from _known import *


def order(mesh, lasting):
    mesh.gauge.start()("sync")
    time.sleep(2)
    mesh.ada("set", "gauge", "hold-back=*.jpg", "--for", lasting)
    until(lambda: mesh.gauge("sync", "--allow-held-back") and obeys(mesh.gauge), "the order does not arrive", 10)


def visit(gauge, pause):
    time.sleep(pause)
    gauge("sync", "--timeout", "60s", "--allow-held-back")


def obeys(gauge):
    before = gauge.count("held_back")
    gauge.put(f"{time.time()}.jpg", os.urandom(100))
    return within(1, lambda: gauge.count("held_back") > before)


def restarts_renew_it():
    mesh = Mesh()
    radio, mesh.gauge.env = Firewall([mesh.gauge], mesh.A), clock("@1970-01-02 00:00:00")
    order(mesh, "20s")
    radio.allow([])
    for _ in range(5):
        FAULT and mesh.gauge.restart()
        time.sleep(12)
    still = obeys(mesh.gauge)
    return still, f"after 60 s of running, the order of 20 s is in force: {still}"


def one_archives_clock_ends_it(has_a_clock=True):
    """Each archive in turn has the wrong clock, since any may be the gateway's own."""
    mesh = Mesh()
    mesh.gauge.env = {} if has_a_clock else clock("@1970-01-02 00:00:00")
    order(mesh, "1d")
    for archive in mesh.A:
        archive.env = clock("+2d") if FAULT else {}
        archive.restart()
        mesh.settle()
        mesh.gauge.restart()
        visit(mesh.gauge, 1), visit(mesh.gauge, 1)
        archive.env = {}
        archive.restart()
    mesh.settle()
    visit(mesh.gauge, 0.8)
    still = obeys(mesh.gauge)
    return (
        not still,
        f"within a minute, with all clocks right again, the order of a day is in force: {still}; it is {mesh.ada.j('orders')[0]['state']}",
    )


def so_it_does_with_no_clock():
    return one_archives_clock_ends_it(has_a_clock=False)


def time_off_is_not_counted():
    mesh = Mesh()
    radio, mesh.gauge.env = Firewall([mesh.gauge], mesh.A), clock("@1970-01-02 00:00:00")
    order(mesh, "20s")
    radio.allow([])
    FAULT and mesh.gauge.stop()
    time.sleep(25)
    FAULT and mesh.gauge.start()
    still = obeys(mesh.gauge)
    return still, f"after 25 s, the order of 20 s is in force: {still}"


play(restarts_renew_it, one_archives_clock_ends_it, so_it_does_with_no_clock, time_off_is_not_counted)
