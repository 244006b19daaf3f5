"""A logger overwrites two names. An S3 client that reads a pattern would miss their earlier files, and see no warning.

Right: each has one further key, on whichever page it falls, whose read is refused. The names themselves read, and
`settle` with a pattern ends that for just the names that it matches.
"""

# Play: 15 s, steady

from _known import *

mesh = Mesh()
mesh.gauge.watch(mesh.logger)
for number in range(3):
    for name in "latest.jpg", "latest.jpg.1", "state":
        (mesh.logger / "new.tmp").write_bytes(data := b"\xff\xd8\0" + noise(3000))
        (mesh.logger / "new.tmp").rename(mesh.logger / name)
    until(lambda: mesh.gauge.settle() and mesh.ada.may("get", "gauge/state").out == data, "nothing is saved")
s3, *_ = serve_s3(mesh.ada)


def status_of(key):
    try:
        return s3.get_object(Bucket="blindmesh", Key=key)["ResponseMetadata"]["HTTPStatusCode"]
    except s3.exceptions.ClientError as error:
        return error.response["ResponseMetadata"]["HTTPStatusCode"]


def expect(*refused):
    expected = dict.fromkeys(["latest.jpg", "latest.jpg.1", "state"], 200) | dict.fromkeys(refused, 409)
    for size in 1, 2, 1000:
        pages = s3.get_paginator("list_objects_v2").paginate(Bucket="blindmesh", PaginationConfig={"PageSize": size})
        found = [(it["Key"].removeprefix("gauge/"), status_of(it["Key"])) for it in pages.search("Contents")]
        if found != sorted(expected.items()):
            verdict(True, f"pages of {size} give {found}, and not {expected}")


expect("latest~earlier.jpg", "latest~earlier.jpg.1", "state~earlier")
assert s3.head_object(Bucket="blindmesh", Key="gauge/state~earlier")["ContentLength"] > 0
mesh.ada("settle", "gauge/latest.jpg")
expect("latest~earlier.jpg.1", "state~earlier")
mesh.ada("settle", "*/*")
expect()
is_quiet = is_silent(mesh.ada.may("ls", "gauge/")) and status_of("gauge/state~earlier") == 404
mesh.ada("settle", "--undo", "*/st*")
expect("state~earlier")
verdict(not is_quiet or mesh.ada.may("settle", "gauge/none*").rc != 1, f"quiet once settled: {is_quiet}")
