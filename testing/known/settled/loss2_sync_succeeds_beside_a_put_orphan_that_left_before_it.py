"""`sync` exits 0 beside a file that was put as a delta of a retracted version, if the running node has sent it before
the `sync` begins. The file cannot be read by name, and nobody is told. That breaks P4, and "`put --wait` and `sync`
fail, and say so" (KNOWN-LIMITS, Deltas).

Right: one `sync` fails, as it does if it begins before the link returns (--control).
"""

# Play: 20 s, race

from _known import *

mesh = Mesh()
gauge, file = mesh.gauge, mesh.root / "table.bin"
radio = Firewall([gauge], mesh.A)
file.write_bytes(os.urandom(400_000))
wrong = gauge.start().j("put", "--wait", file)[0]["id"]
radio.allow([])
mesh.ada("retract", wrong)
overwrite(file, 100_000, b"the correction")
gauge("put", file)
if FAULT:
    radio.allow(mesh.A)
    until(lambda: not gauge.count("unreplicated"), "it is not sent")
    time.sleep(3)
else:
    threading.Timer(2, radio.allow, [mesh.A]).start()
syncs = [gauge.may("sync", "--timeout", "60s") for _ in range(2)]
read = mesh.ada.may("get", "gauge/table.bin")
verdict(
    all(map(is_silent, syncs)) and read.out != file.read_bytes(),
    f"syncs exit {[it.rc for it in syncs]}; alerts {gauge.alerts()}; get: {said(read)}",
)
