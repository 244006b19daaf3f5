"""After a gateway's card is wiped or put back, an earlier order's file overwrites a later one's, and `on-receive` loads
it.

Ben sends `logger.cr1` to two gateways with no network. Later Ada sends a newer `logger.cr1`, which both gateways load.
One gateway's `data` folder is then wiped (with --restore, put back from an image), and it syncs, so that it is shown
its docket. Then Ben's laptop syncs. The other gateway calls his order `replaced`. This one puts the old program over
the new one, runs the command on it, and `orders` calls both `applied`.

That breaks P134 ("concurrent orders settle alike on every gateway") and "Of two orders for one file's name, the later
stands". It would be right for both gateways to keep Ada's file. With --control the card is left alone.
"""

# Play: 10 s, race

from _keys import *

ada, archives = mesh()
ben = enrol(ada, "analyst", [Node("ben")], "--admin")
gateways = weir, ford = enrol(ada, "gateway", [Node("weir"), Node("ford")])
for gateway in gateways:
    gateway.configure(f"""on-receive = 'cat "$BLINDMESH_FILE" >> {gateway.dir}.loaded'""")
    gateway("sync")
ben("sync"), ada("sync")
image, program = copy_of(weir, "image"), ROOT / "logger.cr1"
program.write_text("old ")
ben("send", "*", program, "--sync-timeout", "0s")
time.sleep(1)
program.write_text("new ")
ada("send", "*", program)
weir("sync"), ford("sync")
assert all((it.dir / "inbox/logger.cr1").read_text() == "new " for it in gateways)

if FAULT:
    shutil.rmtree(weir.dir / "data")
    if "--restore" in sys.argv:
        shutil.copytree(image / "data", weir.dir / "data")
weir("sync"), ben("sync"), weir("sync"), ford("sync")

inbox = {it.name: (it.dir / "inbox/logger.cr1").read_text().strip() for it in gateways}
loaded = {it.name: Path(f"{it.dir}.loaded").read_text().split() for it in gateways}
bens = {it["station"]: it["state"] for it in ada.j("orders") if it["by"] == "ben"}
verdict(
    set(inbox.values()) != {"new"} or any(it[-1] != "new" for it in loaded.values()),
    f"the inboxes have {inbox}, the commands loaded {loaded}, and the earlier order is {bens}",
)
