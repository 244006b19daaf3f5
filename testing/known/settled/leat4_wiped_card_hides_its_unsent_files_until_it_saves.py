"""A gateway's card dies with a held-back version of a file, which later readings have overtaken. The new card syncs, and an
admin runs `write-off STATION`, as the handbook has it for a failing card. That says "Nothing more is lost", and `get`
gives the older version with no warning. Only when the new card first sends something do reads begin to warn, so that
the loss must be written off again. On a station that is quiet, or holds everything back, that can be months later.

`overtaken_for_good` (reader/src/whole/holes.rs) takes a card for gone only if its machine is out, or a later card's batch is
listed. The new card's `sync` sees that the old one left a gap, but publishes nothing.

That breaks docs/PRIORITIES.md#if-the-card-dies-first. Right: reads warn once the new card has synced, and `write-off` counts the
file. With --control the new card saves a reading first.
"""

# Play: 15 s, race

from _known import *

mesh = Mesh()
ada, gauge = mesh.ada, mesh.gauge
gauge.put("survey.raw", b"old", "--wait")
gauge.configure('hold-back = ["*.raw"]')
gauge.start()
gauge.put("survey.raw", b"new")
gauge.put("level.txt", b"1.42", "--wait")
gauge.wipe()
gauge.start()("sync")
if not FAULT:
    gauge.put("flow.txt", b"7.5", "--wait")
time.sleep(3)
gauge("sync")
read = ada.may("get", "gauge/survey.raw")
written_off = ada.j("write-off", "gauge", "--yes")[0]["objects"]
verdict(is_silent(read) or not written_off, f"get: {said(read)}; write-off counts {written_off}")
