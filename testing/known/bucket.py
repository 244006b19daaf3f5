"""A cold store in memory, behind a line of a given speed."""

import hashlib
import os
import re
import socket
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs, urlsplit


class Bucket:
    """An S3 server: PUT, multipart uploads, HEAD and ranged GET. `env` is what a node needs to reach it.

    `up` and `down` are the bytes a second that all requests share.
    """

    def __init__(self):
        self.objects, self.parts, self.up, self.down, self.received, self.sent = {}, {}, None, None, 0, 0

        bucket, line = self, {"up": threading.Lock(), "down": threading.Lock()}

        def carry(way, count):
            if rate := getattr(bucket, way):
                with line[way]:
                    time.sleep(count / rate)
                time.sleep(0.0005)

        class Handler(BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def log_message(self, *_):
                pass

            def answer(self, code, body=b"", **headers):
                self.send_response(code)
                headers = {
                    "ETag": f'"{hashlib.md5(body).hexdigest()}"',
                    "Last-Modified": self.date_time_string(),
                    "Content-Length": len(body),
                    **headers,
                }
                for name, value in headers.items():
                    self.send_header(name.replace("_", "-"), str(value))
                self.end_headers()
                for at in range(0, len(body) if self.command != "HEAD" else 0, 1 << 15):
                    carry("down", len(piece := body[at : at + (1 << 15)]))
                    self.wfile.write(piece)
                    bucket.sent += len(piece)

            def serve(self):
                url, body, size = urlsplit(self.path), bytearray(), int(self.headers["Content-Length"] or 0)
                key, query = url.path, parse_qs(url.query, keep_blank_values=True)
                while len(body) < size:
                    if not (piece := self.rfile.read(min(1 << 15, size - len(body)))):
                        self.close_connection = True
                        return
                    carry("up", len(piece))
                    body += piece
                    bucket.received += len(piece)

                if "uploads" in query:
                    bucket.parts[upload := os.urandom(8).hex()] = {}
                    tag = "InitiateMultipartUploadResult"
                    return self.answer(200, f"<{tag}><UploadId>{upload}</UploadId></{tag}>".encode())
                if "uploadId" in query:
                    parts = bucket.parts.get(query["uploadId"][0])
                    if parts is None:
                        return self.answer(404)
                    if self.command == "PUT":
                        parts[int(query["partNumber"][0])] = bytes(body)
                        return self.answer(200)
                    del bucket.parts[query["uploadId"][0]]
                    if self.command == "DELETE":
                        return self.answer(204)
                    bucket.objects[key] = b"".join(parts[number] for number in sorted(parts))
                    return self.answer(
                        200, b'<CompleteMultipartUploadResult><ETag>"whole"</ETag></CompleteMultipartUploadResult>'
                    )
                if self.command == "PUT":
                    bucket.objects[key] = bytes(body)
                    return self.answer(200)
                body, wanted = bucket.objects.get(key), re.match(r"bytes=(\d+)-(\d+)", self.headers["Range"] or "")
                if body is None or not wanted:
                    return self.answer(404) if body is None else self.answer(200, body)
                start, end = int(wanted[1]), min(int(wanted[2]) + 1, len(body))
                if start >= end:
                    return self.answer(416)
                self.answer(206, body[start:end], Content_Range=f"bytes {start}-{end - 1}/{len(body)}")

            do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = serve

        class Server(ThreadingHTTPServer):
            request_queue_size = 128

            def server_bind(self):
                # So that what a client has given up on does not go on filling the line.
                self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
                super().server_bind()

            def handle_error(self, *_):
                pass

        server = Server(("127.0.0.1", 0), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.env = {
            "AWS_ENDPOINT": f"http://127.0.0.1:{server.server_port}",
            "AWS_ALLOW_HTTP": "true",
            "AWS_REGION": "local",
            "AWS_ACCESS_KEY_ID": "archive",
            "AWS_SECRET_ACCESS_KEY": "not-a-real-secret",
            "NO_PROXY": "127.0.0.1",
            "no_proxy": "127.0.0.1",
        }


def local_files(archive):
    return [file for folder in ("segments", "large") for file in (archive.dir / "data" / folder).glob("*")]
