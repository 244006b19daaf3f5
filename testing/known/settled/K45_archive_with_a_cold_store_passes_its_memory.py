"""An archive has all its data in a bucket. It scrubs that, takes more uploads, and refills other archives. Its memory grows far
beyond what its cache of 64 MiB and its other bounds add up to.

That breaks P111. The cause was that glibc gave each of its threads a heap, which stayed at its own peak. Right: the bucket costs
the archive no more than that cache, the fetches under way and a few parts, which is 112 MiB. With --control it has no bucket.
"""

# Play: 30 s, steady

from _bucket import *

ROOM_KIB = 112 << 10


def peak_kib(node):
    return int(Path(f"/proc/{RUNNING[node].pid}/status").read_text().split("VmHWM:")[1].split()[0])


p, key, secret, region, _ = garage()
mesh(archives=3)
stop("a1")
keys = dict(AWS_ENDPOINT=f"http://127.0.0.1:{p}", AWS_ACCESS_KEY_ID=key, AWS_SECRET_ACCESS_KEY=secret, AWS_REGION=region)
start("a1", "--scrub-interval", "3s", *FAULT * ["--cold-store", "s3://cold/river", "--hot-bytes", "0"], env=keys)
for turn in range(6):
    for n in range(3):
        bm("gauge", "put", "--wait", "--name", f"film-{turn}-{n}", "-", data=os.urandom((9 + 4 * n) << 20))
    if not within(100, lambda: not FAULT or not list((ROOT / "a1/data/large").glob("*"))):
        sys.exit(print("the files did not go") or 2)
    bm("a1", "verify")
    print(peak_kib("a1") >> 10, peak_kib("a2") >> 10)
more = peak_kib("a1") - peak_kib("a2")
verdict(more > ROOM_KIB, f"it took {peak_kib('a1') >> 10} MiB, and one with no bucket {peak_kib('a2') >> 10}")
