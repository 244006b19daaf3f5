"""`remove --not-stolen` retires a running gateway that has the only copy of a held-back file, if that was saved since
its last visit. The plan says that it cannot tell, as it does for every gateway, and no read says that a file is missing.

It is what the fix of tide12 leaves, and breaks B16. Right: the removal is refused, or reads tell of the stranded file.
With --control the gateway syncs first.
"""

# Play: 10 s, race

from _known import *

mesh = Mesh()
mesh.gauge.configure('hold-back = ["*.mp4"]')
mesh.gauge.start().put("level.txt", b"1.42", "--wait")
mesh.gauge("sync")
mesh.gauge.put("otter.mp4", b"a video")
FAULT or mesh.gauge.may("sync")
removal = mesh.ada.may("remove", "gauge", "--not-stolen", "--yes")
mesh.gauge.may("sync", "--timeout", "10s")
files, read = mesh.files()
verdict(removal.rc == 0 and is_silent(read), f"remove exits {removal.rc}; get -r gives {[*files]}: {said(read)}")
