"""One old part of a station is retracted, and lies in a bucket that is down. A read of today's file, which every archive has on its
disk, then says nothing for over a minute. That breaks P14 and P28.

The cause is `Sources::rows` in reader/src/returns/copies.rs, which fetches every retracted part before any read, with no deadline of its own.
Right: the file comes at once. With --control nothing is retracted.
"""

# Play: 90 s, race

import boto3
from _known import *

mesh = Mesh()
port, env = next(PORTS), {key: it for key, it in os.environ.items() if "proxy" not in key.lower()}
os.environ.clear()
os.environ.update(
    env,
    AWS_ENDPOINT=f"http://127.0.0.1:{port}",
    AWS_ACCESS_KEY_ID="testing",
    AWS_SECRET_ACCESS_KEY="testing-only",
    AWS_REGION="us-east-1",
    AWS_ALLOW_HTTP="true",
)
minio = dict(
    MINIO_ROOT_USER="testing",
    MINIO_ROOT_PASSWORD="testing-only",
    MINIO_UPDATE="off",
    MINIO_BROWSER="off",
    HOME=str(mesh.root),
)
bucket = spawn(
    [installed("minio"), "server", "--quiet", "--address", f"127.0.0.1:{port}", mesh.root / "bucket"],
    env=env | minio,
    stdout=sp.DEVNULL,
    stderr=sp.DEVNULL,
)
until(lambda: socket.socket().connect_ex(("127.0.0.1", port)) == 0, "the bucket does not start")
boto3.client(
    "s3",
    endpoint_url=f"http://127.0.0.1:{port}",
    region_name="us-east-1",
    aws_access_key_id="testing",
    aws_secret_access_key="testing-only",
).create_bucket(Bucket="cold")
mesh.gauge.watch(mesh.logger, "--no-compress")
append(mesh.logger / "old.csv", rows(1, 1000))
mesh.gauge.settle(2)
bad = next(it["id"] for it in mesh.ada.j("ls", "--objects", "gauge/old.csv") if it["size"])
while len(list(mesh.A[0].dir.glob("data/segments/*"))) < 2:
    mesh.gauge("put", "--wait", "--tar", "-", data=tar((os.urandom(6).hex(), os.urandom(30_000)) for _ in range(300)))
for archive in mesh.A:
    archive.restart("--cold-store", "s3://cold/river", "--hot-bytes", "0")
until(
    lambda: all(
        list(it.dir.glob("data/cold-segments/*")) and len(list(it.dir.glob("data/segments/*"))) < 2 for it in mesh.A
    ),
    "nothing moves",
)
mesh.settle()
FAULT and mesh.ada("retract", bad)
append(mesh.logger / "new.csv", rows(2000, 2010))
mesh.gauge.settle(2)
mesh.ada("ls", "gauge/")
mesh.settle()
bucket.kill()
for archive in mesh.A:
    archive.restart("--cold-store", "s3://cold/river", "--hot-bytes", "0")
mesh.ada.may("sync", "--timeout", "10s")
get = spawn(mesh.ada.command("get", "gauge/new.csv"), stdout=sp.DEVNULL, stderr=sp.DEVNULL)
within(25, lambda: get.poll() is not None)
verdict(get.poll() != 0, f"after up to 25 s, get has exit {get.poll()}")
