"""Every way of reading one name. Each gives an `Answer`, and judges nothing."""

import base64
import hashlib
import re
import urllib.request
import warnings
from functools import cache

import boto3
from botocore.config import Config
from botocore.exceptions import ClientError

from .machine import S3_PORT
from .oracle import Answer
from .story import PATIENCE_S, Failure

DRAWS = ["get --output --stale --range", "s3-credentials", "run --s3"]

_NO_PROXY = urllib.request.build_opener(urllib.request.ProxyHandler({}))
# S3.md: the doubts that leave out nothing published, or that fail the very range which they concern.
HEADER_ONLY = {"behind", "lost", "gap"}
# S3.md: the names that some odd keys are saved under.
ODD_KEYS = {"odd/.\ufffd/notes": "odd//notes", "odd/..\ufffd/tab \ufffd09": "odd/./tab\t"}


def key_of(name):
    station, own = name.split("/", 1)
    return f"{station}/{ODD_KEYS.get(own, own)}"


def get(mesh, reader, name, *flags):
    reply = reader.ask("get", name, *flags, quietly=True)
    data = None if reply.code else reply.out
    way = " ".join(["get", *flags])
    return Answer(way, data, reply.error, is_refused=reply.code == 3, is_stale="--stale" in flags)


def get_stale(mesh, reader, name):
    return get(mesh, reader, name, "--stale")


def get_to_file(mesh, reader, name):
    path = mesh.scratch("read")
    reply = reader.ask("get", name, "--output", path, quietly=True)
    data = path.read_bytes() if path.exists() else None
    path.unlink(missing_ok=True)
    return Answer("get --output", data, reply.error, is_refused=reply.code == 3 and data is None)


def get_range(mesh, reader, name, part):
    text = str(part.start) if part.start < 0 else f"{part.start}-{'' if part.stop is None else part.stop - 1}"
    answer = get(mesh, reader, name, f"--range={text}")
    answer.part = part
    return answer


def s3(mesh, reader, name, part=None):
    """Clients show no header, so the only word that counts is a refusal. One that names a version is then followed."""
    only = {"Range": f"bytes={part.start}-{part.stop - 1}"} if part else {}
    way, word = " ".join(["S3", *only.values()]), ""
    while True:
        try:
            reply = s3_client(reader).get_object(Bucket="blindmesh", Key=key_of(name), **only)
            break
        except ClientError as error:
            # The version that was offered may be only the start of a file, and have no bytes in the range.
            if word and error.response["Error"]["Code"] == "InvalidRange":
                version = {"Bucket": "blindmesh", "Key": key_of(name), "VersionId": only["VersionId"]}
                if s3_client(reader).head_object(**version)["ContentLength"] > part.start:
                    raise Failure("S3 refuses a range that it has", f"{name}: {way}") from error
                return Answer(way, b"", word, part=part)
            offered = re.search(r"VersionId ([0-9a-f]{64}(?:-cut)?)", str(error))
            if word or not offered:
                return Answer(way, None, str(error), is_refused=error.response["ResponseMetadata"]["HTTPStatusCode"] != 404)
            only["VersionId"], word = offered[1], str(error)
    header = reply["ResponseMetadata"]["HTTPHeaders"].get("x-blindmesh-doubt", "")
    answer = Answer(way, reply["Body"].read(), word, part=part, aside=header)
    if not word and not answer.codes <= HEADER_ONLY | ({"suspect"} if "gap" in header else set()):
        raise Failure("S3 serves a doubtful file", f"{name}: {answer}")
    if not part and not word and not header:
        _compare_other_s3_calls(mesh, reader, name, reply, answer.data)
    return answer


def _compare_other_s3_calls(mesh, reader, name, reply, data):
    """They must describe the very version that was read. The copy is abandoned, so that it changes no listing."""
    client, version = s3_client(reader), {"Bucket": "blindmesh", "Key": key_of(name), "VersionId": reply["VersionId"]}
    upload = {"Bucket": "blindmesh", "Key": f"{reader.name}/copy"}
    upload["UploadId"] = client.create_multipart_upload(**upload)["UploadId"]
    copied = client.upload_part_copy(**upload, PartNumber=1, CopySource=version)["CopyPartResult"]
    client.abort_multipart_upload(**upload)
    described = client.get_object_attributes(**version, ObjectAttributes=["ObjectSize", "ETag", "ObjectParts"])
    part_sums = [part["ChecksumSHA256"] for part in described.get("ObjectParts", {}).get("Parts", [])]
    facts = {
        "a copy": copied["ETag"].strip('"') == hashlib.md5(data).hexdigest(),
        "its attributes": (described["ObjectSize"], f'"{described["ETag"]}"') == (len(data), reply["ETag"]),
        "its parts": part_sums in ([], [base64.b64encode(hashlib.sha256(data).digest()).decode()]),
        "its presigned URL": _NO_PROXY.open(client.generate_presigned_url("get_object", version)).read() == data,
        "its date": not _is_unmodified(client, version) or _has_had_only(mesh, name, data),
        "its metadata": reply["Metadata"] in ({}, {"size": str(len(data))}),
        "its versions": _is_among_versions(mesh, reader, name),
    }
    if not all(facts.values()):
        raise Failure("S3's calls disagree", f"{name}: {facts}")


def copy_to_an_analyst(mesh, dice):
    """`CopyObject`, of a name that reads with no warning. It ends a history, since the model has no writes by analysts."""
    names = sorted(name for station in mesh.stations for name in station.writes)
    copier, reader = dice.choice(mesh.analysts), dice.choice(mesh.analysts)
    if not names:
        return
    name, copy = dice.choice(names), f"{copier.name}/copy"
    source = s3(mesh, copier, name)
    if source.data is None or source.word or source.aside:
        return
    mesh.tell(f"{copier.name} copies {name}", depth=2)
    s3_client(copier).copy_object(Bucket="blindmesh", Key=copy, CopySource={"Bucket": "blindmesh", "Key": key_of(name)})
    mesh.sync(copier)
    if get(mesh, reader, copy).data != source.data:
        raise Failure("S3's calls disagree", f"{reader.name} does not read the copy of {name}")


def _is_unmodified(client, version):
    try:
        client.head_object(**version, IfModifiedSince="2099-01-01")
    except ClientError as error:
        if error.response["Error"]["Code"] != "304":
            raise
        return True
    return False


def _has_had_only(mesh, name, data):
    """A client that holds any other bytes of this name must not be told that they are current."""
    return all(write.data == data for write in mesh.name(name).writes if write.is_replicated and not write.file)


def _is_among_versions(mesh, reader, name):
    """A loss stops a listing even where the name is proved to be later. Such a refusal needs a cause, like any other."""
    try:
        versions = s3_client(reader).list_object_versions(Bucket="blindmesh", Prefix=key_of(name))["Versions"]
        return any(it["Key"] == key_of(name) for it in versions)
    except ClientError as error:
        if error.response["Error"]["Code"] != "ServiceUnavailable":
            raise
        mesh.name(name).judge(Answer("S3's list of versions", None, str(error), is_refused=True))
    return True


def python(mesh, reader, name, stale=False):
    # Which copy of the package this is, is known only once the options have been read.
    import blindmesh

    with warnings.catch_warnings(record=True) as caught:
        warnings.simplefilter("always")
        try:
            data = blindmesh.FileSystem(dir=reader.folder, stale=stale).cat_file(name)
        except FileNotFoundError:
            data = None
        except blindmesh.Error as error:
            return Answer("Python", None, str(error), is_refused=True)
    word = " ".join(str(it.message) for it in caught if it.category is blindmesh.Doubt)
    return Answer("Python", data, word, is_stale=stale)


def whole_ways(reader):
    return [get, get_stale, get_to_file, python] + ([s3] if reader.is_running else [])


@cache
def s3_client(machine):
    keys = machine.must("s3-credentials", quietly=True)[0]
    client = boto3.client(
        "s3",
        endpoint_url=f"http://{machine.address}:{S3_PORT}",
        aws_access_key_id=keys["access_key"],
        aws_secret_access_key=keys["secret_key"],
        region_name="us-east-1",
        config=Config(retries={"total_max_attempts": 1}, read_timeout=PATIENCE_S, proxies={}),
    )
    # Nodes restart, and no failure is tried again, so no connection may be used twice.
    client.meta.events.register("before-send", lambda request, **_: request.headers.update(Connection="close"))
    return client
