"""One host's nodes, their links, and the record of what they are given and what they say."""

import json
import os
import socket
import subprocess
import threading
import time
from argparse import Namespace
from collections import defaultdict
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, closing
from typing import IO

from common import usage
from common.node import CommandFailed, Node, end
from common.shaper import Shaper
from common.waiting import side_by_side

from .plan import Member, Plan
from .records import Recorder, digest, digest_of_get, short


def cost_of(node: Node) -> dict[str, float]:
    """What a node has used since it started, unless it has just ended."""
    try:
        return dict(cpu_s=round(usage.cpu_s([node]), 3), rss_mib=round(usage.peak_rss_mib(node), 1))
    except (AttributeError, IndexError, OSError):
        return {}


class Local:
    def __init__(self, arguments: Namespace, running: ExitStack) -> None:
        """Makes the links, which are down. All that is started here stops when `running` ends."""
        self.arguments, self.running = arguments, running
        self.plan = Plan.load(arguments.plan)
        self.members = self.plan.on(arguments.host)
        self.gateways = [member for member in self.members if member.role == "gateway"]
        self.core = [member for member in self.members if member.role != "gateway"]
        self.nodes = {it.name: Node(arguments.binary, arguments.data / it.name) for it in self.members}
        self.commands: dict[str, list[subprocess.Popen]] = defaultdict(list)
        self.recorder = Recorder(arguments.out)
        shaped = self.members if self.plan.trunks else self.gateways
        self.links = {member.name: number for number, member in enumerate(shaped)}
        if shaped:
            self.shaper = running.enter_context(closing(self.open_shaper(shaped)))
        running.callback(side_by_side, Node.stop, self.nodes.values())

    def open_shaper(self, shaped: list[Member]) -> Shaper:
        links = [(member.rtt_s, member.bits_per_s, *member.shape) for member in shaped]
        if not self.plan.trunks:
            return Shaper(self.arguments.shaper, links)
        hosts = ",".join(f"{socket.gethostbyname(host)}:{port}" for host, port in self.plan.trunks.items())
        flags = ["--hosts", hosts, "--host", str(list(self.plan.trunks).index(self.arguments.host))]
        return Shaper(self.arguments.shaper, links, packets=True, flags=flags)

    def connect(self, names: list[str]) -> dict[str, int]:
        """Returns what each link has carried so far."""
        numbers = self.link_numbers(names)
        return dict(zip(self.links, self.shaper.up(*numbers), strict=True)) if numbers else {}

    def disconnect(self, names: list[str]) -> None:
        if numbers := self.link_numbers(names):
            self.shaper.down(*numbers)

    def link_numbers(self, names: list[str]) -> list[int]:
        return [self.links[name] for name in names if name in self.links]

    def carried(self) -> dict[str, int]:
        return dict(zip(self.links, self.shaper.carried(), strict=True)) if self.links else {}

    def start(self, member: Member) -> None:
        flags, prefix = ["--listen", f"0.0.0.0:{member.port}"] if member.port else [], []
        if self.plan.trunks:
            prefix = ["nsenter", f"--net={self.shaper.namespaces[self.links[member.name]][1]}"]
        elif member.name in self.links:
            flags += ["--proxy", self.shaper.proxies[self.links[member.name]]]
        self.nodes[member.name].start(self.arguments.out / f"{member.name}.log", *flags, prefix=prefix)

    def kill(self, names: list[str]) -> None:
        """A node's commands go first, or one of them would stand in for it."""
        for name in names:
            node = self.nodes[name]
            process, node.process = node.process, None
            for doomed in filter(None, [*self.commands[name], process]):
                doomed.kill()
                doomed.wait()

    def save(self, gateway: str, phase: str, files: Iterable[tuple[str, bytes]]) -> None:
        node, digests = self.nodes[gateway], {}

        def noted() -> Iterator[tuple[str, bytes]]:
            for name, content in files:
                digests[name] = digest(content)
                yield name, content

        lines, at = node.put_all(noted()), time.time()
        sealed = {id: digest_of_get(node, "--raw", id) for id in self.plan.sample(line["id"] for line in lines)}
        objects = {
            short(line["id"]): dict(
                name=f"{gateway}/{line['name']}",
                size=line["size"],
                plain=digests[line["name"]],
                sealed=sealed.get(line["id"]),
            )
            for line in lines
        }
        self.recorder.write("saved", gateway, at, phase=phase, objects=objects)

    def follow(self, gateway: Member) -> None:
        """Records its receipts from now on."""
        command = self.nodes[gateway.name].command("events", "--json", "--no-announced")
        events = subprocess.Popen(command, stdout=subprocess.PIPE)
        self.commands[gateway.name].append(events)
        self.running.callback(end, events)
        # The first line says that no later event will be missed.
        if not (events.stdout and events.stdout.readline()):
            raise CommandFailed(f"{gateway.name} could not be followed")
        threading.Thread(target=self.record_receipts, args=(gateway.name, events.stdout), daemon=True).start()

    def record_receipts(self, gateway: str, lines: IO[bytes]) -> None:
        for line in lines:
            at, event = time.time(), json.loads(line)
            if event["event"] == "replicated":
                self.recorder.write(
                    "replicated",
                    gateway,
                    at,
                    ids=list(map(short, event["ids"])),
                    holders=event["holders"],
                    link_bytes=self.carried()[gateway],
                    **cost_of(self.nodes[gateway]),
                )

    def record_meters(self, members: list[Member]) -> None:
        carried = self.carried()
        for member in members:
            if cost := cost_of(self.nodes[member.name]):
                self.recorder.write("meter", member.name, link_bytes=carried.get(member.name), **cost)

    def record_disks(self, kind: str, names: list[str]) -> None:
        for name in names:
            self.recorder.write(kind, name, disk_bytes=usage.disk_bytes(self.nodes[name]))

    def record_crashes(self) -> None:
        for node in self.nodes.values():
            if (process := node.process) and process.poll() is not None and node.process:
                self.recorder.write("exited", node.name, code=process.returncode)
                node.process = None

    def start_all(self, members: list[Member]) -> None:
        side_by_side(self.start, members, os.cpu_count())
