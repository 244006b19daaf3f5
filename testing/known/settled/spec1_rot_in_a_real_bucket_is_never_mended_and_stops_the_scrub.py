"""One bit rots on the disk under an archive's cold store. Garage and MinIO check their own blocks, so they give no
wrong bytes: HEAD succeeds, and a GET of that block fails, for good. The archive takes that for an outage of the bucket,
though the bucket serves every other object. So it never fetches a good copy, the mesh goes on counting three copies of
an object that has two, and the scrub waits at that block for ever. An object that the bucket loses afterwards is not
noticed either. A restart does not help.

That breaks P19 (rotten copies are replaced without help), P18 and the rule that the scrub checks everything.

Right: within many scrub intervals, both objects are whole again in the bucket or on the archive's disk. With --control
the first object is deleted too, in place of rotting. With --minio the bucket is MinIO, and otherwise Garage.
"""

# Play: 120 s, race

from _bucket import *

if "--minio" in sys.argv:
    p, key, secret, region = port(), "testing", "testing-only", "us-east-1"
    serve(
        "minio",
        installed("minio"),
        "server",
        "--quiet",
        "--address",
        f"127.0.0.1:{p}",
        ROOT / "gd",
        env=dict(
            MINIO_ROOT_USER=key, MINIO_ROOT_PASSWORD=secret, MINIO_UPDATE="off", MINIO_BROWSER="off", HOME=str(ROOT)
        ),
    )
    wait_for(p)
    time.sleep(1)
    client(p, key, secret, region).create_bucket(Bucket="cold")
else:
    p, key, secret, region, _ = garage()
# boto3 would take Garage's checksum of the parts' checksums for one of the bytes.
os.environ["AWS_RESPONSE_CHECKSUM_VALIDATION"] = "when_required"
s3 = boto3.Session().client(
    "s3", endpoint_url=f"http://127.0.0.1:{p}", aws_access_key_id=key, aws_secret_access_key=secret, region_name=region
)
env = dict(AWS_ENDPOINT=f"http://127.0.0.1:{p}", AWS_ACCESS_KEY_ID=key, AWS_SECRET_ACCESS_KEY=secret, AWS_REGION=region)


def restart():
    stop("a1")
    start("a1", "--cold-store", "s3://cold/river", "--hot-bytes", "0", "--scrub-interval", "5s", env=env)


def large():
    return [it["Key"] for it in s3.list_objects_v2(Bucket="cold").get("Contents", []) if "/large/" in it["Key"]]


def is_whole(name):
    if (ROOT / "a1/data/large" / name.rsplit("/")[-1]).exists():
        return True
    try:
        return len(s3.get_object(Bucket="cold", Key=name)["Body"].read()) > 20 << 20
    except Exception:
        return False


mesh()
for n in range(3):
    bm("gauge", "put", "--wait", "--name", f"film-{n}", "-", data=os.urandom(20 << 20))
restart()
if not within(60, lambda: len(large()) == 3 and not list((ROOT / "a1/data/large").glob("*"))):
    sys.exit(print("nothing moves") or 2)
names = large()
if not all(map(is_whole, names)):
    sys.exit(print("the bucket cannot be read") or 2)
if FAULT:
    block = min(
        it
        for it in (ROOT / "gd").rglob("*")
        if it.is_file() and it.stat().st_size > 500_000 and ".minio.sys" not in str(it)
    )
    with open(block, "r+b") as file:
        file.seek(300_000)
        byte = file.read(1)[0]
        file.seek(300_000)
        file.write(bytes([byte ^ 1]))
else:
    s3.delete_object(Bucket="cold", Key=names[0])
rotten = [it for it in names if not is_whole(it)] if FAULT else names[:1]
if len(rotten) != 1:
    sys.exit(print("the rot should spoil one object, and spoilt", rotten) or 2)
within(30, lambda: alerts())
lost = next(it for it in names if it not in rotten)
s3.delete_object(Bucket="cold", Key=lost)


def mended():
    time.sleep(2)
    return is_whole(lost) and is_whole(rotten[0])


patience = int(os.environ.get("PATIENCE_S", 35))
if not within(patience, mended):
    restart()
    within(patience, mended)
first, second, other = is_whole(rotten[0]), is_whole(lost), status("a2")
verdict(
    not (first and second),
    f"the first object is whole again: {first}; the one that was lost later: {second}; another archive counts objects by copies as "
    f"{other['copies']}, with the alerts {[it['code'] for it in other['alerts']]}; the archive has found {status('a1')['counters']['damaged']} damaged",
)
