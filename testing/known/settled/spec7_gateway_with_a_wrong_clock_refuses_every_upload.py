"""A logger uploads to its gateway's S3 over a cable, as S3.md allows. The gateway's clock is twenty minutes slow, as it
is after a power cut on a machine with no battery and no link. It refuses every upload with 403 RequestTimeTooSkewed,
and raises no alert: `status --check` exits 0.

That breaks P29 (no rule depends on a clock being right), and P98 (whatever keeps data from being saved is an alert).

Right: the upload is saved, or at least the gateway raises an alert. With --control the gateway's clock is one minute
slow.
"""

# Play: 10 s, race

import glob

import boto3
from _mesh import *

shims = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
if not shims:
    sys.exit(print("libfaketime is not installed") or 2)
mesh()
number = port()
start(
    "gauge",
    "--s3",
    number,
    env=dict(
        LD_PRELOAD=shims[0], FAKETIME="-20m" if FAULT else "-1m", FAKETIME_DONT_FAKE_MONOTONIC="1", NO_FAKE_STAT="1"
    ),
)
keys = json.loads(bm("gauge", "s3-credentials", "--json").stdout)
s3 = boto3.client(
    "s3",
    endpoint_url=f"http://127.0.0.1:{number}",
    region_name="us-east-1",
    aws_access_key_id=keys["access_key"],
    aws_secret_access_key=keys["secret_key"],
)
answers = []
for n in range(5):
    try:
        answers.append(
            s3.put_object(Bucket="blindmesh", Key=f"{n}.csv", Body=csv(n, 1))["ResponseMetadata"]["HTTPStatusCode"]
        )
    except s3.exceptions.ClientError as error:
        answers.append(error.response["Error"]["Code"])
settle(3)
check = bm("gauge", "status", "--check", check=False)
verdict(
    set(answers) != {200} and not check.returncode,
    f"five uploads are answered {set(answers)}; status --check exits {check.returncode}, with the alerts {status('gauge')['alerts']}",
)
