"""A name's two versions are in an order that nothing proves, and a long history lies between them. A laptop with the
whole catalog refuses that name, and a lazy one must answer alike (P38).
"""

# Play: 50 s, race

from _known import *


def story():
    mesh = Mesh()
    gauge, ben = mesh.gauge, mesh.analyst("ben")
    ben.configure('keep = "catalog"')

    def history(days):
        for day in days:
            gauge.may("put", "--wait", "--tar", "-", data=tar((f"{day}/{n}.txt", b"%d" % n) for n in range(1000)))

    history(range(6))
    gauge.put("level.txt", b"old", "--wait")
    history(range(6, 8))
    # The note by which one start names the one before rots.
    for note in gauge.dir.glob("data/outbox/cursor*") if FAULT else []:
        note.write_bytes(bytes(note.stat().st_size))
    history(range(8, 16))
    gauge.put("level.txt", b"new", "--wait")
    lazy, whole = mesh.ada.may("get", "gauge/level.txt"), ben.may("get", "gauge/level.txt")
    return (is_silent(lazy) != is_silent(whole), f"lazy: {said(lazy)}; whole catalog: {said(whole)}")


# In about half of the meshes, the rot leaves the order proved.
for tries in range(1, 9):
    failed, saw = story()
    end_children()
    if failed:
        break
verdict(failed, f"in mesh {tries}, {saw}")
