"""What the `user` scripts share, beside _mesh.py."""

import http.server
import threading

from _mesh import *

WATCH = ("--watch", LOGGER, "--watch-interval", "300ms", "--watch-gather-for", "0s")
sys.excepthook = lambda *error: (sys.__excepthook__(*error), clean_up(), os._exit(2))


def need(holds, what):
    if not holds:
        print("set-up failed:", what)
        sys.exit(2)


def put(node, name, data, *flags):
    return json.loads(bm(node, "put", "--json", *flags, "--name", name, "-", data=data).stdout)["id"]


def alerts(node):
    return {alert["code"]: alert for alert in status(node)["alerts"]}


def names(prefix="", node="ada"):
    return [
        json.loads(line)["name"]
        for line in bm(node, "ls", "--names", "--json", *filter(None, [prefix])).stdout.splitlines()
    ]


def tell(archive="a1", after="2s"):
    """Restarts an archive with a webhook on loopback. Returns the list into which its messages go."""
    messages = []

    class Hook(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            messages.append(json.loads(self.rfile.read(int(self.headers["content-length"]))))
            self.send_response(204)
            self.end_headers()

        def log_message(*_):
            pass

    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Hook)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    stop(archive)
    start(
        archive,
        "--notify",
        f"http://127.0.0.1:{server.server_port}/",
        "--notify-after",
        after,
        env={"NO_PROXY": "127.0.0.1"},
    )
    return messages


def copy_card():
    """Runs a copy of the gateway's folder as `copy`, in turns with `gauge`, until one raises `cloned`. Returns that one, and the other."""
    start("gauge")
    put("gauge", "first.csv", b"1\n", "--wait")
    stop("gauge")
    shutil.copytree(ROOT / "gauge", ROOT / "copy", ignore=shutil.ignore_patterns("socket"))
    start("gauge")
    start("copy")
    for turn in range(20):
        for one, other in (("gauge", "copy"), ("copy", "gauge")):
            put(one, f"{one}{turn}.csv", b"1\n")
            bm(one, "sync")
            if "cloned" in alerts(one):
                return one, other
    need(False, "no copy raised `cloned`")


def log_rows(text, folder=LOGGER, node="gauge"):
    with open(folder / "level.csv", "a") as file:
        file.write(text)
    settle(node=node)


def a_moment():
    """A time in UTC that is clear of what came before, and of what comes after."""
    time.sleep(3)
    moment = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    time.sleep(3)
    return moment
