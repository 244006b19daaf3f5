"""The first step, on any one machine."""

import tomllib
from ipaddress import IPv4Address
from itertools import cycle

from common.node import Node, admit

from . import workload as workloads
from .plan import Member, Plan

OFFLINE = ("--sync-timeout", "0s")


def prepare(arguments):
    """Enrols a fleet for these hosts, and writes a plan to copy to each of them."""
    workload = tomllib.loads(arguments.workload.read_text())
    links = workloads.links(workload)
    members = list(place(workload, links, arguments))
    names = {role: [it.name for it in members if it.role == role] for role in ("gateway", "analyst")}
    hosts = dict.fromkeys(member.host for member in members if arguments.packets)
    writes = workloads.live_writes(workload, names["gateway"], arguments.scale)
    plan = Plan(
        workload["name"],
        members,
        workload["seed"],
        workloads.sizes(workload),
        workloads.not_applied(workload, arguments.packets),
        arguments.sample,
        copies=workload["fleet"].get("copies", 0),
        per_sync=workload.get("history", {}).get("per_sync", 1),
        trunks={host: arguments.first_port + n for n, host in enumerate(hosts)},
        events=workloads.events(workload, names["gateway"], arguments.packets),
        writes=writes,
        reads=workloads.live_reads(
            workload, names["analyst"], [it.name for it in members if it.history], arguments.scale
        ),
    )
    arguments.plan.mkdir(parents=True, mode=0o700)
    enrol(plan, links, arguments)
    plan.save(arguments.plan)
    print(
        f"Planned {len(plan.members)} nodes and {plan.objects()} objects "
        f"on {len({member.host for member in plan.members})} hosts, in {arguments.plan}"
    )


def place(workload, links, arguments):
    """Deals the gateways out like cards, so that each host gets busy and quiet ones."""

    def member(role, n, host, **facts):
        name, is_shaped = f"{role}-{n}", arguments.packets or role == "gateway"
        return Member(name, role, host, **workloads.shape(links[name] if is_shaped else {}), **facts)

    for n, host in enumerate(arguments.archive_hosts):
        port = 0 if links[f"archive-{n}"].get("dial_only") else arguments.first_port + n
        yield member("archive", n, host.partition("@")[0], port=port)
    for n, host in zip(
        range(workload["fleet"]["analysts"]), cycle(arguments.analyst_hosts or arguments.gateway_hosts)
    ):
        yield member("analyst", n, host)
    gateways = arguments.gateways or workload["fleet"]["gateways"]
    history, backlog = (workloads.counts(workload, it, gateways, arguments.scale) for it in ("history", "backlog"))
    for n, host in zip(range(gateways), cycle(arguments.gateway_hosts)):
        yield member("gateway", n, host, history=history[n], backlog=backlog[n])


def address(plan, archive):
    """On packet links, an archive has the address that its host's shaper gives it."""
    if not plan.trunks:
        return f"{archive.host}:{archive.port}"
    first = IPv4Address(f"10.{list(plan.trunks).index(archive.host)}.0.1")
    return f"{first + plan.on(archive.host).index(archive)}:{archive.port}"


def enrol(plan, links, arguments):
    """Nodes join on their hosts, so that the plan holds one roster for each role and not for each node."""

    def node(member):
        return Node(arguments.binary, arguments.plan / "nodes" / member.name)

    def declarations(archive, host):
        link = links[archive.name]
        values = {
            "--address": archive.port and address(plan, archive),
            "--site": host.partition("@")[2] or link.get("site"),
            "--room": link.get("room"),
        }
        flags = [f"{flag}={value}" for flag, value in values.items() if value]
        return flags + ["--fast"] * link.get("fast", False)

    founder, *analysts = map(node, plan.of("analyst"))
    founder.output("init", "--name", founder.name)
    newcomers = {
        "archive": [
            (node(a), declarations(a, host)) for a, host in zip(plan.of("archive"), arguments.archive_hosts)
        ],
        "analyst": [(analyst, []) for analyst in analysts],
        "gateway": [(node(gateway), []) for gateway in plan.of("gateway")],
    }
    for role, requests in newcomers.items():
        if requests:
            admit(founder, role, requests, arguments.plan / f"{role}.ticket", *OFFLINE)
        if role == "archive" and plan.copies:
            founder.output("copies", plan.copies, "--yes", *OFFLINE)
    ids = {line["name"]: line["id"] for line in founder.lines("members", *OFFLINE)}
    for member in plan.members:
        member.id = ids[member.name]
