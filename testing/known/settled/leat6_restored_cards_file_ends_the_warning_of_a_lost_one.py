"""A card dies with a held-back version of a file, which a reading has overtaken, and is put back from an image. Reads rightly warn
that an object is unsent. Then a courier collects another held-back file, which the restored card has saved. The warning ends, though
nobody has written anything off, and `get`, `ls` and `recover read` give the older version in silence.

`Outboxes::overtaken` (reader/src/whole/outboxes.rs) counts what is missing before the dead card's last batch by subtracting the
whole length of the held-back log. That has the restored card's file, at the position that the lost one had.

That breaks docs/PRIORITIES.md#if-the-card-dies-first. Right: only batches of the dead card's own era, or earlier, count. With
--control the restored card holds nothing back.
"""

# Play: 15 s, race

from _known import *

mesh = Mesh()
ada, gauge, stick = mesh.ada, mesh.gauge, mesh.root / "stick"


def trip():
    ada("sync"), ada("export", stick), gauge("import", stick)
    gauge("export", stick), ada("import", stick)


gauge.configure('hold-back = ["*.raw"]')
gauge.put("survey.raw", b"old")
gauge.put("level.txt", b"1.42", "--wait")
trip(), trip()
card = gauge.image()
gauge.put("survey.raw", b"new")
gauge.put("level.txt", b"1.57", "--wait")
gauge.restore(card)
gauge.start()("sync")
gauge.put("level.txt", b"1.61", "--wait")
assert "unsent" in ada("get", "gauge/survey.raw").err
if FAULT:
    gauge.put("other.raw", b"film")
gauge.put("level.txt", b"1.65", "--wait")
trip()
mesh.spread()
read, listing, archive = ada.may("get", "gauge/survey.raw"), ada.may("ls", "gauge/"), mesh.A[0]
rescue = archive.may(
    "recover", "read", "--stale", "--from", archive.dir, "-o", mesh.root / "out", data=mesh.phrase.read_bytes()
)
verdict(is_silent(read), f"get: {said(read)}; ls warns: {bool(listing.err)}; recover read exits {rescue.rc}")
