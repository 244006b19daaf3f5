"""An S3 listing of several pages leaves out a file that is renamed onto an earlier page, with no error, if any name under its prefix is
not UTF-8. A logger's `Température.csv` in Latin-1 is enough. Both of the calls that list objects do so.

It breaks P50, and S3.md's "a page gets a 503 if a file has moved onto an earlier page". The cause is `Bucket::browse` in
frontends/src/s3/list.rs. Beside an escaped name it reads all names afresh, with no seam, and `KeyedPage::into_page` gives none.
Right: the second page is refused, as it is if that name is in UTF-8 (--control).
"""

# Play: 15 s, steady

from _known import *

mesh = Mesh()
s3 = serve_s3(mesh.ada)[0]
for number, name in enumerate("bcde"):
    append(mesh.logger / f"{name}.csv", rows(10 * number, 10 * number + 5))
append(os.fsencode(mesh.logger) + "/température.csv".encode("latin-1" if FAULT else "utf-8"), rows(100, 105))
mesh.gauge.watch(mesh.logger)
mesh.gauge.settle()
missed = {}
for call, old, new in ("list_objects_v2", "e.csv", "a.csv"), ("list_objects", "d.csv", "0.csv"):
    pages = iter(s3.get_paginator(call).paginate(Bucket="blindmesh", Prefix="gauge/", PaginationConfig={"PageSize": 2}))
    files = next(pages)["Contents"]
    (mesh.logger / old).rename(mesh.logger / new)
    mesh.gauge.settle()
    with suppress(s3.exceptions.ClientError):
        keys = [it["Key"] for it in files + [it for page in pages for it in page["Contents"]]]
        if len(keys) < 5:
            missed[call] = keys
verdict(missed, f"of five files, these listings had only four, with no error: {missed}")
