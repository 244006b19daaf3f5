"""The plan: which node runs on which host. It is the only thing that the hosts share."""

import json
import sys
from dataclasses import asdict, dataclass, field

# Reading an object back takes a process, and on an archive a search, so beyond this many only a sample is read.
SAMPLED = 6_000
# Records keep this many hex digits of an id or a hash, so that they stay small enough to collect.
KEPT_DIGITS = 16


@dataclass
class Member:
    name: str
    role: str
    host: str
    id: str = ""
    port: int = 0
    rtt_s: float = 0
    bits_per_s: int = 0
    backlog: int = 0
    history: int = 0
    bits_per_s_up: int = 0
    # The rest of its link, in the shaper's words.
    shape: list[str] = field(default_factory=list)


@dataclass
class Plan:
    workload: str
    members: list[Member]
    seed: int = 0
    sizes: dict = field(default_factory=dict)
    not_applied: list[str] = field(default_factory=list)
    sampled: int = SAMPLED
    copies: int = 0
    per_sync: int = 1
    # On packet links, the UDP port of each host's shaper.
    trunks: dict[str, int] = field(default_factory=dict)
    # Each entry of these three begins with its seconds from the clock's start.
    events: list = field(default_factory=list)
    writes: list = field(default_factory=list)
    reads: list = field(default_factory=list)

    @classmethod
    def load(cls, folder):
        fields = json.loads((folder / "plan.json").read_text())
        return cls(**dict(fields, members=[Member(**member) for member in fields["members"]]))

    def save(self, folder):
        (folder / "plan.json").write_text(json.dumps(asdict(self), indent=1))

    def on(self, host):
        return [member for member in self.members if member.host == host] or sys.exit(
            f"error: the plan puts no node on {host}"
        )

    def of(self, role):
        return [member for member in self.members if member.role == role]

    def objects(self):
        return sum(member.history + member.backlog for member in self.members) + len(self.writes)

    def lasts_s(self):
        return max((entry[0] for entry in self.events + self.writes + self.reads), default=0)

    def destroyed(self):
        return {name for _, verb, nodes in self.events if verb == "destroy" for name in nodes}

    def stations_read_by(self, analyst):
        """The gateways of which this analyst reads every file."""
        analysts = [member.name for member in self.of("analyst")]
        return [gateway.name for gateway in self.of("gateway")[analysts.index(analyst) :: len(analysts)]]

    def sample(self, ids):
        """Those of `ids` whose bytes are checked. Every host picks the same ones by itself."""
        one_in = max(1, -(-self.objects() // self.sampled))
        return [object_id for object_id in ids if int(object_id[:8], 16) % one_in == 0]
