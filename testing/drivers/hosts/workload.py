"""The parts of a workload file (testing/workloads/README.md) that separate machines can play."""

import math
import random
import re
from collections import ChainMap, Counter

SECONDS = {"us": 1e-6, "ms": 1e-3, "s": 1}
BYTES = {"B": 1, "kB": 10**3, "MB": 10**6, "GB": 10**9, "KiB": 1 << 10, "MiB": 1 << 20, "GiB": 1 << 30}
BITS_PER_S = {"bit": 1, "kbit": 10**3, "mbit": 10**6, "gbit": 10**9}


def quantity(text, units):
    match = re.fullmatch(r"([\d.]+) ?(\w+)", text)
    if not match or match[2] not in units:
        raise ValueError(f"{text!r} is not a number of {', '.join(units)}")
    return float(match[1]) * units[match[2]]


def seconds(text):
    return quantity(text, SECONDS)


def names(nodes):
    """Spells out a name, an inclusive range such as `gateway-0..29`, or a list of those."""
    if isinstance(nodes, list):
        return [name for item in nodes for name in names(item)]
    if span := re.fullmatch(r"(\w+)-(\d+)\.\.(\d+)", nodes):
        return [f"{span[1]}-{number}" for number in range(int(span[2]), int(span[3]) + 1)]
    return [nodes]


def link_of(workload, name):
    """A node's round trip in seconds, and its rate in bits a second or 0. Later entries win, key by key."""
    link = ChainMap(*(link for link in reversed(workload.get("links", [])) if name in names(link["nodes"])))
    return seconds(link.get("rtt", "0s")), round(quantity(link.get("rate", "0bit"), BITS_PER_S))


def backlog_counts(workload, gateways, scale):
    """How many objects each gateway saves, by its number."""
    backlog, skew = workload["backlog"], workload["objects"].get("skew", 0)
    busy = range(min(gateways, backlog.get("gateways", gateways)))
    weights = [(number + 1) ** -skew for number in busy]
    return Counter(
        random.Random(workload["seed"]).choices(busy, weights, k=round(backlog["objects"] * scale))
    )


def backlog_size(workload):
    size = workload["backlog"].get("size") or workload["objects"]["size"]
    return dict(median=quantity(size["median"], BYTES), sigma=size["sigma"], max=quantity(size["max"], BYTES))


def files(seed, gateway, count, size):
    """One gateway's backlog, as (name, bytes)."""
    draws = random.Random(f"{seed}/{gateway}")
    for number in range(count):
        length = min(draws.lognormvariate(math.log(size["median"]), size["sigma"]), size["max"])
        yield f"backlog/{number:07d}.bin", draws.randbytes(max(1, round(length)))


def not_applied(workload):
    links = workload.get("links", [])
    shapes_others = any(not name.startswith("gateway") for link in links for name in names(link["nodes"]))
    has_faults = any((event["at"], event["do"]) != ("0s", "connect") for event in workload.get("events", []))
    parts = {
        "history": "history" in workload,
        "live": "live" in workload,
        "links of archives and analysts, which use the real network": shapes_others,
        "loss": any("loss" in link for link in links),
        "events, except that every gateway connects at the start": has_faults,
    }
    return [part for part, is_in_the_file in parts.items() if is_in_the_file]
