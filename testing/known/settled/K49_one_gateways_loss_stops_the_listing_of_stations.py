"""One gateway reports a loss, and S3 then refuses even the list of stations, so no client can walk to the others.

Right: the stations are listed, with the one that has the loss though none of its files has arrived. Only its own listing is refused.
"""

# Play: 5 s, race

from _known import *

mesh = Mesh()
(weir,), gauge = mesh.enrol("gateway", ["weir"]), mesh.gauge
mesh.settle()
weir.put("level.txt", b"1", "--wait")
gauge.put("level.txt", noise(9000))
FAULT and rot_unsent(gauge)
gauge.start()
until(lambda: gauge.may("sync") and mesh.ada.may("get", "gauge/level.txt").rc == 3 * FAULT, "the loss is not reported")
s3 = serve_s3(mesh.ada)[0]


def listed(prefix):
    try:
        page = s3.list_objects_v2(Bucket="blindmesh", Prefix=prefix, Delimiter="/")
    except s3.exceptions.ClientError as error:
        return error.response["ResponseMetadata"]["HTTPStatusCode"]
    return [it["Prefix"] for it in page.get("CommonPrefixes", [])] + [it["Key"] for it in page.get("Contents", [])]


found = [listed(it) for it in ("", "gauge/", "weir/")]
verdict(found != [["gauge/", "weir/"], 503 if FAULT else ["gauge/level.txt"], ["weir/level.txt"]], f"S3 lists {found}")
