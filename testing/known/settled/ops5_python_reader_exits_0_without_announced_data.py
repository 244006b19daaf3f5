"""The Python reader in tools/reader gives old versions, or leaves out whole stations, with exit 0 and no word.

With shares (the default here), it is given one archive's folder, which has only some of the stations. With --segment,
every archive keeps everything, and the folder has lost its newest segment, as after an `fsck` or a copy that was cut
short. Either way the folder itself shows what is missing, and `recover read` exits 3.

That breaks "what cannot be read is named on standard error, and the exit code is then 3" and P48, since FORMAT.md says
that a reader does not need the announcements. It would be right to exit 3. --control gives it every folder.
"""

# Play: 15 s, race

from _ops import *

is_shared = "--segment" not in sys.argv
ada, archives = mesh(8 if is_shared else 3, request=["--room", "1GB"] * is_shared)
if is_shared:
    ada("copies", "3", "--yes")
gateways = enrol(ada, "gateway", [Node(f"gauge-{i}") for i in range(8 if is_shared else 1)])
for version in b"old", b"new":
    for gateway in gateways:
        gateway.put("rating.csv", version, "--wait")
    for archive in archives:
        archive("sync")
    if version == b"old" and not is_shared:
        archives[0].stop().start()("sync")
one = min((a for a in archives if a.j("ls")), key=lambda a: len(a.j("ls")))
for archive in archives:
    archive.stop()
if not is_shared:
    max((one.dir / "data/segments").iterdir()).unlink()

given = [one] if FAULT else archives
print("recover read:", rescue(given).said)
read = python_reader(given)
right = sum(read.files.get(f"{it.name}/rating.csv") == b"new" for it in gateways)
verdict(
    read.rc == 0 and right < len(gateways),
    f"the Python reader has the latest file of {right} of {len(gateways)} stations; {read.said}",
)
