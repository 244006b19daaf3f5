"""With no link, a watched file is saved as a delta, and is then rotated, and a new file takes its name (not in
--control). Its base is retracted. The rotated file is never sent again, every `sync` exits 0, and `watch-delete`
deletes it, though it cannot be read by name. That breaks P4, P60, P63 and "it sends a watched file again"
(KNOWN-LIMITS, Deltas).

Right: it is sent again whole before it is deleted.
"""

# Play: 20 s, race

from _known import *

mesh = Mesh()
gauge, wrong, file = mesh.gauge, rows(1, 1500).replace(b"\n", b"\0"), mesh.logger / "table.bin"
radio, right = Firewall([gauge], mesh.A), wrong.replace(b",700,", b",7000,")
gauge.watch(mesh.logger, "--watch-finished-after", "8s", "--watch-delete")
(mesh.logger / "monday.bin").write_bytes(wrong)
gauge.settle()
radio.allow([])
file.write_bytes(right)
until(lambda: gauge.count("unreplicated"), "nothing is saved")
rotated = file.rename(mesh.logger / "tuesday.bin")
FAULT and file.write_bytes(os.urandom(50_000))
until(lambda: gauge.count("unreplicated") >= 2 + FAULT, "the rotation is not saved")
mesh.ada("retract", "gauge/monday.bin")
radio.allow(mesh.A)
syncs = [time.sleep(1) or gauge.may("sync", "--timeout", "30s").rc for _ in range(3)]
is_deleted = within(30, lambda: not rotated.exists())
read = mesh.ada.may("get", "gauge/tuesday.bin")
verdict(read.out != right, f"syncs exit {syncs}; deleted: {is_deleted}; alerts {gauge.alerts()}; get: {said(read)}")
