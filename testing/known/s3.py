"""Using the bucket that a node serves."""

import boto3
from botocore.config import Config
from botocore.exceptions import ClientError

from .mesh import free_address


def s3_client(node, address, **config):
    keys = node.lines("s3-credentials")[0]
    config = Config(**{"retries": {"total_max_attempts": 1}, "max_pool_connections": 32, "proxies": {}, **config})
    return boto3.client(
        "s3",
        endpoint_url=f"http://{address}",
        region_name="us-east-1",
        config=config,
        aws_access_key_id=keys["access_key"],
        aws_secret_access_key=keys["secret_key"],
    )


def start_s3(node, *flags, **config):
    """Starts the node with its bucket, and returns a client."""
    node.s3_address = free_address()
    node.start("--s3", node.s3_address, *flags)
    return s3_client(node, node.s3_address, **config)


def s3_get(s3, key, **more):
    """The status, the body and the header of doubts."""
    try:
        reply = s3.get_object(Bucket="blindmesh", Key=key, **more)
        body = reply["Body"].read()
    except ClientError as error:
        reply, body = error.response, error.response["Error"].get("Message", "").encode()
    return (
        reply["ResponseMetadata"]["HTTPStatusCode"],
        body,
        reply["ResponseMetadata"]["HTTPHeaders"].get("x-blindmesh-doubt"),
    )
