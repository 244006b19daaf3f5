"""Three archives that alone have a file's latest version die, and the admin follows the handbook. Reads then give the
version before, with exit 0 and no warning. That breaks P31 and P40.

Right: a read warns or exits 3, until an admin has written the possible loss off.
"""

# Play: 10 s, race, remove_force

from _known import *


def story(archives, put_out):
    mesh = Mesh(archives)
    doomed, rest = mesh.A[:3], mesh.A[3:]
    mesh.gauge.start()
    mesh.gauge.put("level.txt", b"old", "--wait")
    mesh.spread()
    for archive in rest * FAULT:
        archive.stop()
    put = mesh.gauge.may("put", "--wait", "--name", "level.txt", "-", data=b"new")
    assert put.out, said(put)
    FAULT or mesh.spread()
    for node in [mesh.gauge, *doomed]:
        node.stop(9)
    for archive in rest * FAULT:
        archive.start()
    put_out(mesh)
    within(40, lambda: mesh.ada.may("get", "gauge/level.txt").rc == 0)
    read = mesh.ada.may("get", "gauge/level.txt")
    return is_silent(read) and read.out != b"new", f"put --wait printed its line and exited {put.rc}; get: {said(read)}"


def remove_force():
    return story(7, lambda mesh: mesh.ada("remove", "a0", "a1", "a2", "--force", "--yes", "--not-stolen"))


def restate():
    def put_out(mesh):
        mesh.ada(
            "recover", "restate", *"--without a0 --without a1 --without a2 --yes --phrase-file".split(), mesh.phrase
        )
        mesh.enrol("archive", ["a5"])[0].start()

    return story(5, put_out)


play(remove_force, restate)
