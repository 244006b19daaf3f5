"""A gateway with no link runs for a while on a spare card, which saves a log. The wrong rows at its end are then
deleted, and the first card goes back in, and saves that. Couriers bring both. Reads give the older, longer version with
no warning. That breaks P31, P38 and P61.

Right: the name reads as the file is now, as it does if the first card syncs before it saves (--control), or the read
warns.
"""

# Play: 60 s, race

from _known import *


def story():
    mesh = Mesh()
    gauge, log = mesh.gauge, mesh.logger / "level.csv"
    gauge.put("battery.txt", b"12.6", "--wait")
    Firewall([gauge], [] if FAULT else mesh.A)

    def save(data, stick):
        FAULT or gauge("sync")
        log.write_bytes(data)
        os.utime(log, (1_780_000_000, 1_780_000_000))
        gauge.watch(mesh.logger)
        until(lambda: gauge.count("unreplicated"), "nothing is saved") if FAULT else gauge.settle()
        gauge.stop()
        export = gauge.may("export", mesh.root / stick)
        assert export.rc == 3 and "since the node is not running" in export.err, export.err

    first_card = gauge.image()
    gauge.wipe()
    save(rows(1, 20), "earlier")
    gauge.restore(first_card)
    save(rows(1, 10), "later")
    mesh.ada("import", mesh.root / "earlier")
    mesh.ada("import", mesh.root / "later")
    read = mesh.ada.may("get", "gauge/level.csv")
    return (
        is_silent(read) and read.out != rows(1, 10),
        f"the file has 10 rows, and get gives {len(read.out.splitlines())}; exit {read.rc}, stderr {read.err[:200]!r}",
    )


# Which card's version is taken for the latest is a matter of chance, and otherwise the read reports a conflict.
for tries in range(1, 9):
    failed, saw = story()
    end_children()
    if failed:
        break
verdict(failed, f"in mesh {tries}, {saw}")
