"""A large file that grows between two of its turns is then packed in one go, and the gateway makes no look meanwhile.
A file that is in the folder for fifteen looks' time is never saved, and nothing says so.

It breaks P58 and P64. Right: that file is saved. With --control the large file does not grow.
"""

# Play: 80 s, race

from _known import *

mesh = Mesh()
samples, sound = bytearray(random.randbytes(15_000_000)), mesh.logger / "sound.raw"
samples[1::2] = samples[1::2].translate(bytes(range(4)) * 64)
mesh.gauge.watch(mesh.logger, "--hold-back", "*.raw")
sound.write_bytes(samples)
for n in range(3):
    time.sleep(1)
    append(sound, samples[: 1000 * FAULT])
    (mesh.logger / f"alarm{n}.csv").write_bytes(rows(10 * n, 10 * n + 5))
    time.sleep(3)
    (mesh.logger / f"alarm{n}.csv").unlink()
sync = mesh.gauge.may("sync", "--allow-held-back", "--timeout", "200s", limit=210)
assert sync.rc == 0, sync.err
saved = [it["name"] for it in mesh.ada.j("ls", "--names", "gauge/alarm", ok=False)]
verdict(len(saved) < 3, f"of three short-lived files, {saved} are saved; alerts {mesh.gauge.alerts()}")
