"""`send` says that three archives have a file, though each one's fsync of it failed. A power cut then takes it from
all.

After the failure an archive reads the file back from the page cache, finds it whole, and offers it as if it were
stored. It never syncs it again. With --one, a single archive fails, and only the word of `send` is judged.

That breaks P8 (nothing is acknowledged after a failed fsync) and P130 (an order arrives with every laptop shut). It
would be right to say `synced: false`, or to store the file again. In the control no fsync fails.
"""

# Play: 20 s, race

from _disk import *

lap, archives = mesh(3)
(gauge,) = enrol(lap, "gateway", [Node("gauge")])
gauge("sync")
faults, failing = Faults(), archives[: 1 if "--one" in sys.argv else 3]
disks = [archive.stop() or on_a_disk(archive) for archive in failing]
assert all(faults.start(archive) for archive in failing)
lap("sync")

Path(ROOT, "logger.cr1").write_bytes(os.urandom(50_000))
faults.fail(FSYNCS if FAULT else 0, "/data/attachments/")
(sent,) = lap.j("send", "gauge", ROOT / "logger.cr1", ok=False)
if not sent["synced"]:
    verdict(not FAULT, "send says that the archives do not have it")
lap.stop()
for archive in failing:
    archive.stop(9)
for disk in disks:
    disk.cut_power()
sizes = [sum(map(os.path.getsize, glob.glob(f"{archive.dir}/data/attachments/*"))) for archive in archives]
for archive in failing:
    archive.start()
is_there = within(
    15, lambda: gauge("sync", "--timeout", "10s", ok=False) and Path(gauge.dir, "inbox/logger.cr1").exists()
)
verdict(
    min(sizes) < 50_000,
    f"send says synced; after a power cut the archives have {sizes} bytes of it, and it {'arrives' if is_there else 'does not arrive'}",
)
