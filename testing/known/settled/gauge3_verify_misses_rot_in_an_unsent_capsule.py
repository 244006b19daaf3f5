"""`verify` finds no damage in a copy of an outbox's capsule, nothing mends it, and a second flipped bit loses a whole log.

A log has its capsule twice, and parity leaves both out for that reason. But `read_capsule` (store/outbox/scan.rs) takes the
first copy that is intact, and counts nothing, and neither `verify::outbox` nor the scrub looks at the other. So the first
flipped bit stays, with no alert, for as long as the files wait. A later one in the other copy loses every file under that
capsule, though `verify` has passed between the two.

That breaks P23 (`verify` checks every byte that a node holds, and exits 3 if any is damaged), P9 (rot in unsent data is
never silent) and then B16. It would be right to report the first damage, and write that copy again from the other, as is
done for an object's second copy. The control has no damage.
"""

# Play: 10 s, steady

from _known import *

mesh = Mesh()
gauge, radio = mesh.gauge, Firewall([mesh.gauge], [])
files = {f"{number}.bin": os.urandom(900) for number in range(12)}
gauge.start()
for name, data in files.items():
    gauge.put(name, data)
(log,) = gauge.dir.glob("data/outbox/[0-9]*-*")
first, second = [at + length // 2 for at, kind, length in entries(log) if kind == 1]
FAULT and flip(log, first, keeps_parity=True)
verify, alerts = gauge.may("verify"), gauge.alerts()
gauge.stop()
FAULT and flip(log, second, keeps_parity=True)
radio.allow(mesh.A)
gauge.may("sync", "--timeout", "10s")
lost = [name for name, data in files.items() if mesh.ada.may("get", "--stale", f"gauge/{name}").out != data]
verdict(
    lost or FAULT and verify.rc != 3,
    f"after one flipped bit, verify exits {verify.rc} and the alerts are {alerts}; after two, {len(lost)} files are lost",
)
