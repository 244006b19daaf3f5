"""A logger uploads to its gateway's S3, and its clock is twenty minutes behind the gateway's. Every upload gets 403
RequestTimeTooSkewed.

It is what the fix of spec7 leaves, and breaks P29 and P98. Right: the upload is saved.
With --control the two clocks differ by one minute.
"""

# Play: 10 s, steady

import glob

from _known import *

(shim,) = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
mesh = Mesh()
mesh.gauge.env = {
    "LD_PRELOAD": shim,
    "FAKETIME": "+20m" if FAULT else "+1m",
    "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    "NO_FAKE_STAT": "1",
}
s3, refusals = serve_s3(mesh.gauge)[0], []
for n in range(5):
    try:
        s3.put_object(Bucket="blindmesh", Key=f"{n}.csv", Body=rows(n, n))
    except s3.exceptions.ClientError as error:
        refusals.append(error.response["Error"]["Code"])
mesh.gauge.settle(3)
alerts = mesh.gauge.alerts()
verdict(refusals, f"of five uploads, {len(refusals)} are refused with {set(refusals)}; alerts {alerts}")
