"""Uploads to a gateway's S3 bucket."""

from botocore.exceptions import ClientError

from ..story import Failure, only_if
from ..ways import ODD_KEYS, s3_client
from .acts import PUT_NAMES, pick
from .feature import Feature, step


class S3(Feature):
    @step(6)
    def upload(self, dice):
        gateway = self.mesh.pick_gateway(dice)
        # A signature is good only near the time that it gives.
        only_if(gateway.is_running and not gateway.clock_offset_s)
        name, data = pick(PUT_NAMES, dice), self.mesh.contents(dice)
        if dice.random() < 0.2:
            name = dice.choice(list(ODD_KEYS))
        key = dice.choice(["", f"{gateway.station.name}/"]) + ODD_KEYS.get(name, name)
        send = _in_parts if dice.random() < 0.25 else _at_once
        try:
            reply = send(s3_client(gateway), {"Bucket": "blindmesh", "Key": key}, data)
            write = gateway.disk.save(name, data, [gateway.clock_s()], reply["VersionId"])
        except ClientError as error:
            if "full card" not in gateway.troubles:
                raise Failure("upload failed", f"{key} on {gateway.name}: {error}") from None
            write = gateway.disk.attempt(name, data, [gateway.clock_s()])
        self.mesh.tell(f"{gateway.name} is sent {key} through S3: {write}", depth=2)


def _at_once(client, where, data):
    return client.put_object(**where, Body=data, Metadata={"size": str(len(data))}, ChecksumAlgorithm="SHA256")


def _in_parts(client, where, data):
    begun = client.create_multipart_upload(**where, Metadata={"size": str(len(data))}, ChecksumAlgorithm="SHA256")
    upload = {**where, "UploadId": begun["UploadId"]}
    part = client.upload_part(**upload, PartNumber=1, Body=data)
    if upload["UploadId"] not in [it["UploadId"] for it in client.list_multipart_uploads(Bucket=where["Bucket"])["Uploads"]]:
        raise Failure("upload not listed", upload)
    listed = {"Parts": [{"PartNumber": 1, "ETag": part["ETag"]}]}
    first, again = (client.complete_multipart_upload(**upload, MultipartUpload=listed) for _ in range(2))
    if first["VersionId"] != again["VersionId"]:
        raise Failure("upload saved twice", upload)
    return first
