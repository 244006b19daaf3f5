"""An undeclared recording of 40 MB is packed from the logger's own file, and is overwritten meanwhile. That state is in no version,
though an alert says so. That breaks P58.

Right: it is a version. With --control it is a declared log.
"""

# Play: 40 s, race

from _known import *

mesh = Mesh()
recording, first = mesh.logger / "latest.raw", b"\1\2\0\3" * 2000 + noise(40_000_000).replace(b"\n", b"\0")
mesh.gauge.configure(f'watch = "{mesh.logger}"\nwatch-interval = "200ms"' + '\nwatch-logs = ["*.raw"]' * (not FAULT))
recording.write_bytes(first)
mesh.gauge.start()
time.sleep(2.5)
recording.write_bytes(b"\4\5\0\6" * 1000)
mesh.gauge.settle(2)
sizes = [it["size"] for it in mesh.ada.j("ls", "--versions", "gauge/")]
verdict(len(first) not in sizes, f"the versions have {sizes} bytes, and the alerts are {mesh.gauge.alerts()}")
