"""After any theft or change of laptop, a laptop that is older than its successors cannot be retired while any gateway has anything unsent.

ada removes a stolen gateway, with a link. The gauge syncs, so it has the new generation and nothing unsent. Later it spends its
budget, and a photograph waits, sealed to that generation. ada enrols a new laptop, which has every generation. Its `remove ada
--not-stolen` is refused: "unsent data of gauge may be sealed only to ada". That is false, and to follow the advice does not help.

Right: the laptop is retired, as 2e17df333 does, and the new one reads the photograph when it comes. With --control nothing waits.
With --later, a later reading has overtaken the photograph, so the newest batch does not clear the gauge.
With --restart, the gauge has sent all, and has not called since the archives were restarted.
"""

# Play: 40 s, steady
from _keys import *

IS_LATER, IS_RESTART = "--later" in sys.argv, "--restart" in sys.argv
ada, archives = mesh(3)
gauge, stolen = enrol(ada, "gateway", [Node("gauge"), Node("stolen")])
settle(ada, archives)
ada("remove", "stolen", "--trust-nothing", "--yes")
gauge("sync")
gauge.put("before.csv", b"1", "--wait")

photograph = os.urandom(3_000_000)
gauge.start("--monthly-budget", "1MB" if FAULT and not IS_RESTART else "1GB")
gauge.put("photo.jpg", photograph)
if IS_LATER:
    gauge.put("after.csv", b"2", "--wait")
new = enrol(ada, "analyst", [Node("ada-new")], "--admin")
if IS_RESTART:
    gauge("sync"), gauge.stop()
    time.sleep(4)
    for archive in archives * FAULT:
        archive.restart()
        settle(ada, archives)
for _ in range(2):
    IS_RESTART or gauge.may("sync", "--timeout", "5s")
    for laptop in (ada, new, ada):
        laptop("sync")
    retired = new.may("remove", "ada", "--not-stolen", "--keep-deeds", "--yes", "--sync-timeout", "8s")
    if not retired.rc:
        break
else:
    assert "sealed only" in retired.err, retired.said
    verdict(True, retired.said)
ada.wipe()
gauge.restart("--monthly-budget", "1GB")
gauge("sync")
verdict(new.may("get", "gauge/photo.jpg").out != photograph, "the laptop is retired, and the photograph is read")
