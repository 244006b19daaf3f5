"""`remove --not-stolen` retires a running gateway that has the only copy of a held-back file, if that was saved since
its last visit. No archive then takes the file from it.

That breaks B16. Right: the removal is refused, and succeeds once a courier has brought the file and the gateway is closed.
With --unclosed the admin overrides the refusal, and reads must then warn. With --control the gateway syncs first.
"""

# Play: 15 s, race

from _known import *

mesh = Mesh()
ada, gauge, stick = mesh.ada, mesh.gauge, mesh.root / "stick"
gauge.configure('hold-back = ["*.mp4"]')
gauge.start().put("level.txt", b"1.42", "--wait")
gauge("sync")
gauge.put("otter.mp4", b"a video")
FAULT or gauge.may("sync")
retire = ("remove", "gauge", "--not-stolen", "--yes")

if "--unclosed" in sys.argv:
    removal = ada.may(*retire, "--unclosed")
    files, read = mesh.files()
    verdict(removal.rc == 0 and is_silent(read), f"remove exits {removal.rc}; get -r gives {[*files]}: {said(read)}")

if ada.may(*retire).rc == 0:
    verdict(True, "the gateway is retired, with the only copy of otter.mp4")
gauge("export", stick), ada("import", stick), ada("export", stick), gauge("import", stick)
gauge("close")
ada(*retire)
files, read = mesh.files()
verdict(len(files) != 2 or not is_silent(read), f"get -r gives {[*files]}: {said(read)}")
