"""Keys with a tab or a line's end are listed out of order, so `StartAfter` skips them or repeats them. A delimiter
other than `/` matches inside the spelling of an odd key: the listing invents a folder, and hides keys that no listing
of that folder gives. S3.md says "odd keys work".

Right: each listing equals what a plain model of S3 gives, or such a key is refused. The control uses plain keys.
"""

from botocore.exceptions import ClientError

from ..mesh import Mesh
from ..outcome import FAULT, verdict
from ..s3 import start_s3

ODD = ["a\tz", "a\nz", "a b", "a//b", "a/./c", "d/", "d/e"]
PLAIN = ["a-z", "a.z", "a b", "a/b", "a/x.c", "d0", "d/e"]


def model(keys, Prefix, Delimiter="", StartAfter=""):
    entries = set()
    for key in (key for key in keys if key.startswith(Prefix)):
        at = key.find(Delimiter, len(Prefix)) if Delimiter else -1
        entries.add((key[: at + len(Delimiter)], "folder") if at >= 0 else (key, "key"))
    entries = sorted((it for it in entries if it[0] > StartAfter), key=lambda it: it[0].encode())
    return [name for name, kind in entries if kind == "key"], [name for name, kind in entries if kind == "folder"]


with Mesh() as mesh:
    mesh.usual()
    s3, keys, wrong = start_s3(mesh.admin), [], 0
    for key in ODD if FAULT else PLAIN:
        try:
            s3.put_object(Bucket="blindmesh", Key=f"admin/{key}", Body=b"1")
            keys.append(f"admin/{key}")
        except ClientError:
            pass
    asks = [{}, {"StartAfter": "admin/a\tz"}, {"StartAfter": "admin/a "}] + [
        {"Delimiter": it} for it in ["/", ".", " ", "0", "\t", "//"]
    ]
    for ask in asks if FAULT else [ask for ask in asks if "\t" not in ask.get("StartAfter", "")]:
        reply = s3.list_objects_v2(Bucket="blindmesh", Prefix="admin/", **ask)
        got = [it["Key"] for it in reply.get("Contents", [])], [it["Prefix"] for it in reply.get("CommonPrefixes", [])]
        if got != model(keys, "admin/", **ask):
            wrong += 1
            print(f"{ask}:\n  got    {got}\n  wanted {model(keys, 'admin/', **ask)}")
    verdict(not wrong, f"{wrong} of {len(asks)} listings are wrong")
