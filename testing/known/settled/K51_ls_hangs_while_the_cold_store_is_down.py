"""Every archive has moved a station's batches to a bucket, which is down. The archives know that, but a new laptop's
`ls` says nothing for minutes. That breaks P14 and P28.

Right: it exits 3 within a minute or so.
"""

# Play: 100 s, race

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
mesh.gauge.start("--no-compress")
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
FAULT and bucket.kill()
began = time.monotonic()
ls = spawn(mesh.ada.command("ls", "gauge/"), stdout=sp.DEVNULL, stderr=open(mesh.root / "words", "wb"))
within(int(os.environ.get("PATIENCE_S", 90)), lambda: ls.poll() is not None)
verdict(
    ls.poll() is None,
    f"after {time.monotonic() - began:.0f} s, ls has exit {ls.poll()} and has said {(mesh.root / 'words').read_text()[:200]!r}; an archive's alerts: {mesh.A[0].alerts()}",
)
