"""The parts of a workload file (testing/workloads/README.md) that separate machines can play."""

import math
import random
import re
from collections import Counter, defaultdict

SECONDS = {"us": 1e-6, "ms": 1e-3, "s": 1, "m": 60}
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


def links(workload):
    """Each node's keys of `[[links]]`, by its name. Later entries win, key by key."""
    merged = defaultdict(dict)
    for link in workload.get("links", []):
        for name in names(link["nodes"]):
            merged[name] |= link
    return merged


def shape(link):
    """The fields of a member that describe its link. A rate of 0 is no limit."""

    def bits_per_s(text):
        return round(quantity(text, BITS_PER_S))

    rate = link.get("rate", "0bit")
    words = {
        "rate_up": lambda text: f"up={bits_per_s(text)}",
        "queue": lambda text: f"queue={text}",
        "loss": lambda text: f"loss={float(text.removesuffix('%')) / 100}",
        "burst": lambda packets: f"burst={packets}",
    }
    return dict(
        rtt_s=seconds(link.get("rtt", "0s")),
        bits_per_s=bits_per_s(rate),
        bits_per_s_up=bits_per_s(link.get("rate_up", "0bit")),
        shape=[word(link[key]) for key, word in words.items() if key in link],
    )


def zipf(draws, items, skew, count):
    return draws.choices(items, [(rank + 1) ** -skew for rank in range(len(items))], k=count)


def counts(workload, phase, gateways, scale):
    """How many objects of the history or the backlog each gateway saves, by its number."""
    part, skew = workload.get(phase, {}), workload["objects"].get("skew", 0)
    busy = range(min(gateways, part.get("gateways", gateways)))
    return Counter(zipf(random.Random(workload["seed"]), busy, skew, round(part.get("objects", 0) * scale)))


def sizes(workload):
    def of(phase):
        size = workload.get(phase, {}).get("size") or workload["objects"]["size"]
        return dict(median=quantity(size["median"], BYTES), sigma=size["sigma"], max=quantity(size["max"], BYTES))

    return {phase: of(phase) for phase in ("history", "backlog", "live")}


def file_name(phase, number):
    return f"{phase}/{number:07d}.bin"


def files(seed, gateway, phase, numbers, size):
    """Some of one gateway's files, as (name, bytes)."""
    for number in numbers:
        draws = random.Random(f"{seed}/{gateway}/{phase}/{number}")
        length = min(draws.lognormvariate(math.log(size["median"]), size["sigma"]), size["max"])
        yield file_name(phase, number), draws.randbytes(max(1, round(length)))


def arrivals(draws, live, rate_key, scale):
    """The times of independent arrivals at a mean rate."""
    per_s, times = live.get(rate_key, 0) * scale, [0]
    while per_s and (at_s := times[-1] + draws.expovariate(per_s)) < seconds(live["for"]):
        times.append(at_s)
    return times[1:]


def live_writes(workload, gateways, scale):
    """The time and the gateway of each."""
    draws = random.Random(f"{workload['seed']}/writes")
    times = arrivals(draws, workload.get("live", {}), "writes_per_s", scale)
    return list(zip(times, zipf(draws, gateways, workload["objects"].get("skew", 0), len(times))))


def live_reads(workload, analysts, gateways, scale):
    """The time of each, its analyst, and which of `gateways` it reads from."""
    if not gateways:
        return []
    draws, live = random.Random(f"{workload['seed']}/reads"), workload.get("live", {})
    times = arrivals(draws, live, "reads_per_s", scale)
    readers = draws.choices(analysts, k=len(times))
    return list(zip(times, readers, zipf(draws, gateways, live.get("read_skew", 0), len(times))))


def is_playable(event, packets):
    is_timed = not event["at"].endswith("%")
    if not is_timed or event["do"] not in ("connect", "disconnect", "destroy"):
        return False
    return packets or all(name.startswith("gateway") for name in names(event["nodes"]))


def events(workload, gateways, packets):
    """The time, verb and nodes of each event that is played. Last of all, every link that is down comes up."""
    playable = (event for event in workload.get("events", []) if is_playable(event, packets))
    played = sorted(((seconds(it["at"]), it["do"], names(it["nodes"])) for it in playable), key=lambda it: it[0])
    down, destroyed = set(gateways), set()
    for _, verb, nodes in played:
        nodes[:] = [name for name in nodes if name not in destroyed]
        down = down.union(nodes) if verb == "disconnect" else down.difference(nodes)
        destroyed.update(nodes if verb == "destroy" else ())
    return [*played, (played[-1][0] if played else 0, "connect", sorted(down))]


def not_applied(workload, packets):
    entries = workload.get("links", [])
    shapes_others = any(not name.startswith("gateway") for link in entries for name in names(link["nodes"]))
    parts = {
        "links of archives and analysts, which use the real network": shapes_others and not packets,
        "loss": any("loss" in link for link in entries) and not packets,
        "declared": any("declared" in link for link in entries),
        "data": "data" in workload["objects"],
        "after_sync": workload.get("backlog", {}).get("after_sync"),
        "live reads, which need a history": workload.get("live", {}).get("reads_per_s") and "history" not in workload,
    }
    unplayable = (event for event in workload.get("events", []) if not is_playable(event, packets))
    return [part for part, is_in_the_file in parts.items() if is_in_the_file] + [
        f"{event['do']} at {event['at']}" for event in unplayable
    ]
