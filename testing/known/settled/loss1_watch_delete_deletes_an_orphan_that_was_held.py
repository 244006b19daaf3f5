"""`watch-delete` deletes a file that cannot be read by name, and every `sync` exits 0. With no link, a file of rows is
saved as a delta of an earlier one, and is held to be gathered (in --control it has no rows, and so is not). The
earlier file is retracted, and the link returns. That breaks P4, P63 and "it sends a watched file again"
(KNOWN-LIMITS, Deltas).

Right: the file is sent again whole before it is deleted.
"""

# Play: 20 s, race

from _known import *


def story(restarts):
    mesh = Mesh()
    gauge, wrong = mesh.gauge, rows(1, 1500)
    radio, right = Firewall([gauge], mesh.A), wrong.replace(b",700,", b",7000,")
    watch = ["--watch", mesh.logger, "--watch-interval", "200ms", "--watch-finished-after", "8s", "--watch-delete"]
    monday, corrected = (name + (".csv" if FAULT else ".bin") for name in ("monday", "corrected"))
    if not FAULT:
        wrong, right = wrong.replace(b"\n", b"\0"), right.replace(b"\n", b"\0")
    gauge.start(*watch)
    (mesh.logger / monday).write_bytes(wrong)
    gauge.settle()
    radio.allow([])
    (mesh.logger / corrected).write_bytes(right)
    until(lambda: gauge.count("unreplicated"), "nothing is saved")
    restarts and gauge.restart(*watch)
    mesh.ada("retract", f"gauge/{monday}")
    radio.allow(mesh.A)
    syncs = [time.sleep(1) or gauge.may("sync", "--timeout", "30s") for _ in range(3)]
    is_deleted = within(30, lambda: not (mesh.logger / corrected).exists())
    read = mesh.ada.may("get", f"gauge/{corrected}")
    return (
        read.out != right,
        f"syncs exit {[it.rc for it in syncs]}; deleted: {is_deleted}; alerts {gauge.alerts()}; get: {said(read)}",
    )


def plain():
    return story(False)


def after_a_clean_restart():
    return story(True)


play(plain, after_a_clean_restart)
