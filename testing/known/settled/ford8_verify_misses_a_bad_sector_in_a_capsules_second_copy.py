"""`verify` passes a bad sector in the second copy of an outbox's capsule, and one later flipped bit loses the whole log.

The sector in which that copy begins also has the end of the spacer. `lone_copy` (store/src/outbox/capsules.rs) takes a spacer
that it cannot read for a log of an earlier version, which has no second copy. So it counts nothing, and mends nothing. The
same holds for every later damage to that copy, once one bit of the spacer has flipped.

That breaks P23, P9 and then B16, and is what the fix of gauge3 leaves. Right: the damage is reported and mended. The spacer's
header, or the offset of the capsule's first object, shows that there is a second copy. With --control the bad sector is the
one with the first copy.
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
first, second = [at for at, kind, _ in entries(log) if kind == 1]
early, late = (second, first) if FAULT else (first, second)
overwrite(log, early // 512 * 512, os.urandom(512))
verify, alerts = gauge.may("verify"), gauge.alerts()
gauge.stop()
flip(log, late + 1000)
radio.allow(mesh.A)
gauge.may("sync", "--timeout", "10s")
lost = [name for name, data in files.items() if mesh.ada.may("get", "--stale", f"gauge/{name}").out != data]
verdict(
    lost or verify.rc != 3,
    f"after a bad sector, verify exits {verify.rc} and the alerts are {alerts}; after a bit, {len(lost)} files are lost",
)
