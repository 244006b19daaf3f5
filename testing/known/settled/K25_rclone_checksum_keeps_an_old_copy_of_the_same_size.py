"""A name comes to have other bytes of the same length. `rclone copy --checksum` once exited 0, and kept the old copy. That broke P50.

Right: it fetches what the name reads as now, whether that was put, written by a logger, or is back since a forgery was retracted.
It fetches nothing again after that.
"""

# Play: 30 s, steady

from _known import *

mesh = Mesh()
gauge, out = mesh.gauge, mesh.root / "out"
gauge.watch(mesh.logger, "--watch-logs", "declared.csv")
mesh.ada.configure('s3-despite = ["retracted", "folded"]')
_, url, keys = serve_s3(mesh.ada)
env = {key: it for key, it in os.environ.items() if "proxy" not in key.lower() and key != "AWS_CA_BUNDLE"}
env |= dict(
    HOME=str(mesh.root),
    AWS_EC2_METADATA_DISABLED="true",
    RCLONE_S3_PROVIDER="Other",
    RCLONE_S3_ENDPOINT=url,
    RCLONE_S3_ACCESS_KEY_ID=keys["access_key"],
    RCLONE_S3_SECRET_ACCESS_KEY=keys["secret_key"],
)


def copy():
    gauge("sync")
    sp.run(["rclone", "copy", "--checksum", ":s3:blindmesh/gauge", out], env=env, check=True)


def write(value):
    files = {"put.txt": value, "state.bin": b"\0" + value, "declared.csv": b"level\n" + value + b"\n"}
    gauge.put("put.txt", value)
    assert gauge.deliver(mesh.logger / "state.bin", files["state.bin"])
    assert gauge.deliver(mesh.logger / "declared.csv", files["declared.csv"])
    return files


write(b"1.42")
gauge.put("forged.txt", b"true")
forgery = gauge.put("forged.txt", b"fake")
copy()
wanted = write(b"9.99" if FAULT else b"10.99")
if FAULT:
    mesh.ada("retract", forgery)
    wanted["forged.txt"] = b"true"
copy()
old = [name for name, data in wanted.items() if (out / name).read_bytes() != data]
changes = lambda: {it: it.stat().st_ctime_ns for it in out.iterdir()}
before = changes()
copy()
verdict(old or changes() != before, f"old copies: {old}; a further run fetches files again: {changes() != before}")
