"""One of three archives loses its power, and some seconds later one of two newcomers starts. No read is certain from
then on, even with the other newcomer started too, and so four of five up. That lasts until the dead one is back or is out.

`Voters::of` (sync/src/quorum/succession.rs) asks for only two of a list of three. Those still count the dead one as in
reach, so they propose the list of five. Its reads need three that are sure, and a newcomer can now become sure only by
a certain read. It shows with --both, where the two newcomers start together.

That breaks P34 and B14. Right: reads go on, as with --control, where the death has been noticed first. A newcomer
sometimes catches up before the proposal, so there are three tries.
"""

# Play: 60 s, race, --both

from _known import *

for _ in range(3 if FAULT else 1):
    end_children()
    mesh = Mesh()
    mesh.gauge.put("level.txt", b"1.42", "--wait")
    new, spare = mesh.enrol("archive", ["new", "spare"])
    mesh.ada("sync")
    time.sleep(1)
    mesh.A[0].p.send_signal(signal.SIGSTOP)
    FAULT or until(lambda: all("holders_dark" in it.alerts() for it in mesh.A[1:]), "the death is noticed")
    time.sleep(5 if FAULT else 30)
    new.launch()
    "--both" in sys.argv or time.sleep(8)
    spare.start()
    time.sleep(8)
    read = mesh.ada.may("get", "gauge/level.txt")
    if read.rc:
        break
verdict(read.rc, f"with four of five archives up, get: {said(read)}")
