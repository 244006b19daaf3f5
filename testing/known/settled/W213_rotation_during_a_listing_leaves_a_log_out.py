"""A log is rotated between a client's listing and its reads, or between two pages of a listing. All its rows, which
were confirmed long before, are left out with no warning. That breaks B14, P33, P50 and P56.

Right: the client gets those rows under some name, or an error or a warning.
"""

# Play: 5 s, race, s3_list_then_get

import warnings

from _known import *


def begin(moved_to):
    mesh = Mesh()
    log = mesh.logger / "level.csv"
    (mesh.logger / "battery.csv").write_bytes(rows(9000, 9010))
    (mesh.logger / "archive").mkdir()
    log.write_bytes(rows(1, 200))
    mesh.gauge.watch(mesh.logger)
    mesh.gauge.settle()

    def rotate():
        if FAULT:
            log.rename(mesh.logger / moved_to)
            log.write_bytes(rows(201, 203))
            mesh.gauge.settle()

    return mesh, rotate


def judge(files):
    lacking = set(rows(1, 200).splitlines()) - set(b"".join(files.values()).splitlines())
    return lacking, f"read {sorted(files)} with no error, and {len(lacking)} of 200 confirmed rows are in none"


def s3_list_then_get():
    mesh, rotate = begin("level.csv.1")
    s3 = serve_s3(mesh.ada)[0]
    keys = [it["Key"] for it in s3.list_objects_v2(Bucket="blindmesh", Prefix="gauge/")["Contents"]]
    rotate()
    try:
        return judge({key: s3.get_object(Bucket="blindmesh", Key=key)["Body"].read() for key in keys})
    except s3.exceptions.ClientError as error:
        return False, f"refused: {error}"


def s3_pages():
    mesh, rotate = begin("archive/level-1.csv")
    s3, keys = serve_s3(mesh.ada)[0], []
    try:
        for page in s3.get_paginator("list_objects_v2").paginate(
            Bucket="blindmesh", Prefix="gauge/", PaginationConfig={"PageSize": 1}
        ):
            keys or rotate()
            keys += [it["Key"] for it in page.get("Contents", [])]
        return judge({key: s3.get_object(Bucket="blindmesh", Key=key)["Body"].read() for key in keys})
    except s3.exceptions.ClientError as error:
        return False, f"refused: {error}"


def python_glob_then_read():
    mesh, rotate = begin("level.csv.1")
    files = filesystem(mesh.ada.start())
    import blindmesh

    warnings.simplefilter("error", blindmesh.Doubt)
    names = files.glob("gauge/level*.csv*")
    rotate()
    try:
        return judge({name: files.cat_file(name) for name in names})
    except (blindmesh.Doubt, blindmesh.NotWhole) as error:
        return False, f"refused: {error}"


def ls_pages():
    """`ls` is read slowly, as through `less`."""
    mesh, rotate = begin("archive/level-1.csv")
    mesh.gauge("put", "--wait", "--tar", "-", data=tar((f"c/{n:05}{'x' * 200}", b"%d" % n) for n in range(13_000)))
    mesh.ada.configure('keep = "catalog"')
    ls = spawn(mesh.ada.start().command("ls", "--names", "--json", "gauge/"), stdout=sp.PIPE, stderr=sp.PIPE)
    first = ls.stdout.readline()
    rotate()
    mesh.ada("ls", "--names", "gauge/l")
    sizes = {it["name"]: it["size"] for it in map(json.loads, [first, *ls.stdout]) if "/c/" not in it["name"]}
    words = ls.stderr.read()
    return ls.wait() == 0 and not words and len(
        rows(1, 200)
    ) not in sizes.values(), f"exit {ls.wait()}, stderr {words}, lists {sizes}; the log has {len(rows(1, 200))} bytes"


play(s3_list_then_get, s3_pages, python_glob_then_read, ls_pages)
