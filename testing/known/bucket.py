"""Just enough of S3, on loopback, for a script to give it the habits of some real store. It checks no signature."""

import http.server
import re
import threading
import urllib.parse


class Bucket(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    objects: dict[str, bytes] = {}
    # The length of each request's body.
    uploaded: list[int] = []

    @classmethod
    def serve(cls) -> dict[str, str]:
        """Gives the variables with which an archive reaches it."""
        server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), cls)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        return {
            "AWS_ACCESS_KEY_ID": "archive",
            "AWS_SECRET_ACCESS_KEY": "not-a-real-secret",
            "AWS_REGION": "eu-west-1",
            "AWS_ENDPOINT": f"http://127.0.0.1:{server.server_port}",
            "AWS_EC2_METADATA_DISABLED": "true",
        }

    def reply(self, code: int, body: bytes = b"", **headers: str) -> None:
        self.send_response(code)
        usual = {"Content-Length": str(len(body)), "ETag": '"1"', "Last-Modified": self.date_time_string()}
        for name, value in (usual | headers).items():
            self.send_header(name.replace("_", "-"), value)
        self.end_headers()
        self.wfile.write(b"" if self.command == "HEAD" else body)

    def answer(self, key: str, body: bytes) -> None:
        if self.command == "PUT":
            self.objects[key] = body
            self.reply(200)
        elif key not in self.objects:
            self.reply(404, b"<Error><Code>NoSuchKey</Code></Error>")
        elif span := re.match(r"bytes=(\d+)-(\d+)", self.headers.get("Range", "")):
            data = self.objects[key]
            first, last = int(span[1]), min(int(span[2]), len(data) - 1)
            self.reply(206, data[first : last + 1], Content_Range=f"bytes {first}-{last}/{len(data)}")
        else:
            self.reply(200, self.objects[key])

    def do_GET(self) -> None:
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.uploaded.append(len(body))
        self.answer(urllib.parse.urlsplit(self.path).path, body)

    do_HEAD = do_PUT = do_GET

    def log_message(self, *_: object) -> None:
        pass
