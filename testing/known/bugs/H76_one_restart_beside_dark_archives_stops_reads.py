"""With one or two archives dark, a restart of others stops every read. That breaks P34: "one or two dark archives cost
no answer".

Right: the read gives the file, as it does with no restart (--control).
"""

# Play: 35 s, race, two_of_six_dark

from _known import *


def story(archives, dark, restarted):
    mesh = Mesh(archives)
    mesh.gauge.put("level.txt", b"1.42", "--wait")
    mesh.spread()
    for archive in mesh.A[: dark + restarted * FAULT]:
        archive.stop()
    for archive in mesh.A[dark:]:
        archive.p or archive.start()
    within(30, lambda: mesh.ada.may("get", "gauge/level.txt").rc == 0)
    read = mesh.ada.may("get", "gauge/level.txt")
    return read.out != b"1.42", said(read)


def two_of_six_dark():
    return story(6, 2, 1)


def one_of_five_dark():
    return story(5, 1, 4)


play(two_of_six_dark, one_of_five_dark)
