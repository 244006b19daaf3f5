"""A delta whose base is retracted fails every `sync`, and not only the first, until it is put again or written off."""

# Play: 15 s, steady

from _known import *


def story(cure):
    mesh = Mesh()
    gauge, old = mesh.gauge, os.urandom(400_000)
    wrong = gauge.put("table.bin", old, "--wait")
    gauge.put("table.bin", old + b"the correction")
    mesh.ada("retract", wrong)
    codes = [gauge.may("sync").rc for _ in range(3)]
    cure(gauge, old + b"the correction")
    codes.append(gauge.may("sync").rc)
    return codes != [3, 3, 3, 0], f"three syncs before the cure and one after it exit {codes}"


def put_again():
    return story(lambda gauge, data: gauge.put("table.bin", data))


def written_off():
    return story(lambda gauge, _: gauge("write-off"))


play(put_again, written_off)
