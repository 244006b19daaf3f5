"""`close` is refused beside a held-back file. Once it has succeeded, the gateway saves nothing, even after a restart, and
its retirement leaves no warning. A gateway that was opened again leaves one, which ends with `write-off`.
"""

# Play: 20 s, race

from _known import *

mesh = Mesh()
ada, gauge, stick = mesh.ada, mesh.gauge, mesh.root / "stick"
gauge.configure('hold-back = ["*.mp4"]')
gauge.put("level.txt", b"1.42")
gauge.put("otter.mp4", b"a video")
refused = gauge.may("close")
gauge("export", stick), ada("import", stick), ada("export", stick), gauge("import", stick)
gauge("close")
late = gauge.start().may("put", "--name", "late.txt", "-", data=b"1.57")
IS_REOPENED = "--reopened" in sys.argv
IS_REOPENED and gauge("close", "--undo") and gauge.put("late.txt", b"1.57", "--wait")
gauge.stop()
ada("remove", "gauge", "--not-stolen", "--yes", *["--unclosed"] * IS_REOPENED)
files, read = mesh.files()
ada("write-off", "gauge", "--yes")
after = ada.may("get", "gauge/level.txt")
is_closed = refused.rc == 3 and late.rc != 0 and "closed" in late.err
verdict(
    not (is_closed and len(files) == 2 + IS_REOPENED and read.rc == 0 and is_silent(read) != IS_REOPENED and is_silent(after)),
    f"close beside a video: {said(refused)}; a later put: {said(late)}; get -r gives {[*files]}: {said(read)}; then {said(after)}",
)
