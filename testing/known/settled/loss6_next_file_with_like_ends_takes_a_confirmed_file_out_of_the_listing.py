"""A confirmed file leaves the listing, and its name no longer reads, because a later file under another name has the
same last bytes, as two rasters with a fixed legend or border have. The gateway takes the new one for the old one,
moved and changed. That breaks P32, P33, P60 and "a file that is deleted stays listed" (WATCHING.md).

Right: both read, as they do if their last bytes differ (--control).
"""

# Play: 20 s, race

from _known import *


def raster():
    return b"P5 200 200 255\n" + os.urandom(35_000) + (bytes(range(200)) * 25 if FAULT else os.urandom(5000))


def story(flags, between):
    mesh, monday = Mesh(), raster()
    (mesh.logger / "monday.pgm").write_bytes(monday)
    mesh.gauge.watch(mesh.logger, *flags)
    mesh.gauge.settle()
    assert mesh.ada("get", "gauge/monday.pgm").out == monday
    mesh.gauge.stop()
    between(mesh)
    (mesh.logger / "tuesday.pgm").write_bytes(raster())
    (mesh.logger / "monday.pgm").unlink(missing_ok=True)
    mesh.gauge.watch(mesh.logger, *flags)
    mesh.gauge.settle(2)
    (files, mirror), read = mesh.files(), mesh.ada.may("get", "gauge/monday.pgm")
    return (
        read.out != monday,
        f"get -r gives {sorted(files)} ({mirror.rc}, {mirror.err[:150]!r}); get monday.pgm: {said(read)}",
    )


def logger_deletes_it_while_the_gateway_is_off():
    return story([], lambda mesh: None)


def watch_delete_deletes_it_and_the_card_is_put_back():
    flags = ["--watch-delete", "--watch-finished-after", "6s"]

    def between(mesh):
        image = mesh.gauge.image()
        mesh.gauge.watch(mesh.logger, *flags)
        until(lambda: not os.listdir(mesh.logger), "it is not deleted")
        mesh.gauge.restore(image)

    return story(flags, between)


play(logger_deletes_it_while_the_gateway_is_off, watch_delete_deletes_it_and_the_card_is_put_back)
