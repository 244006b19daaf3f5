"""A webhook on loopback. It logs each request in FOLDER/requests, and answers with the status in FOLDER/status."""

import json
import ssl
import sys
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

folder = Path(sys.argv[1])


class Webhook(BaseHTTPRequestHandler):
    def do_POST(self):
        status = int((folder / "status").read_text())
        body = self.rfile.read(int(self.headers["Content-Length"])).decode()
        headers = {name.lower(): value for name, value in self.headers.items()}
        with open(folder / "requests", "a") as log:
            print(json.dumps({"status": status, "path": self.path, "headers": headers, "body": body}), file=log)
        self.send_response(status)
        self.send_header("Location", "/elsewhere")
        self.end_headers()

    def log_message(self, *_):
        pass


server = HTTPServer(("127.0.0.1", 0), Webhook)
if (folder / "certificate").exists():
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(folder / "certificate", folder / "key")
    server.socket = tls.wrap_socket(server.socket, server_side=True)
print(server.server_port, flush=True)
server.serve_forever()
