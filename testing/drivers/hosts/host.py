"""The steps that run one host's nodes, and record what they are given and what they say."""

import json
import os
import shutil
import subprocess
import sys
import threading
import time
from contextlib import ExitStack, closing

from common import usage
from common.node import CommandFailed, Node, end
from common.shaper import Shaper
from common.steps import exit_on_sigterm
from common.waiting import side_by_side

from . import survey, workload
from .plan import Plan
from .records import Recorder, digest, digest_of_get, short

FOUNDER = "analyst-0"
START_TIME_FILE = "links-up-at"
POLL_S = 0.5


def start(arguments):
    """Saves this host's backlog offline, brings its links up at the agreed time, and runs until SIGTERM."""
    host = Host(arguments)
    host.install(arguments.at)
    with ExitStack() as running:
        host.launch(running)
        side_by_side(host.save_backlog, host.gateways, os.cpu_count())
        host.recorder.make_durable()
        print(f"ready, with {arguments.at - time.time():.0f} s to spare", flush=True)
        host.run(running)


def restart(arguments):
    """After a crash or a power cut, records what the archives' disks kept, and runs the nodes again."""
    host = Host(arguments)
    for archive in host.archives:
        began = time.time()
        host.recorder.write(
            "kept", archive.name, began, held=list(map(short, survey.held(host.nodes[archive.name])))
        )
    with ExitStack() as running:
        host.launch(running)
        print("restarted", flush=True)
        host.run(running)


def cost_of(node):
    """What a node has used since it started, unless it has just ended."""
    try:
        return dict(cpu_s=usage.cpu_s([node]), rss_mib=usage.peak_rss_mib(node))
    except (AttributeError, IndexError, OSError):
        return {}


class Host:
    def __init__(self, arguments):
        self.arguments = arguments
        self.plan = Plan.load(arguments.plan)
        self.members = self.plan.on(arguments.host)
        self.gateways = [member for member in self.members if member.role == "gateway"]
        self.archives = [member for member in self.members if member.role == "archive"]
        self.nodes = {
            member.name: Node(arguments.binary, arguments.data / member.name) for member in self.members
        }
        self.recorder = Recorder(arguments.out)
        self.shaper = None

    def install(self, links_up_at):
        def join(member):
            node = self.nodes[member.name]
            shutil.copytree(self.arguments.plan / "nodes" / member.name, node.folder)
            if member.name != FOUNDER:
                node.output("join", self.arguments.plan / f"{member.role}.ticket")

        side_by_side(join, self.members, os.cpu_count())
        (self.arguments.data / START_TIME_FILE).write_text(str(links_up_at))
        # A power cut is to test what the nodes wrote, and not the copies made here.
        os.sync()

    def launch(self, running):
        flags = {archive.name: ["--listen", f"0.0.0.0:{archive.port}"] for archive in self.archives}
        if self.gateways:
            links = [(gateway.rtt_s, gateway.bits_per_s) for gateway in self.gateways]
            self.shaper = running.enter_context(closing(Shaper(self.arguments.shaper, links)))
            flags |= {g.name: ["--proxy", proxy] for g, proxy in zip(self.gateways, self.shaper.proxies)}
        running.callback(side_by_side, Node.stop, self.nodes.values())
        side_by_side(
            lambda node: node.start(self.arguments.out / f"{node.name}.log", *flags.get(node.name, [])),
            self.nodes.values(),
            os.cpu_count(),
        )
        streams = []
        for gateway in self.gateways:
            events = subprocess.Popen(
                self.nodes[gateway.name].command("events", "--json"), stdout=subprocess.PIPE
            )
            running.callback(end, events)
            streams.append(events.stdout)
        for number, lines in enumerate(streams):
            # The first line says that no later event will be missed.
            if not lines.readline():
                raise CommandFailed(f"{self.gateways[number].name} could not be followed")
            threading.Thread(target=self.follow, args=(number, lines), daemon=True).start()

    def save_backlog(self, gateway):
        node, digests = self.nodes[gateway.name], {}

        def files():
            for name, content in workload.files(
                self.plan.seed, gateway.name, gateway.backlog, self.plan.size
            ):
                digests[name] = digest(content)
                yield name, content

        lines = node.put_all(files()) if gateway.backlog else []
        sealed = {
            id: digest_of_get(node, "--raw", id) for id in self.plan.sample(line["id"] for line in lines)
        }
        objects = {
            short(line["id"]): dict(
                size=line["size"],
                plain=digests[line["name"].removeprefix(f"{node.name}/")],
                sealed=sealed.get(line["id"]),
            )
            for line in lines
        }
        self.recorder.write("saved", gateway.name, objects=objects)

    def follow(self, number, lines):
        for line in lines:
            at, event = time.time(), json.loads(line)
            if event["event"] == "replicated":
                self.recorder.write(
                    "replicated",
                    self.gateways[number].name,
                    at,
                    ids=list(map(short, event["ids"])),
                    holders=event["holders"],
                    link_bytes=self.shaper.carried()[number],
                    **cost_of(self.nodes[self.gateways[number].name]),
                )

    def run(self, running):
        exit_on_sigterm(0)
        links_up_at = float((self.arguments.data / START_TIME_FILE).read_text())
        trigger = self.arm_nudges(running)
        time.sleep(max(0, links_up_at - time.time()))
        if self.gateways:
            self.bring_links_up(trigger, links_up_at)
        filling = [member for member in self.members if member.role != "gateway"]
        while True:
            filling = [member for member in filling if not self.note_if_complete(member)]
            self.recorder.make_durable()
            self.note_crashes()
            time.sleep(POLL_S)

    def arm_nudges(self, running):
        """Each gateway is nudged, as by a modem's link-up hook, once the file that this returns is closed.

        Starting hundreds of processes in turn would add a second to the wait of the last.
        """
        reading, writing = os.pipe()
        for gateway in self.gateways:
            nudge = self.nodes[gateway.name].command("sync", "--timeout", "1h")
            armed = ["sh", "-c", 'read -r _; exec "$@" >/dev/null 2>&1', "sh", *nudge]
            running.callback(end, subprocess.Popen(armed, stdin=reading))
        os.close(reading)
        return running.enter_context(open(writing, "w"))

    def bring_links_up(self, trigger, agreed_at):
        at = time.time()
        self.shaper.up()
        trigger.close()
        for gateway in self.gateways:
            self.recorder.write("up", gateway.name, at, agreed_at=agreed_at)

    def note_if_complete(self, member):
        try:
            is_complete = survey.has_everything(self.plan, member, self.nodes[member.name].status())
        except CommandFailed as error:
            print(error, file=sys.stderr)
            return False
        if is_complete:
            self.recorder.write("complete", member.name, **cost_of(self.nodes[member.name]))
        return is_complete

    def note_crashes(self):
        for node in self.nodes.values():
            if node.process and node.process.poll() is not None:
                self.recorder.write("exited", node.name, code=node.process.returncode)
                node.process = None
