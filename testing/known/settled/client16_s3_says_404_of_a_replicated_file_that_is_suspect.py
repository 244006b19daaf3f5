"""S3 answers 404, with no `x-blindmesh-doubt`, for a replicated file whose only version is suspect.

A stolen gateway is removed with a cut-off that is on the safe side, so its last honest day awaits `vouch`. A listing of
that name is refused with 503, and Python raises NotWhole. But GET and HEAD say that there is no such key, and `get`
exits 1 as for a name that was never saved. A script that asks for each day, and skips the days that do not exist, goes
on with one missing.

It breaks S3.md ("A 404 is given only when it is certain that there is no such file"; "Every doubt is named in the
header"), P32 and P51. Right: 409 or 503, or a HEAD that describes it as doubtful. With --control the admin has vouched
for it.
"""

# Play: 10 s, steady

from _client import put
from _mesh import FAULT, bm, mesh, serve_s3, verdict

mesh()
s3 = serve_s3()
ids = [put(f"0{day}.csv", b"%d\n" % day) for day in (1, 2, 3)]
bm("ada", "remove", "gauge", "--yes", "--trust-through", ids[1])
if not FAULT:
    bm("ada", "vouch", "gauge", "--trust-through", ids[2])


def ask(call):
    try:
        answer = call(Bucket="blindmesh", Key="gauge/03.csv")
    except s3.exceptions.ClientError as error:
        answer = error.response
    return answer["ResponseMetadata"]["HTTPStatusCode"], answer["ResponseMetadata"]["HTTPHeaders"].get(
        "x-blindmesh-doubt"
    )


get, head, code = ask(s3.get_object), ask(s3.head_object), bm("ada", "get", "gauge/03.csv", check=False).returncode
verdict(404 in (get[0], head[0]), f"(status, doubt): GET {get}, HEAD {head}; `get` exits {code}")
