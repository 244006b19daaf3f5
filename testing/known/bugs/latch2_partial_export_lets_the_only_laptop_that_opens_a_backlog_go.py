"""A gateway has sealed a backlog to the only laptop, after a removal that a courier brought. A second courier brings it the new generation,
and takes home a file that is too small for the backlog. So the office has the gateway's heads, and no word of what waits. The laptop
is then retired with `--not-stolen`, which finds nothing at risk. The backlog arrives, and no laptop opens it.

Right: the new laptop reads the backlog (P92, P94), if need be after a refusal whose advice is followed (Q80).
With --control the courier's file has room for all.
"""

# Play: 45 s, race

from _keys import *

ada, archives = mesh(3)
gauge, stolen = enrol(ada, "gateway", [Node("gauge"), Node("stolen")])
settle(ada, archives)
gauge.put("before.csv", b"1", "--wait")

ada("remove", "stolen", "--trust-nothing", "--yes", "--sync-timeout", "0s")
ada("export", "--offline", ROOT / "stick")
gauge("import", ROOT / "stick")
ada("sync")
for number in range(3):
    gauge.put(f"{number}.jpg", os.urandom(2_000_000))

new = enrol(ada, "analyst", [Node("ada-new")], "--admin")
for laptop in (ada, new, ada):
    laptop("sync")
ada("export", ROOT / "stick")
gauge("import", ROOT / "stick")
gauge.may("export", "--offline", *(["--up-to", "100kB"] if FAULT else []), ROOT / "home")
ada.may("import", ROOT / "home")
for laptop in (ada, new):
    laptop("sync")
retire = ("remove", "ada", "--not-stolen", "--keep-deeds")
if (retired := new.may(*retire, "--yes")).rc:
    say("refused:", retired.said[:90])
    for machine in (gauge, ada):
        machine("sync")
    until(lambda: new.may(*retire, "--yes").rc == 0, "the laptop is retired once the refusal's advice has been followed")
ada.wipe()

gauge("sync")
say("the gateway has", gauge.count("unreplicated"), "objects unreplicated")
new.start()
opens = within(25, lambda: new.mirror("gauge/").rc == 0 and not left_to_do(archives)[0], pause=1)
saw = f"{new.mirror('gauge/').said[:400]}; to rewrap {left_to_do(archives)[0]}; alerts {new.alerts()}"
verdict(not opens, saw)
