"""A cold store loses one small object, the marker called `blindmesh`. It is the oldest there, and the one that a copy
by size or age leaves out. All the archive's data is still in the bucket, and is served. But the archive never writes
the marker again, even at a restart. So it moves no more files, until its disk is full, and `cold_store_down` stands for
good. No document names the marker's cure.

That breaks the rule that single objects that the bucket loses are fetched again and P20.

Right: the archive sees that its files are there, and goes on moving. With --control the bucket loses an object of data.
"""

# Play: 65 s, race

from _bucket import *

p, key, secret, region, _ = garage()
s3 = client(p, key, secret, region)


def moves(name, seconds):
    bm("gauge", "put", "--wait", "--name", name, "-", data=os.urandom(20 << 20))
    return within(seconds, lambda: not list((ROOT / "a1/data/large").glob("*")))


mesh()
cold(p, key, secret, region)
if not (moves("film-0", 60) and moves("film-1", 60)):
    sys.exit(print("nothing moves") or 2)
names = [it["Key"] for it in s3.list_objects_v2(Bucket="cold")["Contents"]]
s3.delete_object(
    Bucket="cold", Key=next(it for it in names if (it.endswith("/blindmesh") if FAULT else "/large/" in it))
)
goes_on = moves("film-2", 20) or cold(p, key, secret, region) or moves("film-3", 30)
verdict(not goes_on, f"later files move: {goes_on}; the archive's alerts: {[it[:170] for it in alerts()]}")
