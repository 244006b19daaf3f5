"""One unreadable sector costs unsent files that have parity, if it is a file's last, or has part of a capsule.

A real card gives an error for a bad sector until all of it is overwritten. `Parity::mend` (store/parity.rs) remakes the
sector, but writes only the part that is covered: not a capsule's bytes, and nothing past the file's end. For such a write
the kernel must first read the sector, so it fails, each time. The files stay unread, and `write-off` is the only cure.
Every log has such sectors, and a log of a few readings has no others. `--first` spoils the sector with the end of the
capsule and the first objects, and otherwise it is the log's last.

That breaks B16, and "unsent data that has waited for ten minutes outlasts a bad sector" (CHANGELOG.md). It would be right
to write the whole sector, or a new file, so that these are sent as the control's are, whose bad sector is in the middle.
"""

# Play: 85 s, steady

from _known import *

from testing.known.card import Card

mesh = Mesh()
gauge, radio = mesh.gauge, Firewall([mesh.gauge], [])
files = {f"{number}.bin": os.urandom(900) for number in range(12)}
with Card(mesh.root / "card") as card:
    gauge.dir = shutil.copytree(gauge.dir, card.path / "gauge")
    gauge.start()
    for name, data in files.items():
        gauge.put(name, data)
    until(lambda: list(gauge.dir.glob("data/outbox/parity-*")), "no parity is written", 200)
    gauge.stop()
    (log,) = gauge.dir.glob("data/outbox/[0-9]*-*")
    first_object = next(at for at, kind, _ in entries(log) if kind == 2)
    offset = first_object + 4096 if not FAULT else first_object if "--first" in sys.argv else log.stat().st_size - 1
    block = card.block_of(log, offset)
    card.forget(gauge.dir)
    card.bad.add(block)
    radio.allow(mesh.A)
    sync = [gauge.may("sync", "--timeout", "10s") for _ in range(2)][-1]
lost = [name for name, data in files.items() if mesh.ada.may("get", "--stale", f"gauge/{name}").out != data]
verdict(lost, f"these never arrive: {lost}; sync: {said(sync)}")
