"""An upload that `curl -C` or the like resumes gets a 200, and the name then reads as only the file's last bytes, from
mid-row.

A logger sends its log by a presigned URL, and later only what is new, with `Content-Range`. HTTP says that a server
which cannot do that must answer 400 (RFC 9110, 14.5). The gateway ignores the header, and saves the piece as the whole
latest version.

It breaks P30 and P50. Right: the upload is refused, as `x-amz-write-offset-bytes` is. With --control the whole file is
sent again.
"""

# Play: 5 s, race

import http.client
import urllib.parse

from _mesh import FAULT, bm, csv, mesh, serve_s3, verdict

mesh()
url = urllib.parse.urlsplit(
    serve_s3("gauge").generate_presigned_url("put_object", {"Bucket": "blindmesh", "Key": "level.csv"})
)


def upload(body, headers={}):  # noqa: B006
    connection = http.client.HTTPConnection(url.netloc)
    connection.request("PUT", f"{url.path}?{url.query}", body, headers)
    return connection.getresponse().status


log = csv(0, 100).encode()
assert upload(log[:3000]) == 200
code = upload(log[3000:], {"Content-Range": f"bytes 3000-{len(log) - 1}/{len(log)}"}) if FAULT else upload(log)
bm("gauge", "sync")
read = bm("ada", "get", "gauge/level.csv").stdout
verdict(
    code == 200 and read != log,
    f"the upload got {code}, and the name reads as {len(read)} of {len(log)} bytes, from {read[:20]}",
)
