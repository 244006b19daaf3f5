"""While large files come as fast as they are packed, one whose name sorts after theirs never has its turn, and `sync`
never ends. 3246982c saved it, though its `sync` hung too. That breaks P4 and P98, and "it is saved once two looks
find it unchanged" (WATCHING.md).

Right: the older files go first, and `sync` ends once those that it began with are confirmed. In --control no more
files come.
"""

# Play: 90 s, race

from _known import *

mesh = Mesh()
gauge, samples = mesh.gauge, rows(1, 200_000).replace(b"\n", b"\0")


def record(name):
    (mesh.root / "staged").write_bytes(samples.translate(bytes([0] + random.sample(range(1, 256), 255))))
    (mesh.root / "staged").rename(mesh.logger / name)


gauge.watch(mesh.logger)
gauge.settle()
for name in "audio000.raw", "audio001.raw", "audio002.raw", "survey.raw":
    record(name)
sync, count = spawn(gauge.command("sync", "--timeout", "300s"), stdout=sp.DEVNULL, stderr=sp.PIPE), 3
# It is given up by a count of files. The timeout makes a hang a verdict, where the runner would only try again.
while sync.poll() is None and count < 11:
    if FAULT and gauge.count("held") > count - 3:
        record(f"audio{count:03}.raw")
        count += 1
    time.sleep(0.1)
sync.kill(), sync.wait()
names = [it["name"] for it in mesh.ada.j("ls", "gauge/", ok=False)]
verdict(
    sync.returncode or "gauge/survey.raw" not in names,
    f"sync exits {sync.returncode}, {sync.stderr.read()[:90]}; {len(names)} files have arrived; survey.raw: {'gauge/survey.raw' in names}; alerts {gauge.alerts()}",
)
