"""A courier collects a held-back file. The gateway saves a later version, sends one batch of readings, and then its card dies
or it is removed. `ls` warns that an object is unsent, but `get` of that very file gives the older version in silence.

`overtaken_for_good` (reader/src/whole/holes.rs) puts the unsent object in the normal log, just before the batch that shows it.
`Absent::precedes` (whole/doubt.rs) then takes every object of another log that follows the batch before for a later one. But
the unsent object comes after all that has arrived of its own log. A second batch of readings would bring the warning back.

That breaks docs/PRIORITIES.md#if-the-card-dies-first. Right: `get` warns, as it does with --control, where the first reading
is saved after the first version, and not before it.
"""

# Play: 15 s, race

from _known import *

mesh = Mesh()
ada, gauge, stick = mesh.ada, mesh.gauge, mesh.root / "stick"
gauge.configure('hold-back = ["*.raw"]')
gauge.start()
saves = [lambda: gauge.put("level.txt", b"1.42", "--wait"), lambda: gauge.put("survey.raw", b"old")]
for save in saves if FAULT else reversed(saves):
    save()
gauge("export", stick)
ada("import", stick)
gauge.put("survey.raw", b"new")
gauge.put("level.txt", b"1.57", "--wait")
gauge.wipe()
gauge.start()("sync")
gauge.put("level.txt", b"1.61", "--wait")
read = ada.may("get", "gauge/survey.raw")
assert "unsent" in ada.may("ls", "gauge/").err
verdict(is_silent(read), f"get: {said(read)}")
