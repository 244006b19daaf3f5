"""Three files are each in the folder for fifteen looks, while a large file that keeps being edited is packed.

Right: they are saved. With --control the large file is not edited.
"""

# Play: 100 s, race

from _known import *

mesh = Mesh()
samples, sound = bytearray(random.randbytes(15_000_000)), mesh.logger / "sound.raw"
samples[1::2] = samples[1::2].translate(bytes(range(4)) * 64)
mesh.gauge.watch(mesh.logger, "--hold-back", "*.raw")
sound.write_bytes(samples)
for n in range(3):
    time.sleep(1)
    FAULT and overwrite(sound, len(samples) - 10, b"%04d" % n)
    time.sleep(1)
    (mesh.logger / f"alarm{n}.csv").write_bytes(rows(10 * n, 10 * n + 5))
    time.sleep(3)
    (mesh.logger / f"alarm{n}.csv").unlink()
sync = mesh.gauge.may("sync", "--allow-held-back", "--timeout", "200s", limit=210)
assert sync.rc == 0, sync.err
saved = [it["name"] for it in mesh.ada.j("ls", "--names", "gauge/alarm", ok=False)]
verdict(len(saved) < 3, f"of three short-lived files, {saved} are saved; alerts {mesh.gauge.alerts()}")
