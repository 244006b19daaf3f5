"""A gateway that loses a contest for its name keeps its key chain, so the guest of that name opens what it saves
afterwards.

Two admins who cannot hear each other each admit a gateway called `gauge`. A guest who is invited to `gauge` is handed
the first one's keys. An admin then gives the name to the second. The first hears of that, and is now another station,
which the guest may not read. It begins no new capsule, so the guest's keys open its later files, for up to a day.

That breaks "a guest opens nothing of other stations even with every archive's disk". Right: a new capsule, as with
--control, where the station is taken from the guest by a narrower invitation.
"""

# Play: 10 s, race

from _keys import *

ada, archives = mesh()
cy = enrol(ada, "analyst", [Node("cy")], "--admin")
cy("sync")
first = enrol(ada, "gateway", [Node("gauge")]).start()
sam = enrol(ada, "guest", [Node("sam")], "--stations", "gauge")
first.put("before.csv", b"1.42", "--wait")
ada("sync")
assert sam("get", "gauge/before.csv").out == b"1.42"
# Archives erase a handout that is no longer due, but the guest was sent this one, and may have kept it.
assert within(30, lambda: opened_by(sam.dir, [archives[0].dir], archives[0].dir))
handed = copy_of(archives[0], "handed")
assert "before.csv" in opened_by(sam.dir, [handed], handed)
if FAULT:
    enrol(cy, "gateway", [Node("gauge", folder="second")], offline=True)
    cy("sync"), ada("sync")
    ada(
        "keep",
        next(it["name"] for it in ada.j("members") if it["role"] == "gateway" and it["admitted_by"] == "cy"),
        "--yes",
    )
else:
    ada("admit", "--role", "guest", "--stations", "weir", "--out", ROOT / "again", f"{sam.dir}.request")
first("sync")
assert within(20, lambda: first.status()["roster"]["digest"] == ada.status()["roster"]["digest"])
first.put("after.csv", b"not for the guest", "--wait")
ada("sync")
[name] = [it["name"] for it in ada.j("ls", "--names") if it["name"].endswith("after.csv")]
read = sam("get", name, ok=False)
assert read.rc
disk = copy_of(archives[0], "disk")
opened = opened_by(sam.dir, [handed], disk)
verdict(
    "after.csv" in opened,
    f"the guest's get of {name} exits {read.rc} ({read.err[:70]!r}); with an archive's disk it opens {sorted(opened)}",
)
