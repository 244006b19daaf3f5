"""The last step on each host: what its nodes have, once the faults are over."""

import os
import sys
import tempfile
import time
from pathlib import Path

from common import usage
from common.node import CommandFailed, Node
from common.waiting import holds_within, side_by_side

from .plan import Plan
from .records import Recorder, digest, digest_of_get, short

SYNC_S = 10
DAMAGE_FOUND = 3
# A read mostly waits for the network.
READS_AT_ONCE = 8


def survey(arguments):
    """Waits for this host's nodes to converge, then records what they hold and what they can read."""
    plan, recorder = Plan.load(arguments.plan), Recorder(arguments.out)
    destroyed = plan.destroyed()
    members = [member for member in plan.on(arguments.host) if member.name not in destroyed]
    nodes = {member.name: Node(arguments.binary, arguments.data / member.name) for member in members}
    deadline = time.monotonic() + arguments.settle

    def settle(member):
        return holds_within(
            deadline - time.monotonic(), lambda: is_settled(plan, member, nodes[member.name]), poll_s=1
        )

    def record(member):
        recorder.write("survey", member.name, **examine(plan, member, nodes[member.name]))

    settled = side_by_side(settle, members, READS_AT_ONCE * os.cpu_count())
    side_by_side(record, members, os.cpu_count())
    recorder.make_durable()
    print(f"surveyed {len(members)} nodes, of which {sum(settled)} had everything")


def has_everything(plan, member, status):
    if member.role == "archive" and plan.copies:
        has_its_share = status["state"] == "ready" and status["shares"]["to_fetch"] == 0
        return has_its_share and status["objects"]["known"] >= plan.objects()
    return status["objects"]["held" if member.role == "archive" else "known"] >= plan.objects()


def is_settled(plan, member, node):
    """A gateway hears of the others' objects only when it syncs."""
    caught_up = member.role != "gateway" or node.sync(SYNC_S)
    return caught_up and has_everything(plan, member, node.status())


def held(node):
    """The objects that a node has, once it has checked every byte on its disk."""
    node.output("verify", accept=(0, DAMAGE_FOUND))
    return [line["id"] for line in node.lines("ls") if line["held"]]


def read_station(plan, node, station):
    """The digests of all its files by their names, and of a sample by their ids. A read that fails gives none."""
    with tempfile.TemporaryDirectory() as folder:
        try:
            ids = [line["id"] for line in node.lines("ls", f"{station}/")]
            lines = node.lines("get", "-r", f"{station}/", "-o", folder) if ids else []
        except CommandFailed as error:
            print(error, file=sys.stderr)
            return {}, {}
        files = {line["name"]: digest(Path(folder, line["name"]).read_bytes()) for line in lines}
    return files, {short(id): digest_of_get(node, id) for id in plan.sample(ids)}


def examine(plan, member, node):
    def digests(ids, flags, at_once):
        return dict(
            zip(map(short, ids), side_by_side(lambda id: digest_of_get(node, *flags, id), ids, at_once))
        )

    status = node.status()
    facts = dict(roster=status["roster"]["digest"], objects=status["objects"]["digest"])
    facts |= dict(alerts=[alert["code"] for alert in status["alerts"]], disk_bytes=usage.disk_bytes(node))
    if member.role == "analyst":
        stations, files, plain = plan.stations_read_by(member.name), {}, {}
        for by_name, by_id in side_by_side(lambda it: read_station(plan, node, it), stations, READS_AT_ONCE):
            files |= by_name
            plain |= by_id
        return dict(facts, plain=plain, files=files)
    ids = held(node)
    sealed = digests(plan.sample(ids), ["--raw"], os.cpu_count()) if member.role == "archive" else {}
    return dict(facts, held=list(map(short, ids)), sealed=sealed)
