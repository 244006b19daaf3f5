"""A gateway's page and /healthz, which need no login, showed the name of a file that had raised `sent_whole`. That broke P71.

Right: they show the alert, and only `status` on the gateway has the name. So it is for a watched file that cannot be saved.
"""

# Play: 10 s, steady

import http.client
import os

import boto3

from ..mesh import Mesh, alerts, free_address
from ..outcome import expect, setup, until, verdict


def fetch(path):
    line = http.client.HTTPConnection(dashboard)
    line.request("GET", path)
    return line.getresponse().read().decode()


with Mesh() as mesh:
    [gauge] = mesh.usual()
    s3, dashboard, logger = free_address(), free_address(), mesh.folder()
    (logger / "otter-holt-link.csv").symlink_to(mesh.root)
    gauge.start("--s3", s3, "--http", dashboard, "--watch", logger)
    keys = gauge.lines("s3-credentials")[0]
    login = {"aws_access_key_id": keys["access_key"], "aws_secret_access_key": keys["secret_key"]}
    client = boto3.client("s3", endpoint_url=f"http://{s3}", region_name="us-east-1", **login)
    for _ in range(2):
        client.put_object(Bucket=keys["bucket"], Key="otter-holt.db", Body=os.urandom(300_000))
    until(lambda: {"sent_whole", "watch_unsaved"} <= set(alerts(gauge)), "the alerts are not raised")
    setup("otter-holt.db" in str(gauge.status()), "the status does not name the file")

    for path in ["/", "/healthz", "/metrics", "/?machine=gauge"]:
        expect("otter-holt" not in fetch(path), f"{path} names a file")
    verdict("sent_whole" in fetch("/healthz"), "the alert is not shown")
