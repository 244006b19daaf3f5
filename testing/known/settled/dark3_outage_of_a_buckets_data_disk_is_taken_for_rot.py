"""A short outage of a bucket's data disk is taken for rot, and the archive withholds the intact file after it has
ended.

Garage's data folder is away for 25 s, as when it is unmounted. Garage keeps small objects such as the landmark, and
all sizes, with its metadata, so it still gives those. One read meanwhile makes the archive raise `damaged`, not
`cold_store_down`. When the disk is back, the archive still refuses the file, until it is restarted. The other two
archives are dark, so the file cannot be read.

That breaks P28 and B3. Right: the file is read once the bucket is back. With --control Garage is frozen instead.
"""

# Play: 60 s, race

from _bucket import *

p, key, secret, region, _ = garage()
os.environ["AWS_RESPONSE_CHECKSUM_VALIDATION"] = "when_required"
os.environ.update(
    AWS_ENDPOINT=f"http://127.0.0.1:{p}", AWS_ACCESS_KEY_ID=key, AWS_SECRET_ACCESS_KEY=secret, AWS_REGION=region
)
mesh()
cold(p, key, secret, region)
film = os.urandom(20 << 20)
bm("gauge", "put", "--wait", "--name", "film", "-", data=film)
if not within(60, lambda: not list((ROOT / "a1/data/large").glob("*"))):
    sys.exit(2)
stop("a2"), stop("a3")
cold(p, key, secret, region)


def reads(seconds):
    try:
        return bm("ada", "get", "--stale", "gauge/film", check=False, timeout=seconds).stdout == film
    except subprocess.TimeoutExpired:
        return False


os.rename(ROOT / "gd", ROOT / "away") if FAULT else RUNNING["garage"].send_signal(signal.SIGSTOP)
reads(25)
if FAULT:
    shutil.rmtree(ROOT / "gd", ignore_errors=True)
os.rename(ROOT / "away", ROOT / "gd") if FAULT else RUNNING["garage"].send_signal(signal.SIGCONT)
s3 = client(p, key, secret, region)
for it in s3.list_objects_v2(Bucket="cold")["Contents"]:
    if len(s3.get_object(Bucket="cold", Key=it["Key"])["Body"].read()) != it["Size"]:
        sys.exit(2)
is_read = within(int(os.environ.get("PATIENCE", 60)), lambda: reads(30))
verdict(
    not is_read,
    f"the bucket gives every byte again; the file is read: {is_read}; alerts: {[it[:70] for it in alerts()]}",
)
