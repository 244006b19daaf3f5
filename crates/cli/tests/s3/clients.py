"""The tests of main.rs, which starts a mesh and then runs: clients.py TEST MESH_AS_JSON."""

import base64
import contextlib
import email.utils
import hashlib
import hmac
import http.client
import io
import itertools
import json
import os
import random
import select
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
import urllib.error
import urllib.parse
import urllib.request
import zlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import boto3
from boto3.s3.transfer import TransferConfig
from botocore.auth import SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.config import Config
from botocore.credentials import Credentials
from botocore.exceptions import ClientError, ReadTimeoutError

MESH = json.loads(sys.argv[2])
NODES = MESH["nodes"]
BUCKET = NODES["analyst-0"]["s3"]["bucket"]
MIB = 1 << 20


def blindmesh(node, *args):
    command = [MESH["binary"], "--dir", NODES[node]["dir"], "--json", *args]
    return [json.loads(line) for line in subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout.splitlines()]


def settle():
    for node in sorted(NODES, reverse=True):
        if NODES[node]["s3"]:
            blindmesh(node, "sync")


def client(node, signature="s3v4", read_timeout=60, **instead):
    s3 = NODES[node]["s3"] | instead
    config = Config(signature_version=signature, read_timeout=read_timeout, retries={"total_max_attempts": 1})
    keys = {"aws_access_key_id": s3["access_key"], "aws_secret_access_key": s3["secret_key"]}
    return boto3.client("s3", "us-east-1", endpoint_url=s3["url"], config=config, **keys)


@contextlib.contextmanager
def started(node, *flags):
    run = [MESH["binary"], "--dir", NODES[node]["dir"], "--json", "run", "--s3=0", "--until-stdin-closes", *flags]
    with subprocess.Popen(run, stdin=subprocess.PIPE, stderr=subprocess.PIPE) as process:
        yield client(node, url=next(line["url"] for line in map(json.loads, process.stderr) if "url" in line))


def restarted_analyst(*flags):
    os.kill(NODES["analyst-0"]["pid"], signal.SIGKILL)
    return started("analyst-0", *flags)


def refusal(call, **arguments):
    try:
        call(**{"Bucket": BUCKET} | arguments)
    except ClientError as error:
        return error.response["Error"]["Code"]
    raise AssertionError(f"{call} allowed {arguments}")


def doubt(reply):
    return reply["ResponseMetadata"]["HTTPHeaders"].get("x-blindmesh-doubt")


def send(url, body=None, headers=None, method="PUT"):
    """The status and the body of a request that no client library would make."""
    try:
        with urllib.request.urlopen(urllib.request.Request(url, body, headers or {}, method=method)) as response:
            return response.status, response.read().decode()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()


def put_signed(key, body, headers):
    s3 = NODES["gateway-0"]["s3"]
    request = AWSRequest("PUT", f"{s3['url']}/{BUCKET}/{key}", headers, body)
    SigV4Auth(Credentials(s3["access_key"], s3["secret_key"]), "s3", "us-east-1").add_auth(request)
    return send(request.url, body, dict(request.headers))


@contextlib.contextmanager
def paused(node):
    pid = NODES[node]["pid"]
    os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(pid, signal.SIGCONT)


def begin(method, url, body):
    """A connection on which a whole request has been sent."""
    url = urllib.parse.urlsplit(url)
    connection = http.client.HTTPConnection(url.netloc, timeout=120)
    connection.request(method, f"{url.path}?{url.query}", body)
    return connection


def crc32(data):
    return base64.b64encode(zlib.crc32(data).to_bytes(4, "big")).decode()


def received(node):
    return blindmesh(node, "status")[0]["link"]["received"]


def boto3_writes_on_a_gateway_and_reads_on_an_analyst():
    gateway, analyst, large = client("gateway-0"), client("analyst-0"), random.randbytes(21 * MIB)
    first = gateway.put_object(Bucket=BUCKET, Key="level.csv", Body=b"old")
    put = gateway.put_object(Bucket=BUCKET, Key="gateway-0/level.csv", Body=b"1.42", ContentType="text/csv")
    gateway.put_object(Bucket=BUCKET, Key="empty", Body=b"")
    gateway.upload_fileobj(io.BytesIO(large), BUCKET, "large", Config=TransferConfig(multipart_chunksize=5 * MIB))
    settle()

    def get(key, **more):
        return analyst.get_object(Bucket=BUCKET, Key=key, **more)["Body"].read()

    head = analyst.head_object(Bucket=BUCKET, Key="gateway-0/level.csv")
    assert (head["ContentLength"], head["ContentType"]) == (4, "text/csv")
    assert head["ETag"] == put["ETag"] == f'"{hashlib.md5(b"1.42").hexdigest()}"'
    assert get("gateway-0/level.csv", IfMatch=put["ETag"]) == b"1.42"
    assert get("gateway-0/level.csv", VersionId=first["VersionId"]) == b"old"
    assert get("gateway-0/empty") == b""
    level = {"Key": "gateway-0/level.csv"}
    assert refusal(analyst.get_object, IfMatch=first["ETag"], **level) == "PreconditionFailed"
    assert refusal(analyst.get_object, IfNoneMatch=put["ETag"], **level) == "304"
    assert refusal(analyst.get_object, Range="bytes=4-", **level) == "InvalidRange"

    before = received("analyst-0")
    assert get("gateway-0/large", Range="bytes=7000000-7100000") == large[7000000:7100001]
    assert get("gateway-0/large", Range="bytes=-9") == large[-9:]
    assert received("analyst-0") - before < 2 * MIB
    whole = io.BytesIO()
    analyst.download_fileobj(BUCKET, "gateway-0/large", whole)
    assert whole.getvalue() == large

    analyst.put_object(Bucket=BUCKET, Key="analyst-0/notes", Body=b"wet")
    assert get("analyst-0/notes") == b"wet"


def a_date_or_a_resumed_range_never_joins_two_versions():
    """A name goes back to an older version, with an older date, when its latest is retracted."""
    level, analyst = {"Bucket": BUCKET, "Key": "gateway-0/level"}, client("analyst-0")
    heads = []
    for text in (b"1.42", b"9.99"):
        client("gateway-0").put_object(Bucket=BUCKET, Key="level", Body=text)
        settle()
        heads.append(analyst.head_object(**level))
        assert analyst.get_object(IfUnmodifiedSince=heads[-1]["LastModified"], **level)["Body"].read() == text
        time.sleep(1)
    older, newer = heads
    assert refusal(analyst.get_object, IfUnmodifiedSince=older["LastModified"], **level) == "PreconditionFailed"
    blindmesh("analyst-0", "retract", "gateway-0/level")
    for call in (analyst.get_object, analyst.head_object):
        assert refusal(call, IfUnmodifiedSince=newer["LastModified"], **level) in ("PreconditionFailed", "412")

    url = analyst.generate_presigned_url("get_object", level)
    assert send(url, headers={"Range": "bytes=2-", "If-Range": newer["ETag"]}, method="GET") == (200, "1.42")
    assert send(url, headers={"Range": "bytes=2-", "If-Range": older["ETag"]}, method="GET") == (206, "42")

    blindmesh("analyst-0", "retract", "gateway-0/level")
    assert doubt(analyst.list_objects_v2(Bucket=BUCKET)) == "hidden"


def a_laptop_gives_md5s_as_etags_and_keeps_none():
    gateway, analyst = client("gateway-0"), client("analyst-0")
    readings = {f"gateway-0/{number}": b"1.4%d\n" % number for number in range(10)}
    for key, reading in readings.items():
        gateway.put_object(Bucket=BUCKET, Key=key, Body=reading)
    settle()
    listed = analyst.list_objects_v2(Bucket=BUCKET)["Contents"]
    md5s = {key: hashlib.md5(reading) for key, reading in readings.items()}
    assert {file["Key"]: file["ETag"] for file in listed} == {key: f'"{md5.hexdigest()}"' for key, md5 in md5s.items()}
    assert all(analyst.head_object(Bucket=BUCKET, Key=file["Key"])["ETag"] == file["ETag"] for file in listed)

    disk = b"".join(path.read_bytes() for path in Path(NODES["analyst-0"]["dir"]).rglob("*") if path.is_file())
    assert b"gateway-0/9" in disk
    assert not [key for key, md5 in md5s.items() if md5.digest() in disk or md5.hexdigest().encode() in disk]


def only_an_etag_shows_that_a_file_has_not_changed():
    """A client may hold a time that came from a gateway's clock when that was years ahead."""
    level, analyst = {"Bucket": BUCKET, "Key": "gateway-0/level"}, client("analyst-0")
    tags = [client("gateway-0").put_object(Bucket=BUCKET, Key="level", Body=it)["ETag"] for it in (b"1.42", b"9.99")]
    settle()
    assert analyst.get_object(IfModifiedSince="2099-01-01", **level)["Body"].read() == b"9.99"
    assert analyst.get_object(IfNoneMatch=tags[0], **level)["Body"].read() == b"9.99"
    assert refusal(analyst.head_object, IfNoneMatch=tags[1], **level) == "304"


def a_date_shows_that_a_file_has_not_changed_if_its_name_has_had_no_other_version():
    level, analyst = {"Bucket": BUCKET, "Key": "gateway-0/level"}, client("analyst-0")
    client("gateway-0").put_object(**level, Body=b"1.42")
    settle()
    seen = analyst.head_object(**level)["LastModified"]
    assert refusal(analyst.get_object, **level, IfModifiedSince=seen) == "304"
    assert analyst.get_object(**level, IfModifiedSince="2020-01-01")["Body"].read() == b"1.42"
    copy = {"Key": "analyst-0/copy", "CopySource": level}
    assert refusal(analyst.copy_object, **copy, CopySourceIfModifiedSince=seen) == "PreconditionFailed"


def a_request_may_be_dated_by_its_date_header():
    gateway = client("gateway-0")
    gateway.meta.events.register("before-call", lambda params, **_: params["headers"].update(Date=""))
    gateway.put_object(Bucket=BUCKET, Key="level", Body=b"1.42")

    def put_back(request, **_):
        request.headers["Date"] = email.utils.formatdate(time.time() - 60)

    gateway.meta.events.register("before-send", put_back)
    assert refusal(gateway.put_object, Key="level") == "SignatureDoesNotMatch"


def no_form_of_signature_outlives_its_date():
    analyst, notes = client("analyst-0", signature="s3"), {"Bucket": BUCKET, "Key": "analyst-0/notes"}
    analyst.put_object(Body=b"wet", **notes)
    url, _, query = analyst.generate_presigned_url("get_object", notes, ExpiresIn=-5).partition("?")
    query = dict(urllib.parse.parse_qsl(query))
    as_header = {"Date": query["Expires"], "Authorization": f"AWS {query['AWSAccessKeyId']}:{query['Signature']}"}
    assert send(url, headers=as_header, method="GET")[0] == 403

    s3 = NODES["analyst-0"]["s3"]
    for age, status in [(60, 200), (3600, 403), (-3600, 403)]:
        date = email.utils.formatdate(time.time() - age, usegmt=True)
        signature = hmac.digest(s3["secret_key"].encode(), f"GET\n\n\n{date}\n/{BUCKET}/analyst-0/notes".encode(), "sha1")
        signed = {"Date": date, "Authorization": f"AWS {s3['access_key']}:{base64.b64encode(signature).decode()}"}
        assert send(url, headers=signed, method="GET")[0] == status, age


def a_backlog_stops_no_read_and_no_listing():
    """None is bulky, so all share a log, and the newer level waits in their midst."""
    read_beside_a_backlog(60_000, b"newer")


def a_bulky_backlog_stops_no_read_and_no_listing():
    read_beside_a_backlog(100_000, os.urandom(100_000))


def read_beside_a_backlog(photo_bytes, newer):
    analyst, level = client("analyst-0"), "gateway-0/level"
    client("gateway-0").put_object(Bucket=BUCKET, Key="level", Body=b"older")
    settle()
    os.kill(NODES["gateway-0"]["pid"], signal.SIGKILL)
    with started("gateway-0", "--proxy=socks5://127.0.0.1:1") as gateway:
        for number in range(100):
            key, body = ("level", newer) if number == 50 else (f"photo-{number}", os.urandom(photo_bytes))
            gateway.put_object(Bucket=BUCKET, Key=key, Body=body)
        gateway.put_object(Bucket=BUCKET, Key="newest", Body=b"1.42")
    with started("gateway-0", "--rate-limit=20kB"):
        while not blindmesh("analyst-0", "ls", "gateway-0/newest"):
            pass

    assert analyst.get_object(Bucket=BUCKET, Key="gateway-0/newest")["Body"].read() == b"1.42"
    reply = analyst.get_object(Bucket=BUCKET, Key=level)
    assert reply["Body"].read() == b"older" and not doubt(reply)
    assert refusal(analyst.get_object, Key="gateway-0/photo-49") == "NoSuchKey"
    assert {level, "gateway-0/newest"} <= {file["Key"] for file in analyst.list_objects_v2(Bucket=BUCKET)["Contents"]}

    shutil.rmtree(Path(NODES["gateway-0"]["dir"], "data"))
    with started("gateway-0") as gateway:
        gateway.put_object(Bucket=BUCKET, Key="later", Body=b"1.57")
        blindmesh("gateway-0", "sync")
    # Nor does one that will never come.
    blindmesh("analyst-0", "sync")
    reply = analyst.get_object(Bucket=BUCKET, Key=level)
    assert reply["Body"].read() == b"older" and "lost" in (doubt(reply) or ""), doubt(reply)
    listed = analyst.list_objects_v2(Bucket=BUCKET, Prefix="gateway-0/l")["Contents"]
    assert [file["ETag"] == '"doubtful-1"' for file in listed] == [False, False], listed


def no_listing_lets_a_copy_of_a_doubtful_file_pass_for_current():
    gateway, analyst = client("gateway-0"), client("analyst-0")
    honest = gateway.put_object(Bucket=BUCKET, Key="level", Body=b"honest")["VersionId"]
    settle()
    assert aws("sync", f"s3://{BUCKET}", "out").returncode == 0
    for key in ["level", "rain"]:
        gateway.put_object(Bucket=BUCKET, Key=key, Body=b"forged")
    settle()
    blindmesh("analyst-0", "remove", "gateway-0", "--trust-through", honest, "--yes")
    assert refusal(analyst.list_objects_v2) == "ServiceUnavailable"

    blindmesh("analyst-0", "retract", blindmesh("analyst-0", "ls", "gateway-0/rain")[0]["id"])
    synced = aws("sync", f"s3://{BUCKET}", "out")
    assert synced.returncode and honest in synced.stderr, synced


def no_head_lets_a_copy_of_a_doubtful_file_pass_for_current():
    gateway, analyst = client("gateway-0"), client("analyst-0")
    honest = gateway.put_object(Bucket=BUCKET, Key="level", Body=b"honest", Metadata={"md5chksum": "kept"})["VersionId"]
    gateway.put_object(Bucket=BUCKET, Key="level", Body=b"forged")
    settle()
    blindmesh("analyst-0", "remove", "gateway-0", "--trust-through", honest, "--yes")
    head = analyst.head_object(Bucket=BUCKET, Key="gateway-0/level", ChecksumMode="ENABLED")
    assert (head["ETag"], head["Metadata"], head["ContentLength"]) == ('"doubtful-1"', {}, 6), head
    assert not [field for field in head if field.startswith("Checksum")], head


def a_doubtful_file_that_is_empty_is_not_read_from_its_listing():
    import s3fs

    gateway, s3 = client("gateway-0"), NODES["analyst-0"]["s3"]
    honest = gateway.put_object(Bucket=BUCKET, Key="level", Body=b"")["VersionId"]
    gateway.put_object(Bucket=BUCKET, Key="level", Body=b"forged")
    settle()
    blindmesh("analyst-0", "remove", "gateway-0", "--trust-through", honest, "--yes")
    bucket = s3fs.S3FileSystem(key=s3["access_key"], secret=s3["secret_key"], endpoint_url=client("analyst-0").meta.endpoint_url)
    (path,) = bucket.glob(f"{BUCKET}/gateway-0/*")
    try:
        raise AssertionError(bucket.open(path).read())
    except OSError as error:
        assert "suspect" in str(error), error


def a_list_of_versions_goes_on_after_a_file_that_has_grown():
    def log(name, parts):
        with open(f"logger/{name}", "ab") as file:
            file.write(b"1.42\n")
        while sum(part["size"] for part in blindmesh("analyst-0", "ls")) < 5 * parts:
            blindmesh("gateway-0", "sync")

    analyst = client("analyst-0")
    Path("logger").mkdir()
    os.kill(NODES["gateway-0"]["pid"], signal.SIGKILL)
    with started("gateway-0", "--watch=logger", "--watch-interval=20ms", "--watch-gather-for=0s"):
        log("level", 1)
        log("rain", 2)
        page = analyst.list_object_versions(Bucket=BUCKET, MaxKeys=1)
        log("level", 3)
    markers = {"KeyMarker": page["NextKeyMarker"], "VersionIdMarker": page["NextVersionIdMarker"]}
    assert [it["Key"] for it in analyst.list_object_versions(Bucket=BUCKET, **markers)["Versions"]] == ["gateway-0/rain"]


def an_upload_is_completed_though_its_client_has_given_up():
    gateway, key = client("gateway-0"), {"Bucket": BUCKET, "Key": "rows.csv"}
    rows = "".join(f"{number},{random.random():.3f}\n" for number in range(600_000)).encode()
    upload = key | {"UploadId": gateway.create_multipart_upload(**key)["UploadId"]}
    parts = [{"PartNumber": n, "ETag": gateway.upload_part(**upload, PartNumber=n, Body=rows)["ETag"]} for n in (1, 2, 3, 4)]
    hasty, deadline = client("gateway-0", read_timeout=0.03), time.monotonic() + 120
    while "Uploads" in gateway.list_multipart_uploads(Bucket=BUCKET):
        assert time.monotonic() < deadline, "each try begins again"
        with contextlib.suppress(ReadTimeoutError):
            hasty.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
        time.sleep(0.2)
    version = gateway.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})["VersionId"]
    settle()
    assert [saved["id"] for saved in blindmesh("analyst-0", "ls")] == [version]


def a_put_that_was_given_up_does_not_pass_the_next():
    keys, url = [f"state-{number}" for number in range(200)], client("gateway-0").generate_presigned_url
    for number, key in enumerate(keys):
        link = url("put_object", {"Bucket": BUCKET, "Key": key})
        with paused("gateway-0"):
            begin("PUT", link, random.randbytes(100 + number % 6 * 8000)).close()
            later = begin("PUT", link, b"later")
        assert later.getresponse().status == 200
        later.close()
    settle()
    listed = client("analyst-0").list_objects_v2(Bucket=BUCKET)["Contents"]
    assert {it["Key"]: it["Size"] for it in listed} == {f"gateway-0/{key}": 5 for key in keys}


def a_completion_that_was_given_up_does_not_pass_a_later_write():
    gateway, analyst, part = client("gateway-0"), client("analyst-0"), random.randbytes(8 * MIB)
    Path("by-put").write_bytes(b"later")
    writes = {"by-s3": lambda: gateway.put_object(Bucket=BUCKET, Key="by-s3", Body=b"later")}
    writes["by-put"] = lambda: blindmesh("gateway-0", "put", "by-put")
    for name, write in writes.items():
        key = {"Bucket": BUCKET, "Key": f"gateway-0/{name}"}
        upload = key | {"UploadId": gateway.create_multipart_upload(**key)["UploadId"]}
        tags = {number: gateway.upload_part(**upload, PartNumber=number, Body=part)["ETag"] for number in (1, 2, 3, 4)}
        parts = {"Parts": [{"PartNumber": number, "ETag": tag} for number, tag in tags.items()]}
        with contextlib.suppress(ReadTimeoutError):
            client("gateway-0", read_timeout=0.02).complete_multipart_upload(**upload, MultipartUpload=parts)
        write()
        # An abort waits for the join.
        with contextlib.suppress(gateway.exceptions.NoSuchUpload):
            gateway.abort_multipart_upload(**upload)
        settle()
        assert analyst.head_object(**key)["ContentLength"] == 5, name

    # One whose client waits for it comes after whatever was written before.
    upload = key | {"UploadId": gateway.create_multipart_upload(**key)["UploadId"]}
    parts = [{"PartNumber": 1, "ETag": gateway.upload_part(**upload, PartNumber=1, Body=b"last")["ETag"]}]
    write()
    gateway.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
    settle()
    assert analyst.get_object(**key)["Body"].read() == b"last"


def an_upload_is_either_aborted_or_saved():
    gateway, key = client("gateway-0"), {"Bucket": BUCKET, "Key": "rows.csv"}
    rows = "".join(f"{number},{random.random():.3f}\n" for number in range(200_000)).encode()
    upload = key | {"UploadId": gateway.create_multipart_upload(**key)["UploadId"]}
    parts = [{"PartNumber": 1, "ETag": gateway.upload_part(**upload, PartNumber=1, Body=rows)["ETag"]}]
    with ThreadPoolExecutor() as pool:
        completing = pool.submit(gateway.complete_multipart_upload, **upload, MultipartUpload={"Parts": parts})
        # This aims at the middle of the join. Whichever comes first, only one may succeed.
        time.sleep(0.1)
        aborting = pool.submit(gateway.abort_multipart_upload, **upload)
    errors = [error.response["Error"]["Code"] for call in (completing, aborting) if (error := call.exception())]
    assert errors == ["NoSuchUpload"], errors
    settle()
    assert len(blindmesh("analyst-0", "ls")) == (0 if completing.exception() else 1)


ODD_KEYS = ["", " ", "-", ".", "..", "/", "//x", "./x", ".hidden", "../x", "a", "a b+c%20?#é", "a/", "a/ ", "a//b", "t\tn\n"]


def a_folders_marker_is_no_file_outside_s3():
    analyst, mirror = client("analyst-0"), Path(NODES["analyst-0"]["dir"]).with_name("mirror")
    keys = ["analyst-0/day/", "analyst-0/day/level.csv"]
    for key, body in zip(keys, [b"", b"1.42"]):
        analyst.put_object(Bucket=BUCKET, Key=key, Body=body)
    assert [it["Key"] for it in analyst.list_objects_v2(Bucket=BUCKET)["Contents"]] == keys
    assert [it["name"] for it in blindmesh("analyst-0", "ls", "--names")] == keys[1:]
    blindmesh("analyst-0", "get", "-r", "analyst-0/", "-o", mirror)
    assert [it.name for it in (mirror / "analyst-0/day").iterdir()] == ["level.csv"]


def odd_keys_are_kept_apart_and_listed_in_order_on_pages_of_any_size():
    analyst, keys = client("analyst-0"), sorted(f"analyst-0/odd/{key}" for key in ODD_KEYS)
    for key in keys:
        analyst.put_object(Bucket=BUCKET, Key=key, Body=key.encode())
    assert [analyst.get_object(Bucket=BUCKET, Key=key)["Body"].read().decode() for key in keys] == keys
    calls = {"list_objects": "Contents", "list_objects_v2": "Contents", "list_object_versions": "Versions"}
    for (call, field), size, delimiter in itertools.product(calls.items(), [1, 1000], ["", "/"]):
        for prefix in [f"analyst-0/odd/{start}" for start in ["", ".", "/", " ", "a/", "../"]]:
            asked = {"Prefix": prefix, "Delimiter": delimiter, "PaginationConfig": {"PageSize": size}}
            pages = list(analyst.get_paginator(call).paginate(Bucket=BUCKET, **asked))
            rests = [key.removeprefix(prefix) for key in keys if key.startswith(prefix)]
            files = [prefix + rest for rest in rests if not delimiter or "/" not in rest]
            folders = sorted({f"{prefix}{rest.split('/')[0]}/" for rest in rests if delimiter and "/" in rest})
            assert [it["Key"] for page in pages for it in page.get(field, [])] == files, (call, asked)
            assert [it["Prefix"] for page in pages for it in page.get("CommonPrefixes", [])] == folders, (call, asked)
    assert len(analyst.list_objects(Bucket=BUCKET, Marker="\n")["Contents"]) == len(keys)
    analyst.copy_object(Bucket=BUCKET, Key="analyst-0/copy//", CopySource=f"{BUCKET}/analyst-0/odd/a//b")
    assert analyst.get_object(Bucket=BUCKET, Key="analyst-0/copy//")["Body"].read() == b"analyst-0/odd/a//b"


def keys_with_tabs_are_listed_in_order_and_any_delimiter_cuts_the_key_itself():
    analyst, prefix = client("analyst-0"), "analyst-0/"
    keys = sorted(prefix + key for key in ["a\tz", "a\nz", "a b", "a//b", "a/./c", "d/", "d/e"])
    for key in keys:
        analyst.put_object(Bucket=BUCKET, Key=key, Body=b"1")
    calls = {"list_objects": "Contents", "list_objects_v2": "Contents", "list_object_versions": "Versions"}
    for (call, field), size, delimiter in itertools.product(calls.items(), [1, 1000], ["", "/", ".", " ", "0", "\t", "//"]):
        asked = {"Prefix": prefix, "Delimiter": delimiter, "PaginationConfig": {"PageSize": size}}
        pages = list(analyst.get_paginator(call).paginate(Bucket=BUCKET, **asked))
        ends = {key: key.find(delimiter, len(prefix)) if delimiter else -1 for key in keys}
        folders = sorted({key[: end + len(delimiter)] for key, end in ends.items() if end >= 0})
        assert [it["Key"] for page in pages for it in page.get(field, [])] == [it for it in keys if ends[it] < 0], (call, asked)
        assert [it["Prefix"] for page in pages for it in page.get("CommonPrefixes", [])] == folders, (call, asked)


def no_key_from_a_gateway_leads_a_client_or_get_out_of_its_folder():
    gateway, analyst, keys = client("gateway-0"), client("analyst-0"), ["in/../up", "in//tmp/x", "in/./here"]
    for key in keys:
        gateway.put_object(Bucket=BUCKET, Key=key, Body=key.encode())
    gateway.put_object(Bucket=BUCKET, Key="in/empty/")
    settle()
    listed = [it["Key"] for it in analyst.list_objects_v2(Bucket=BUCKET)["Contents"]]
    assert listed == [f"gateway-0/in/{key}" for key in ["...\ufffd/up", "./here", "/tmp/x", "empty/"]], listed
    for key in ["gateway-0/in/../up", listed[0]]:
        assert analyst.get_object(Bucket=BUCKET, Key=key)["Body"].read() == b"in/../up"
    assert refusal(gateway.put_object, Key="in/.\ufffd/tmp/x") == "InvalidArgument"
    blindmesh("analyst-0", "get", "-r", "gateway-0/in/", "-o", "out")
    written = [path for path in Path("out").rglob("*") if path.is_file() and path.stat().st_size]
    assert sorted(path.read_text() for path in written) == sorted(keys)
    assert all(path.resolve().is_relative_to(Path("out/gateway-0/in").resolve()) for path in written), written


def a_replacement_takes_the_keys_that_the_old_gateway_took():
    NODES["spare"] = {"dir": "spare"}
    blindmesh("analyst-0", "remove", "gateway-0", "--yes")
    request = [MESH["binary"], "--dir", "spare", "request", "--role=gateway", "--name=spare"]
    Path("request").write_bytes(subprocess.check_output(request))
    blindmesh("analyst-0", "admit", "--role=gateway", "--replaces=gateway-0", "--out=ticket", "request")
    blindmesh("spare", "join", "ticket")
    NODES["spare"]["s3"] = blindmesh("spare", "s3-credentials")[0]
    with started("spare") as spare:
        spare.put_object(Bucket=BUCKET, Key="gateway-0/level.csv", Body=b"1.42")
        blindmesh("spare", "sync")
    assert [file["name"] for file in blindmesh("analyst-0", "ls", "--names")] == ["gateway-0/level.csv"]


def a_date_does_not_show_that_a_file_is_unchanged_once_a_retracted_part_is_back():
    Path("logger").mkdir()
    os.kill(NODES["gateway-0"]["pid"], signal.SIGKILL)
    with started("gateway-0", "--watch=logger", "--watch-interval=20ms"):
        for count, rows in enumerate([b"9.99\n", b"1.42\n"], 1):
            time.sleep(1)
            with open("logger/level.csv", "ab") as file:
                file.write(rows)
            while len(parts := blindmesh("analyst-0", "ls")) < count:
                blindmesh("gateway-0", "sync")
    analyst, level = client("analyst-0"), {"Bucket": BUCKET, "Key": "gateway-0/level.csv"}
    level["IfUnmodifiedSince"] = analyst.head_object(**level)["LastModified"]
    assert analyst.get_object(**level)["Body"].read() == b"9.99\n1.42\n"
    blindmesh("analyst-0", "retract", parts[0]["id"])
    blindmesh("analyst-0", "retract", "--undo", parts[0]["id"])
    assert refusal(analyst.get_object, **level) == "PreconditionFailed"


def the_start_of_a_long_file_is_refused_and_can_be_read_by_its_version():
    Path("logger").mkdir()
    Path("logger/level.csv").write_bytes(b"2027-01-04T18:30,1.42\n" * MIB)
    os.kill(NODES["gateway-0"]["pid"], signal.SIGKILL)
    with started("gateway-0", "--watch=logger", "--watch-interval=20ms"):
        while len(parts := blindmesh("analyst-0", "ls")) < 2:
            blindmesh("gateway-0", "sync")
    # To a reader, a last part that is retracted is like one that has yet to arrive.
    blindmesh("analyst-0", "retract", parts[1]["id"])

    analyst, key = client("analyst-0"), "gateway-0/level.csv"
    assert refusal(analyst.get_object, Key=key) == "ServiceUnavailable"
    assert refusal(analyst.head_object, Key=key) == "503"
    assert analyst.head_object(Bucket=BUCKET, Key=key, VersionId=parts[0]["id"])["ContentLength"] <= 16 * MIB


def aws(*args):
    s3 = NODES["analyst-0"]["s3"]
    keys = {"AWS_ACCESS_KEY_ID": s3["access_key"], "AWS_SECRET_ACCESS_KEY": s3["secret_key"]}
    command = [sys.executable, "-m", "awscli", "--endpoint-url", s3["url"], "--region", "us-east-1", "s3", *args]
    return subprocess.run(command, env=os.environ | keys, capture_output=True, text=True)


def a_file_with_a_retracted_part_or_a_suspect_successor_fails_every_client_until_that_is_accepted():
    gateway, analyst = client("gateway-0"), client("analyst-0")
    gateway.put_object(Bucket=BUCKET, Key="sound", Body=b"sound")
    honest = gateway.put_object(Bucket=BUCKET, Key="rain", Body=b"honest")["VersionId"]
    settle()
    gateway.put_object(Bucket=BUCKET, Key="rain", Body=b"forged")
    Path("logger").mkdir()
    os.kill(NODES["gateway-1"]["pid"], signal.SIGKILL)
    with started("gateway-1", "--watch=logger", "--watch-interval=20ms"):
        for count, rows in enumerate([b"9.99\n", b"1.42\n"], 1):
            with open("logger/level.csv", "ab") as file:
                file.write(rows)
            while len(parts := blindmesh("analyst-0", "ls", "gateway-1/")) < count:
                blindmesh("gateway-1", "sync")
        settle()
    blindmesh("analyst-0", "retract", parts[0]["id"])
    blindmesh("analyst-0", "remove", "gateway-0", "--trust-through", honest, "--yes")

    doubtful = {"gateway-0/rain": (honest, b"honest"), "gateway-1/level.csv": (parts[1]["id"] + "-cut", b"1.42\n")}
    assert refusal(analyst.get_object, Key="gateway-1/level.csv", VersionId=parts[1]["id"]) == "DoubtfulFile"
    synced = aws("sync", f"s3://{BUCKET}", "out")
    assert synced.returncode and [path.name for path in Path("out").glob("*/*")] == ["sound"], synced
    for key, (version, data) in doubtful.items():
        copied = aws("cp", f"s3://{BUCKET}/{key}", "copy")
        assert copied.returncode and version in copied.stderr and version in synced.stderr, (copied, synced)
        assert "VersionId" not in analyst.head_object(Bucket=BUCKET, Key=key)
        assert refusal(analyst.get_object, Key=key, Range="bytes=0-1") == "DoubtfulFile"
        assert analyst.get_object(Bucket=BUCKET, Key=key, VersionId=version)["Body"].read() == data

    def marked_latest(analyst):
        """Those whose latest version can be read. Each has one."""
        latest = {it["Key"]: it["VersionId"] for it in analyst.list_object_versions(Bucket=BUCKET)["Versions"] if it["IsLatest"]}
        refused = {key for key in doubtful if latest[key] == "null"}
        assert all(refusal(analyst.get_object, Key=key, VersionId="null") == "DoubtfulFile" for key in refused)
        return doubtful.keys() - refused

    assert marked_latest(analyst) == set()
    with restarted_analyst("--s3-despite=retracted") as analyst:
        assert marked_latest(analyst) == {"gateway-1/level.csv"}
        reply = analyst.get_object(Bucket=BUCKET, Key="gateway-1/level.csv")
        assert (reply["Body"].read(), doubt(reply)) == (b"1.42\n", "retracted")
        assert refusal(analyst.get_object, Key="gateway-0/rain") == "DoubtfulFile"


def boto3_lists_with_prefixes_delimiters_and_pages():
    names = ["2027/01/a b+c%.csv", "2027/01/b.csv", "2027/02/é&<.csv", "readme"]
    for gateway in ["gateway-0", "gateway-1"]:
        for name in names + names[:1]:
            client(gateway).put_object(Bucket=BUCKET, Key=name, Body=name)
    settle()

    for operation in ["list_objects_v2", "list_objects"]:
        for size in [1, 3, 1000]:

            def listed(**request):
                paginator = client("analyst-0").get_paginator(operation)
                pages = list(paginator.paginate(Bucket=BUCKET, PaginationConfig={"PageSize": size}, **request))
                files = [file["Key"] for page in pages for file in page.get("Contents", [])]
                return files, [folder["Prefix"] for page in pages for folder in page.get("CommonPrefixes", [])]

            assert listed() == ([f"gateway-{n}/{name}" for n in range(2) for name in names], [])
            assert listed(Delimiter="/") == ([], ["gateway-0/", "gateway-1/"])
            assert listed(Prefix="gateway-1/", Delimiter="/") == (["gateway-1/readme"], ["gateway-1/2027/"])
            assert listed(Prefix="gateway-1/2027/01/a") == (["gateway-1/2027/01/a b+c%.csv"], [])
            assert listed(Prefix="gateway-2/") == ([], [])


def a_guest_reads_its_station_and_is_denied_the_others_and_every_write():
    for gateway in ["gateway-0", "gateway-1"]:
        client(gateway).put_object(Bucket=BUCKET, Key="level.csv", Body=b"1.42", Metadata={"unit": "m"})
    settle()
    NODES["guest"] = {"dir": "guest"}
    Path("request").write_text(blindmesh("guest", "request", "--role", "guest", "--name", "guest")[0]["request"])
    blindmesh("analyst-0", "admit", "--role", "guest", "--stations", "gateway-0", "--out", "ticket", "request")
    blindmesh("analyst-0", "sync")
    blindmesh("guest", "join", "ticket")
    NODES["guest"]["s3"] = blindmesh("guest", "s3-credentials")[0]
    with started("guest") as guest:
        assert [it["Key"] for it in guest.list_objects_v2(Bucket=BUCKET)["Contents"]] == ["gateway-0/level.csv"]
        read = guest.get_object(Bucket=BUCKET, Key="gateway-0/level.csv")
        assert (read["Body"].read(), read["Metadata"], doubt(read)) == (b"1.42", {"unit": "m"}, None)
        assert refusal(guest.get_object, Key="gateway-0/absent") == "NoSuchKey"
        assert refusal(guest.get_object, Key="gateway-1/level.csv") == "AccessDenied"
        assert refusal(guest.list_objects_v2, Prefix="gateway-1/") == "AccessDenied"
        assert refusal(guest.put_object, Key="guest/notes", Body=b"mine") == "AccessDenied"
        assert refusal(guest.create_multipart_upload, Key="guest/notes") == "AccessDenied"

        with paused("analyst-0"):
            os.kill(NODES["gateway-0"]["pid"], signal.SIGKILL)
            with started("gateway-0") as gateway:
                gateway.put_object(Bucket=BUCKET, Key="later.csv", Body=b"1.43")
                blindmesh("gateway-0", "sync")
            assert refusal(guest.get_object, Key="gateway-0/later.csv") == "ServiceUnavailable"
            assert refusal(guest.list_objects_v2) == "ServiceUnavailable"


def what_is_not_allowed_gets_a_proper_error():
    gateway, analyst, key = client("gateway-0"), client("analyst-0"), "gateway-0/level.csv"
    gateway.put_object(Bucket=BUCKET, Key=key, Body=b"1.42")
    settle()
    for node in [gateway, analyst]:
        assert refusal(node.delete_object, Key=key) == "AccessDenied"
        assert refusal(node.delete_objects, Delete={"Objects": [{"Key": key}]}) == "AccessDenied"
        assert refusal(node.delete_bucket) == "AccessDenied"
        assert refusal(node.put_object, Bucket="other", Key="a") == "NoSuchBucket"
    assert refusal(gateway.get_object, Key=key) == "AccessDenied"
    assert refusal(gateway.head_object, Key=key) == "403"
    assert refusal(gateway.list_objects_v2) == "AccessDenied"
    assert refusal(gateway.put_object, Key="up/../../out") == "InvalidArgument"
    assert refusal(analyst.put_object, Key=key) == "AccessDenied"
    assert refusal(gateway.copy_object, Key="copy", CopySource=f"{BUCKET}/{key}") == "AccessDenied"
    assert refusal(gateway.list_object_versions) == "AccessDenied"
    assert refusal(gateway.put_object, Key="tagged", Tagging="a=b") == "NotImplemented"
    assert refusal(gateway.put_object, Key="long", Metadata={"a": "x" * 2048}) == "MetadataTooLarge"
    assert refusal(gateway.put_object, Key="short", ContentMD5="YWJj") == "InvalidDigest"
    for signature, (days, status) in itertools.product(["s3v4", "s3"], [(8, 403), (6, 200), (-1, 403)]):
        presign = client("analyst-0", signature).generate_presigned_url
        assert send(presign("get_object", {"Bucket": BUCKET, "Key": key}, days * 86400), method="GET")[0] == status
    assert refusal(analyst.get_object, Key="gateway-0/never") == "NoSuchKey"

    assert refusal(client("analyst-0", secret_key="wrong").get_object, Key=key) == "SignatureDoesNotMatch"
    assert refusal(client("analyst-0", access_key="NOBODY").get_object, Key=key) == "InvalidAccessKeyId"
    assert send(f"{NODES['analyst-0']['s3']['url']}/{BUCKET}/{key}", method="GET")[0] == 403

    url = analyst.generate_presigned_url("put_object", {"Bucket": BUCKET, "Key": "analyst-0/gift"})
    status, said = send(url, b"", {"x-amz-copy-source": f"{BUCKET}/{key}"})
    assert status == 403 and "was not signed" in said, said
    assert send(url, b"honest")[0] == 200
    settle()
    assert [line["name"] for line in blindmesh("analyst-0", "ls")] == ["analyst-0/gift", key]


def the_answer_to_an_empty_upload_is_not_taken_for_the_next():
    """On a connection that stays open, the AWS CLI reuses the status of an answer that came in place of `100 Continue`."""
    url = client("gateway-0").generate_presigned_url("put_object", {"Bucket": BUCKET, "Key": "gateway-0/empty"})
    url = urllib.parse.urlsplit(url)
    with socket.create_connection((url.hostname, url.port)) as connection:
        head = f"PUT {url.path}?{url.query} HTTP/1.1\r\nHost: {url.netloc}\r\nContent-Length: 0\r\n"
        connection.sendall(f"{head}Expect: 100-continue\r\n\r\n".encode())
        lines = list(itertools.takewhile(bytes.strip, connection.makefile("rb")))
    assert lines[0].startswith(b"HTTP/1.1 200") and b"connection: close\r\n" in lines, lines


def a_call_that_is_not_known_is_not_taken_for_another():
    gateway, analyst, key = client("gateway-0"), client("analyst-0"), "gateway-0/level.csv"
    gateway.put_object(Bucket=BUCKET, Key=key, Body=b"1.42")
    settle()
    note = {"Key": key, "AnnotationName": "checked"}
    assert refusal(gateway.rename_object, Key=key, RenameSource=f"{BUCKET}/other") == "NotImplemented"
    assert refusal(gateway.put_object_annotation, **note, AnnotationPayload=b"by Ada") == "NotImplemented"
    assert refusal(analyst.get_object_annotation, **note) == "NotImplemented"
    assert refusal(analyst.get_bucket_abac) == "NotImplemented"
    assert put_signed("level.csv?ofNextYear=", b"1.57", {"x-amz-content-sha256": "UNSIGNED-PAYLOAD"})[0] == 501
    settle()
    assert analyst.get_object(Bucket=BUCKET, Key=key)["Body"].read() == b"1.42"
    assert analyst.list_objects_v2(Bucket=BUCKET, Prefix="", Delimiter="", StartAfter="")["KeyCount"] == 1


def a_body_that_is_not_what_it_claims_is_not_saved():
    gateway, body = client("gateway-0"), {"Key": "wrong", "Body": b"1.42"}
    for header, length in [("ContentMD5", 16), ("ChecksumCRC32", 4), ("ChecksumSHA1", 20), ("ChecksumSHA256", 32)]:
        assert refusal(gateway.put_object, **body, **{header: base64.b64encode(bytes(length)).decode()}) == "BadDigest"
    status, said = put_signed("wrong", b"1.42", {"x-amz-content-sha256": hashlib.sha256(b"1.43").hexdigest()})
    assert status == 400 and "XAmzContentSHA256Mismatch" in said, said

    def put_chunked(key, checksum, length):
        headers = {
            "x-amz-content-sha256": "STREAMING-UNSIGNED-PAYLOAD-TRAILER",
            "x-amz-decoded-content-length": str(length),
            "x-amz-trailer": "x-amz-checksum-crc32",
            "content-encoding": "aws-chunked",
        }
        return put_signed(key, f"4\r\n1.42\r\n0\r\nx-amz-checksum-crc32:{checksum}\r\n\r\n".encode(), headers)

    assert "BadDigest" in put_chunked("wrong", crc32(b"1.43"), 4)[1]
    assert "IncompleteBody" in put_chunked("wrong", crc32(b"1.42"), 5)[1]
    assert put_chunked("right", crc32(b"1.42"), 4)[0] == 200

    upload = {"Key": "wrong", "UploadId": gateway.create_multipart_upload(Bucket=BUCKET, Key="wrong")["UploadId"]}
    assert refusal(gateway.upload_part, PartNumber=1, Body=b"1.42", ChecksumCRC32=crc32(b""), **upload) == "BadDigest"
    part = {"PartNumber": 1, "ETag": gateway.upload_part(Bucket=BUCKET, PartNumber=1, Body=b"1.42", **upload)["ETag"]}

    def complete(parts, **more):
        return refusal(gateway.complete_multipart_upload, MultipartUpload={"Parts": parts}, **upload, **more)

    assert complete([part | {"ETag": '"00"'}]) == "InvalidPart"
    assert complete([part, part]) == "InvalidPartOrder"
    assert complete([part], ChecksumType="FULL_OBJECT", ChecksumCRC32=crc32(b"")) == "BadDigest"
    settle()
    assert [line["name"] for line in blindmesh("analyst-0", "ls")] == ["gateway-0/right"]


def a_completion_is_held_to_each_checksum_that_it_gives():
    gateway, body = client("gateway-0"), b"1.42"
    whole, composite = crc32(body), crc32(base64.b64decode(crc32(body)))
    sha256, wrong = (base64.b64encode(hashlib.sha256(it).digest()).decode() for it in (body, b""))

    def begun(**start):
        upload = {"Bucket": BUCKET, "Key": "level"}
        upload["UploadId"] = gateway.create_multipart_upload(**upload, **start)["UploadId"]
        return upload, {"PartNumber": 1, "ETag": gateway.upload_part(**upload, PartNumber=1, Body=body, ChecksumCRC32=whole)["ETag"]}

    complete = gateway.complete_multipart_upload
    for start in [{}, {"ChecksumAlgorithm": "CRC32"}]:
        upload, part = begun(**start)
        for claim in [{"ChecksumCRC32": crc32(b"")}, {"ChecksumCRC32": whole + "-1"}, {"ChecksumSHA256": wrong}]:
            assert refusal(complete, **upload, MultipartUpload={"Parts": [part]}, **claim) == "BadDigest"
            assert refusal(complete, **upload, MultipartUpload={"Parts": [part | claim]}) == "InvalidPart"
        true = [{"ChecksumCRC32": composite + "-1"}, {"ChecksumCRC32": composite}, {"ChecksumSHA256": sha256}]
        for claim in true + ([] if start else [{"ChecksumCRC32": whole}]):
            upload, part = begun(**start)
            saved = complete(**upload, MultipartUpload={"Parts": [part | {"ChecksumCRC32": whole}]}, **claim)
            assert not start or saved["ChecksumCRC32"] == composite + "-1"


def a_completion_that_is_repeated_with_a_wrong_claim_is_refused():
    gateway, body, wrong = client("gateway-0"), b"1.42", {"ChecksumCRC32": crc32(b"")}
    upload = {"Bucket": BUCKET, "Key": "level"}
    upload["UploadId"] = gateway.create_multipart_upload(**upload)["UploadId"]
    part = {"PartNumber": 1, "ETag": gateway.upload_part(**upload, PartNumber=1, Body=body)["ETag"]}
    request = upload | {"MultipartUpload": {"Parts": [part]}, "ChecksumCRC32": crc32(body)}
    saved = gateway.complete_multipart_upload(**request)
    for claim in [wrong, {"MultipartUpload": {"Parts": [part | wrong]}}, {"MpuObjectSize": len(body) + 1}]:
        assert refusal(gateway.complete_multipart_upload, **request | claim) == "NoSuchUpload"
    assert gateway.complete_multipart_upload(**request)["VersionId"] == saved["VersionId"]


def an_unfinished_upload_leaves_no_name_or_plaintext():
    gateway, folder, name, text = client("gateway-0"), Path(NODES["gateway-0"]["dir"]), "otter-sighting", b"at the weir,"
    upload = {"Key": name, "UploadId": gateway.create_multipart_upload(Bucket=BUCKET, Key=name)["UploadId"]}
    gateway.upload_part(Bucket=BUCKET, PartNumber=2, Body=text * 500_000, **upload)
    refusal(gateway.get_object, Key=name)

    def files():
        return [path for path in [*folder.rglob("*"), Path(NODES["gateway-0"]["log"])] if path.is_file()]

    assert any(path.stat().st_size > 5 * MIB for path in files() if path.parent.name == "multipart")
    for path in files():
        assert name not in str(path) and name.encode() not in path.read_bytes() and text not in path.read_bytes(), path
    gateway.abort_multipart_upload(Bucket=BUCKET, **upload)
    assert not [path for path in files() if path.parent.name == "multipart"]
    assert refusal(gateway.upload_part, PartNumber=1, Body=b"late", **upload) == "NoSuchUpload"


def an_answered_put_outlives_its_gateway_being_killed():
    archives = [node["pid"] for node in NODES.values() if not node["s3"]]
    for pid in archives:
        os.kill(pid, signal.SIGSTOP)
    gateway = os.pidfd_open(NODES["gateway-0"]["pid"])
    client("gateway-0").put_object(Bucket=BUCKET, Key="level.csv", Body=b"1.42")
    signal.pidfd_send_signal(gateway, signal.SIGKILL)
    # Readable once its last thread has gone, and its socket with it.
    select.select([gateway], [], [])
    for pid in archives:
        os.kill(pid, signal.SIGCONT)
    settle()
    assert client("analyst-0").get_object(Bucket=BUCKET, Key="gateway-0/level.csv")["Body"].read() == b"1.42"


def an_analyst_that_is_cut_off_never_says_no_such_key():
    for node in NODES.values():
        if not node["s3"]:
            os.kill(node["pid"], signal.SIGKILL)
    assert refusal(client("analyst-0").get_object, Key="gateway-0/level.csv") == "ServiceUnavailable"
    assert refusal(client("analyst-0").list_objects_v2) == "ServiceUnavailable"


def an_analyst_that_hears_one_archive_of_three_answers_in_full_and_warns():
    client("gateway-0").put_object(Bucket=BUCKET, Key="level.csv", Body=b"1.42")
    settle()
    for node in ["archive-1", "archive-2"]:
        os.kill(NODES[node]["pid"], signal.SIGKILL)
    with restarted_analyst() as analyst:
        assert analyst.get_object(Bucket=BUCKET, Key="gateway-0/level.csv")["Body"].read() == b"1.42"
        assert doubt(analyst.head_object(Bucket=BUCKET, Key="gateway-0/level.csv")) == "behind"
        listing = analyst.list_objects_v2(Bucket=BUCKET)
        assert [file["Key"] for file in listing["Contents"]] == ["gateway-0/level.csv"] and doubt(listing) == "behind"


def an_analyst_that_loses_touch_answers_only_if_told_to_take_what_is_at_hand():
    version = client("gateway-0").put_object(Bucket=BUCKET, Key="level.csv", Body=b"1.42")["VersionId"]
    analyst, level = client("analyst-0"), {"Bucket": BUCKET, "Key": "gateway-0/level.csv"}
    settle()
    assert doubt(analyst.get_object(**level)) is None and doubt(analyst.list_objects_v2(Bucket=BUCKET)) is None
    assert doubt(analyst.head_object(VersionId=version, **level)) is None
    for node in NODES.values():
        if not node["s3"]:
            os.kill(node["pid"], signal.SIGKILL)
    assert refusal(analyst.head_object, Key=level["Key"]) == "503"
    assert refusal(analyst.list_objects) == refusal(analyst.list_objects_v2) == "ServiceUnavailable"
    with restarted_analyst("--stale") as analyst:
        assert doubt(analyst.head_object(**level)) == "behind"
        analyst.put_object(Bucket=BUCKET, Key="analyst-0/notes", Body=b"dry")
        for listing in [analyst.list_objects, analyst.list_objects_v2]:
            assert [file["Key"] for file in listing(Bucket=BUCKET)["Contents"]] == ["analyst-0/notes", "gateway-0/level.csv"]
            assert doubt(listing(Bucket=BUCKET, Prefix="gateway-0/")) == "behind"


def strangers_cannot_hold_every_connection():
    gateway, url = client("gateway-0"), urllib.parse.urlsplit(NODES["gateway-0"]["s3"]["url"])
    strangers = [socket.create_connection((url.hostname, url.port)) for _ in range(200)]

    def keep_busy():
        while True:
            for stranger in strangers:
                with contextlib.suppress(OSError):
                    stranger.send(b"HEAD / HTTP/1.1\r\nHost: here\r\n\r\n")
            time.sleep(1)  # Their pace, so that none is ever idle for long.

    threading.Thread(target=keep_busy, daemon=True).start()
    gateway.put_object(Bucket=BUCKET, Key="level.csv", Body=b"1.42")


def a_slow_upload_is_not_turned_out_with_the_strangers():
    url = urllib.parse.urlsplit(client("gateway-0").generate_presigned_url("put_object", {"Bucket": BUCKET, "Key": "slow"}))
    slow = socket.create_connection((url.hostname, url.port))
    head = f"PUT {url.path}?{url.query} HTTP/1.1\r\nHost: {url.netloc}\r\nContent-Length: 4\r\nExpect: 100-continue\r\n\r\n"
    slow.sendall(head.encode())
    assert b" 100 " in slow.recv(4096)
    strangers_cannot_hold_every_connection()
    slow.sendall(b"1.42")
    assert b" 200 " in slow.recv(4096)


def rclone(node, *args):
    s3 = NODES[node]["s3"]
    remote = {"TYPE": "s3", "PROVIDER": "Other", "ENDPOINT": s3["url"]}
    remote |= {"ACCESS_KEY_ID": s3["access_key"], "SECRET_ACCESS_KEY": s3["secret_key"]}
    settings = {f"RCLONE_CONFIG_MESH_{key}": value for key, value in remote.items()}
    subprocess.run(["rclone", "--retries=1", *args], check=True, env=os.environ | settings)


def rclone_copies_a_folder_in_and_out():
    files = {f"2027/{day:02}/a day.csv": random.randbytes(day * 1000) for day in range(20)}
    files["camera.raw"] = random.randbytes(12 * MIB)
    for name, data in files.items():
        Path("in", name).parent.mkdir(parents=True, exist_ok=True)
        Path("in", name).write_bytes(data)
    rclone("gateway-0", "copy", "--no-check-dest", "--s3-no-head", "--s3-upload-cutoff=5M", "in", f"mesh:{BUCKET}")
    settle()
    rclone("analyst-0", "copy", f"mesh:{BUCKET}/gateway-0", "out")
    rclone("analyst-0", "check", "in", f"mesh:{BUCKET}/gateway-0")
    assert {str(path.relative_to("out")): path.read_bytes() for path in Path("out").rglob("*.*")} == files


def rclone_fetches_a_version_that_has_the_size_and_the_date_of_the_last():
    def copy():
        rclone("analyst-0", "copy", f"mesh:{BUCKET}/gateway-0", "out")
        return Path("out/level").read_bytes(), Path("out/level").stat().st_ctime_ns

    for reading in b"1.42", b"1.57", b"1.61":
        Path("level").write_bytes(reading)
        os.utime("level", (1_790_000_000,) * 2)
        blindmesh("gateway-0", "put", "--wait", "level")
        first, second = copy(), copy()
        assert first[0] == reading and second == first, (first, second)


def rclone_does_not_take_a_file_whose_head_is_refused_for_an_empty_folder():
    gateway = client("gateway-0")
    honest = gateway.put_object(Bucket=BUCKET, Key="level", Body=b"")["VersionId"]
    gateway.put_object(Bucket=BUCKET, Key="level", Body=b"forged")
    settle()
    blindmesh("analyst-0", "remove", "gateway-0", "--trust-through", honest, "--yes")
    rclone("analyst-0", "copy", f"mesh:{BUCKET}/gateway-0/lev/", "out")
    for version in "1", "2":
        try:
            rclone("analyst-0", "copy", f"--s3-list-version={version}", f"mesh:{BUCKET}/gateway-0/level", "out")
        except subprocess.CalledProcessError:
            continue
        raise AssertionError(f"it succeeded with listings of version {version}")


def a_second_rclone_copy_or_aws_sync_moves_nothing():
    Path("in").mkdir()
    for name, size in [("level.csv", 5), ("camera.raw", 12 * MIB)]:
        Path("in", name).write_bytes(random.randbytes(size))
        os.utime(Path("in", name), (time.time() - 86400,) * 2)

    def copy_with_both():
        rclone("analyst-0", "copy", "--s3-upload-cutoff=5M", "in", f"mesh:{BUCKET}/analyst-0/rclone")
        aws("sync", "in", f"s3://{BUCKET}/analyst-0/aws").check_returncode()
        settle()
        return len(client("analyst-0").list_object_versions(Bucket=BUCKET)["Versions"])

    assert [copy_with_both(), copy_with_both()] == [4, 4]


def metadata_and_checksums_come_back_and_no_disk_shows_them():
    gateway, analyst, level = client("gateway-0"), client("analyst-0"), {"Bucket": BUCKET, "Key": "gateway-0/level"}
    given = {"Metadata": {"sighting": "an otter"}, "CacheControl": "max-age=60", "ContentLanguage": "cy"}
    sha256 = base64.b64encode(hashlib.sha256(b"1.42").digest()).decode()
    assert gateway.put_object(**level, **given, Body=b"1.42", ChecksumAlgorithm="SHA256")["ChecksumSHA256"] == sha256
    settle()
    for read in (analyst.head_object, analyst.get_object):
        assert read(**level, ChecksumMode="ENABLED").items() >= (given | {"ChecksumSHA256": sha256}).items()
        assert read(**level, ResponseCacheControl="no-cache")["CacheControl"] == "no-cache"
    assert "ChecksumSHA256" not in analyst.get_object(**level, Range="bytes=1-")
    said = analyst.get_object_attributes(**level, ObjectAttributes=["Checksum", "ObjectSize"])
    assert (said["Checksum"]["ChecksumSHA256"], said["ObjectSize"]) == (sha256, 4)
    for node in NODES.values():
        disk = b"".join(path.read_bytes() for path in Path(node["dir"]).rglob("*") if path.is_file())
        assert b"an otter" not in disk and base64.b64decode(sha256) not in disk


def a_copy_has_the_bytes_and_the_metadata_and_hides_no_thief():
    analyst, large = client("analyst-0"), random.randbytes(11 * MIB)
    source, copy = {"Bucket": BUCKET, "Key": "gateway-0/large"}, {"Bucket": BUCKET, "Key": "analyst-0/copy"}
    put = client("gateway-0").put_object(**source, Body=large, Metadata={"river": "wye"})
    settle()
    assert analyst.copy_object(**copy, CopySource=source)["CopyObjectResult"]["ETag"] == put["ETag"]
    assert analyst.head_object(**copy)["Metadata"] == {"river": "wye"}
    assert refusal(analyst.copy_object, **copy, CopySource=copy) == "InvalidRequest"
    assert refusal(analyst.copy_object, **copy, CopySource=source, CopySourceIfMatch='"00"') == "PreconditionFailed"
    analyst.copy_object(**copy, CopySource=copy, MetadataDirective="REPLACE", Metadata={"river": "usk"})
    assert analyst.head_object(**copy)["Metadata"] == {"river": "usk"}
    analyst.copy(source, BUCKET, "analyst-0/in-parts")
    for key in ("analyst-0/copy", "analyst-0/in-parts"):
        assert analyst.get_object(Bucket=BUCKET, Key=key)["Body"].read() == large

    blindmesh("analyst-0", "remove", "gateway-0", "--trust-nothing", "--yes")
    suspect = source | {"VersionId": put["VersionId"]}
    assert refusal(analyst.copy_object, **copy, CopySource=suspect) == "InvalidObjectState"


def an_upload_is_listed_until_it_is_completed_and_is_saved_once():
    gateway, key, parts = client("gateway-0"), {"Bucket": BUCKET, "Key": "gateway-0/raw"}, [os.urandom(5 * MIB), b"end"]
    upload = key | {"UploadId": gateway.create_multipart_upload(**key, ChecksumAlgorithm="CRC32")["UploadId"]}
    listed = []
    for number, part in enumerate([*parts, b"unused"], 1):
        listed.append({"PartNumber": number, "ETag": gateway.upload_part(**upload, PartNumber=number, Body=part)["ETag"]})
    assert [it["UploadId"] for it in gateway.list_multipart_uploads(Bucket=BUCKET)["Uploads"]] == [upload["UploadId"]]
    pages = gateway.get_paginator("list_parts").paginate(**upload, PaginationConfig={"PageSize": 2})
    assert [part["Size"] for page in pages for part in page["Parts"]] == [5 * MIB, 3, 6]
    assert refusal(gateway.complete_multipart_upload, **upload, MultipartUpload={"Parts": listed}) == "EntityTooSmall"

    def complete(_):
        return gateway.complete_multipart_upload(**upload, MultipartUpload={"Parts": listed[:2]})["VersionId"]

    with ThreadPoolExecutor(4) as pool:
        (version,) = set(pool.map(complete, range(8)))
    assert refusal(gateway.complete_multipart_upload, **upload, MultipartUpload={"Parts": listed[:1]}) == "NoSuchUpload"
    assert "Uploads" not in gateway.list_multipart_uploads(Bucket=BUCKET)
    settle()
    analyst = client("analyst-0")
    assert [it["VersionId"] for it in analyst.list_object_versions(Bucket=BUCKET)["Versions"]] == [version]
    composite = crc32(b"".join(base64.b64decode(crc32(part)) for part in parts)) + "-2"
    assert analyst.head_object(**key, ChecksumMode="ENABLED")["ChecksumCRC32"] == composite
    assert [analyst.get_object(**key, PartNumber=number)["Body"].read() for number in (1, 2)] == parts
    assert refusal(analyst.get_object, **key, PartNumber=3) == "InvalidPart"
    last = analyst.get_object(**key, PartNumber=2, ChecksumMode="ENABLED")
    assert (last["ChecksumCRC32"], last["ChecksumType"], last["PartsCount"]) == (crc32(b"end"), "COMPOSITE", 2)
    described = analyst.get_object_attributes(**key, ObjectAttributes=["ObjectParts", "ETag"])
    assert [it["ChecksumCRC32"] for it in described["ObjectParts"]["Parts"]] == [crc32(part) for part in parts]
    assert described["ETag"] == hashlib.md5(b"".join(parts)).hexdigest()


def versions_are_listed_newest_first_on_pages_of_any_size():
    gateway, analyst, written = client("gateway-0"), client("analyst-0"), {}
    for name in ["a", "b/c", "a", "d", "a", "d", "e"]:
        version = gateway.put_object(Bucket=BUCKET, Key=name, Body=name)["VersionId"]
        written.setdefault(f"gateway-0/{name}", []).insert(0, version)
    settle()
    for key in ("gateway-0/a", "gateway-0/e"):
        blindmesh("analyst-0", "retract", written[key].pop(0))
    expected = [(key, version, version == ids[0]) for key, ids in sorted(written.items()) for version in ids]
    for size in [1, 2, 1000]:

        def listed(**request):
            paginator = analyst.get_paginator("list_object_versions")
            pages = list(paginator.paginate(Bucket=BUCKET, PaginationConfig={"PageSize": size}, **request))
            versions = [(it["Key"], it["VersionId"], it["IsLatest"]) for page in pages for it in page.get("Versions", [])]
            return versions, [folder["Prefix"] for page in pages for folder in page.get("CommonPrefixes", [])]

        assert listed() == (expected, [])
        assert listed(Prefix="gateway-0/", Delimiter="/") == (expected[:2] + expected[3:], ["gateway-0/b/"])
    assert doubt(analyst.list_object_versions(Bucket=BUCKET)) == "hidden"


def s3fs_on_the_analyst(**options):
    import s3fs

    s3 = NODES["analyst-0"]["s3"]
    options["config_kwargs"] = {"retries": {"total_max_attempts": 1}}
    return s3fs.S3FileSystem(key=s3["access_key"], secret=s3["secret_key"], endpoint_url=s3["url"], **options)


def failure(call, *arguments):
    try:
        outcome = call(*arguments)
    except Exception as error:
        return repr(error)
    raise AssertionError(f"{call} gave {outcome}")


@contextlib.contextmanager
def watching():
    """Gives a function that writes to a logger's file, and returns once the analyst reads that."""

    def write(name, data, mode="ab"):
        with open(f"logger/{name}", mode) as file:
            file.write(data)
        command = [MESH["binary"], "--dir", NODES["analyst-0"]["dir"], "get", f"gateway-0/{name}"]
        deadline = time.monotonic() + 120
        while subprocess.run(command, capture_output=True, check=False).stdout != Path("logger", name).read_bytes():
            assert time.monotonic() < deadline

    Path("logger").mkdir()
    os.kill(NODES["gateway-0"]["pid"], signal.SIGKILL)
    with started("gateway-0", "--watch=logger", "--watch-interval=20ms", "--watch-gather-for=0s", "--watch-overwritten=*.jpg"):
        yield write


def an_old_etag_soon_ceases_to_read_a_file_that_has_grown():
    analyst = client("analyst-0")
    with watching() as write:
        write("level.csv", b"level\n1\n")
        (listed,) = analyst.list_objects_v2(Bucket=BUCKET)["Contents"]
        expiry = time.monotonic() + 10
        write("level.csv", b"2\n")
    old = {"Key": listed["Key"], "Range": "bytes=0-7", "IfMatch": listed["ETag"]}
    while time.monotonic() < expiry:
        with contextlib.suppress(ClientError):
            analyst.get_object(Bucket=BUCKET, **old)
        time.sleep(0.5)
    assert refusal(analyst.get_object, **old) == "PreconditionFailed"


def a_rotation_fails_the_page_that_would_miss_it_and_hides_no_version():
    analyst, pictures = client("analyst-0"), [random.randbytes(3000) for _ in range(2)]
    with watching() as write:
        write("battery.csv", b"volts\n12\n")
        for picture in pictures:
            write("latest.jpg", picture, "wb")
        marker = analyst.list_objects(Bucket=BUCKET, MaxKeys=1)["NextMarker"]
        token = analyst.list_objects_v2(Bucket=BUCKET, MaxKeys=1)["NextContinuationToken"]
        os.rename("logger/latest.jpg", "logger/a.jpg")
        write("a.jpg", b"")
    assert refusal(analyst.list_objects, Marker=marker) == "ServiceUnavailable"
    assert refusal(analyst.list_objects_v2, ContinuationToken=token) == "ServiceUnavailable"
    versions = analyst.list_object_versions(Bucket=BUCKET)["Versions"]
    assert {analyst.get_object(Bucket=BUCKET, Key=it["Key"], VersionId=it["VersionId"])["Body"].read() for it in versions} >= {*pictures}


def no_client_passes_over_a_doubtful_file_or_folder():
    gateway, analyst = client("gateway-0"), client("analyst-0")
    gateway.put_object(Bucket=BUCKET, Key="a/rain.csv", Body=b"sound")
    honest = gateway.put_object(Bucket=BUCKET, Key="a/level.csv", Body=b"honest")["VersionId"]
    for key in ["a/level.csv", "b/only.csv"]:
        gateway.put_object(Bucket=BUCKET, Key=key, Body=b"forged")
    settle()
    rclone("analyst-0", "copy", f"mesh:{BUCKET}/gateway-0/a", "out")
    session = s3fs_on_the_analyst()
    session.ls(BUCKET)
    blindmesh("analyst-0", "remove", "gateway-0", "--trust-through", honest, "--yes")

    assert refusal(analyst.get_object, Key="gateway-0/b/only.csv") == "ServiceUnavailable"
    assert "suspect" in failure(session.glob, f"{BUCKET}/*/*/*.csv")
    assert "suspect" in failure(s3fs_on_the_analyst(version_aware=True).cat, f"{BUCKET}/gateway-0/a/*.csv")
    for flag in ["--update", "--max-age=24h"]:
        assert "CalledProcessError" in failure(rclone, "analyst-0", "copy", flag, f"mesh:{BUCKET}/gateway-0/a", "out")
    pages = analyst.get_paginator("list_object_versions").paginate(Bucket=BUCKET, Prefix="gateway-0/a/l", MaxKeys=1)
    assert [it["VersionId"] for page in pages for it in page["Versions"]] == ["null", honest]


def rclone_fetches_an_upload_that_has_the_size_and_the_date_of_the_last():
    for reading in b"1.42", b"1.57", b"1.61":
        client("gateway-0").put_object(Bucket=BUCKET, Key="level", Body=reading, Metadata={"mtime": "1790000000"})
        settle()
        rclone("analyst-0", "copy", f"mesh:{BUCKET}/gateway-0", "out")
        assert Path("out/level").read_bytes() == reading
    gateway, analyst = client("gateway-0"), client("analyst-0")
    versions = [gateway.put_object(Bucket=BUCKET, Key="state", Body=b"%02d" % n)["VersionId"] for n in range(6)]
    settle()
    analyst.meta.events.register("before-send", lambda request, **_: request.headers.update({"User-Agent": "rclone/1"}))
    heads = [analyst.head_object(Bucket=BUCKET, Key="gateway-0/state", VersionId=it) for it in versions]
    assert len({it["Metadata"].get("mtime", it["LastModified"]) for it in heads}) == len(heads), heads


def uploads_that_broke_off_replace_nothing_and_hold_up_no_other():
    gateway = client("gateway-0")
    assert put_signed("level", b"42\n", {"Content-Range": "bytes 2-4/5", "x-amz-content-sha256": "UNSIGNED-PAYLOAD"})[0] == 400
    first, *_, last = (gateway.create_multipart_upload(Bucket=BUCKET, Key="film")["UploadId"] for _ in range(257))
    assert refusal(gateway.create_multipart_upload, Key="other") == "SlowDown"
    assert refusal(gateway.abort_multipart_upload, Key="film", UploadId=first) == "NoSuchUpload"
    gateway.abort_multipart_upload(Bucket=BUCKET, Key="film", UploadId=last)


def a_key_with_a_carriage_return_is_listed_as_it_is():
    from xml.etree import ElementTree

    analyst = client("analyst-0")
    analyst.put_object(Bucket=BUCKET, Key="analyst-0/a\rb", Body=b"1\r")
    s3 = NODES["analyst-0"]["s3"]
    request = AWSRequest("GET", f"{s3['url']}/{BUCKET}?list-type=2", {"x-amz-content-sha256": "UNSIGNED-PAYLOAD"})
    SigV4Auth(Credentials(s3["access_key"], s3["secret_key"]), "s3", "us-east-1").add_auth(request)
    key = ElementTree.fromstring(send(request.url, None, dict(request.headers), "GET")[1]).findtext(".//{*}Key")
    assert analyst.get_object(Bucket=BUCKET, Key=key)["Body"].read() == b"1\r"


def duckdb_on_the_analyst():
    import duckdb
    import duckdb_extension_httpfs

    s3, database = NODES["analyst-0"]["s3"], duckdb.connect()
    httpfs = next(Path(duckdb_extension_httpfs.__file__).parent.rglob("*.duckdb_extension"))
    database.sql(f"LOAD '{httpfs}'")
    database.sql(f"""CREATE SECRET (TYPE s3, KEY_ID '{s3["access_key"]}', SECRET '{s3["secret_key"]}',
        ENDPOINT '{s3["url"].removeprefix("http://")}', URL_STYLE 'path', USE_SSL false)""")
    return database


def a_query_goes_on_while_its_files_grow_and_fails_if_one_is_replaced():
    import duckdb
    import s3fs

    def write(name, text, mode="ab"):
        with open(f"logger/{name}", mode) as file:
            file.write(text)
        deadline, key = time.monotonic() + 120, f"gateway-0/{name}"
        while [it["size"] for it in blindmesh("analyst-0", "ls", "--exact", key)] != [os.path.getsize(f"logger/{name}")]:
            assert time.monotonic() < deadline

    def query(meanwhile):
        """DuckDB has asked about both files by the time that it reads a row of the first."""
        pending[:] = [meanwhile]
        return database.execute(f"SELECT sum(pause(level)) FROM 's3://{BUCKET}/gateway-0/*.csv'").fetchall()

    def pause(level: int) -> int:
        while pending:
            pending.pop()()
        return level

    Path("logger").mkdir()
    os.kill(NODES["gateway-0"]["pid"], signal.SIGKILL)
    s3, database, pending = NODES["analyst-0"]["s3"], duckdb_on_the_analyst(), []
    database.create_function("pause", pause, side_effects=True).execute("SET threads = 1; SET http_retries = 0")
    with started("gateway-0", "--watch=logger", "--watch-interval=20ms", "--watch-gather-for=0s"):
        write("a.csv", b"level\n1\n")
        write("b.csv", b"level\n10\n")
        assert query(lambda: write("b.csv", b"100\n")) == [(11,)]
        assert query(lambda: None) == [(111,)]

        files = s3fs.S3FileSystem(key=s3["access_key"], secret=s3["secret_key"], endpoint_url=s3["url"])
        with files.open(f"{BUCKET}/gateway-0/b.csv", cache_type="none") as file:
            write("b.csv", b"1000\n")
            assert file.read() == b"level\n10\n100\n"
            try:
                assert not query(lambda: write("b.csv", b"level\n" + b"7\n" * 20, "wb")), "it read a part of another file"
            except duckdb.Error as error:
                assert "ETag" in str(error), error
            earlier = {"Key": "gateway-0/b.csv", "Range": "bytes=0-5", "IfMatch": file.details["ETag"]}
            assert refusal(client("analyst-0").get_object, **earlier) == "PreconditionFailed"


def a_file_that_was_fetched_ahead_is_not_given_once_it_is_replaced_or_retracted():
    def put(day, text):
        Path(f"{day}.csv").write_text(text)
        blindmesh("gateway-0", "put", "--wait", f"{day}.csv")

    def get(day, headers=None, call="get_object", method="GET"):
        url = analyst.generate_presigned_url(call, {"Bucket": BUCKET, "Key": f"gateway-0/{day}.csv"})
        return send(url, headers=headers, method=method)

    def begin_a_query():
        """After two files, the next four are fetched together."""
        analyst.list_objects_v2(Bucket=BUCKET)
        assert [get(day) for day in range(3)] == [(200, "old")] * 3

    analyst, as_duckdb = client("analyst-0"), {"User-Agent": "duckdb/v1", "Range": "bytes=0-2"}
    for day in range(6):
        put(day, "old")
    begin_a_query()
    put(3, "new")
    assert [get(3), get(3, as_duckdb)] == [(200, "new"), (206, "old")], "only DuckDB reads as of its listing"
    get(3, as_duckdb, "head_object", "HEAD")
    assert get(3, as_duckdb) == (206, "new")

    begin_a_query()
    blindmesh("analyst-0", "retract", "gateway-0/4.csv")
    assert [get(4)[0], get(4, as_duckdb)[0]] == [404, 404]


def duckdb_and_pandas_query_across_gateways():
    import pandas

    gateways, frames = [node for node in NODES if node.startswith("gateway")], []
    for gateway in gateways:
        for day in range(3):
            frame = pandas.DataFrame({"gauge": gateway, "level_mm": random.choices(range(4000), k=5000)})
            client(gateway).put_object(Bucket=BUCKET, Key=f"csv/{day}.csv", Body=frame.to_csv(index=False))
            client(gateway).put_object(Bucket=BUCKET, Key=f"parquet/{day}.parquet", Body=frame.to_parquet())
            frames.append(frame)
    settle()
    expected = pandas.concat(frames).groupby("gauge")["level_mm"].sum().to_dict()

    s3, database = NODES["analyst-0"]["s3"], duckdb_on_the_analyst()
    for kind in ["csv", "parquet"]:
        query = f"SELECT gauge, sum(level_mm) FROM 's3://{BUCKET}/*/{kind}/*.{kind}' GROUP BY gauge"
        assert dict(database.sql(query).fetchall()) == expected

    options = {"key": s3["access_key"], "secret": s3["secret_key"], "endpoint_url": s3["url"]}
    csv = [f"s3://{BUCKET}/{gateway}/csv/{day}.csv" for gateway in gateways for day in range(3)]
    parquet = [f"s3://{BUCKET}/{gateway}/parquet" for gateway in gateways]
    for read, urls in [(pandas.read_csv, csv), (pandas.read_parquet, parquet)]:
        table = pandas.concat(read(url, storage_options=options) for url in urls)
        assert table.groupby("gauge")["level_mm"].sum().to_dict() == expected


globals()[sys.argv[1]]()
