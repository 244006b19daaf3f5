"""A courier brings a gateway a removal without its generation, and its card is imaged. It syncs, gets the generation, and sends a
reading. The image is then put back, so the gateway again seals to ada alone, and it saves a photograph with no link. The archives
restart. The reading's batch clears the gateway, so ada is retired with `--not-stolen`. The photograph arrives, and no laptop opens it.

Right: the new laptop reads it (P92, P94), or the retirement is refused (Q80). With --control the image is not put back.
With --no-restart the archives keep running.
"""

# Play: 30 s, steady

from _keys import *

ada, archives = mesh(3)
gauge, stolen = enrol(ada, "gateway", [Node("gauge"), Node("stolen")])
settle(ada, archives)
gauge.put("before.csv", b"1", "--wait")
ada("remove", "stolen", "--trust-nothing", "--yes", "--sync-timeout", "0s")
ada("export", "--offline", ROOT / "stick")
gauge("import", ROOT / "stick")
ada("sync")
image = gauge.image()
gauge("sync")
gauge.put("after.csv", b"2", "--wait")
if FAULT:
    gauge.restore(image)
gauge.put("photo.jpg", b"3")
time.sleep(3)
if "--no-restart" not in sys.argv:
    for archive in archives:
        archive.stop()
    for archive in archives:
        archive.start()
new = enrol(ada, "analyst", [Node("ada-new")], "--admin")
for laptop in (ada, new, ada):
    laptop("sync")
retired = new.may("remove", "ada", "--not-stolen", "--keep-deeds", "--yes", "--sync-timeout", "10s")
if retired.rc:
    assert "sealed only" in retired.err, retired.said
    verdict(False, retired.said[:100])
ada.wipe()
gauge("sync")
new.start()
opens = within(15, lambda: new.may("get", "gauge/photo.jpg").out == b"3", pause=1)
verdict(not opens, f"ada is retired, and a read gives {new.may('get', 'gauge/photo.jpg').said[:300]}")
