"""Changes one fact of a record at a time, and wants a new breach of the promise that it touches."""

import copy

from .content import ROW
from .judge import Judge, digest


class Lies:
    """Each method whose name begins with a promise's id tells one lie. The record must have a theft and an outage."""

    def __init__(self, events, truth):
        self.events, self.truth, early = copy.deepcopy(events), truth, truth.phases["healing"] - 30
        self.safe = [w for w in truth.of["write"] if w["id"] and w["safe"] < early and not truth.hidings.get(w["id"])]

    def all(self, kind, **facts):
        return [e for e in self.events if e["k"] == kind and facts.items() <= e.items()]

    def drop(self, is_dropped):
        self.events = [e for e in self.events if not is_dropped(e)]

    def versions(self, name):
        return [w for w in self.safe if w["name"] == name]

    def quiet_read(self, way):
        """The last whole read, with no warning, of a name that has several versions."""
        reads = [e for e in self.all("read", way=way, said="") if "sha" in e and not (e.get("id") or e.get("span"))]
        return next(e for e in reversed(reads) if len(self.versions(e["name"])) > 2)

    def give_oldest(self, way):
        read = self.quiet_read(way)
        oldest = self.versions(read["name"])[0]
        read.update(size=oldest["size"], sha=digest(oldest["key"], oldest["size"]))

    def take_an_object_from(self, archives, occasion):
        for disk in self.all("disk", occasion=occasion):
            if disk["who"] < f"a{archives}":
                disk["held"] = [id for id in disk["held"] if id != self.safe[0]["id"]]

    def last_status(self):
        return self.all("status", who="a1", state="ready")[-1]

    def p30_a_read_has_other_bytes(self):
        self.quiet_read("get")["sha"] = "0"

    def p31_a_silent_read_has_an_older_version(self):
        self.give_oldest("get")

    def p31_a_read_with_an_older_version_only_warns(self):
        read = self.quiet_read("get")
        self.give_oldest("get")
        read.update(said="! 3 archives are dark", stale=False)

    def p50_an_s3_read_has_an_older_version(self):
        self.give_oldest("s3")

    def p52_a_version_id_reads_another_version(self):
        read = self.quiet_read("s3")
        self.give_oldest("s3")
        read["id"] = self.versions(read["name"])[1]["id"]

    def p56_python_has_an_older_version(self):
        self.give_oldest("python")

    def p32_a_name_is_not_found(self):
        read = self.quiet_read("get")
        del read["sha"]
        read.update(code=1, absent=True)

    def p34_a_read_is_refused_with_two_archives_dark(self):
        read = self.quiet_read("get")
        del read["sha"]
        read.update(code=3, t0=read["t0"] + 999)

    def p33_a_listing_is_short(self):
        listing = self.all("list", view="--objects")[-1]
        listing.update(said="", lines=[line for line in listing["lines"] if line[1] != self.safe[0]["id"]])

    def p42_a_folder_is_short(self):
        self.all("folder", way="get -r", prefix="")[-1].update(said="", code=0, files={})

    def p47_a_rescue_is_short_and_exits_0(self):
        [e for e in self.all("folder") if e.get("damage")][-1].update(said="", code=0, files={})

    def p47_a_rescue_is_short_and_says_only_what_it_always_says(self):
        said = "! Left out 3 earlier versions: see --versions."
        [e for e in self.all("folder") if e.get("damage")][-1].update(said=said, code=0, files={})

    def p58_a_power_cut_takes_replicated_rows_out_of_a_file(self):
        last = [w for w in self.truth.of["write"] if w["way"] == "watch" and "grows" in w["name"]]
        last = [w for w in last if w["who"] == "logger1"][-1]
        key, size, end = f"{last['key']}@{ROW}>rows 0", 2 * ROW, self.events[-1]["t1"]
        about = {"name": last["name"], "size": size, "id": None}
        self.events.append({"k": "write", "who": "logger1", "way": "watch", "key": key, "unsure": True, **about})
        self.events[-1].update(t0=end, t1=end)
        folder = {"k": "folder", "who": "ada", "way": "get -r", "prefix": last["name"], "said": "", "code": 0}
        self.events.append({**folder, "files": {last["name"]: [size, digest(key, size)]}, "t0": end + 1, "t1": end + 1})

    def b3_no_archive_has_a_replicated_object(self):
        self.take_an_object_from(7, "end")

    def p19_one_archive_lacks_a_replicated_object(self):
        self.take_an_object_from(1, "end")

    def b2_no_archive_had_a_replicated_object_in_the_blackout(self):
        self.take_an_object_from(7, "blackout")

    def b7_the_stolen_laptop_opens_a_late_backlog(self):
        self.all("disk")[-1]["opened"] = [w["id"] for w in self.all("write", who="late")]

    def p93_the_stolen_laptop_opens_something_after_the_erasure(self):
        self.all("disk", who="a1")[-1]["opened"] = ["0"]

    def b6_an_archive_has_a_name(self):
        self.all("search", who="a1")[-1]["found"] = ["x"]

    def b5_one_roster_differs(self):
        self.last_status()["roster"]["digest"] = "0"

    def b4_one_set_differs(self):
        self.last_status()["objects"]["digest"] = "0"

    def p86_one_of_two_concurrent_removals_is_forgotten(self):
        self.events.append({"k": "rival", "who": "ada", "removed": "spare-ada", "admitted": "pick-ada"})
        self.events.append({"k": "members", "who": "a1", "present": ["spare-ada", "pick-ada"]})

    def p20_an_alert_stays(self):
        self.last_status().update(alerts=[{"code": "x"}], code=3)

    def p20_a_sound_card_is_said_to_fail_its_reads(self):
        self.quiet_read("get")["said"] = "! At least 1 object of sound is held up: its disk failed to read them"

    def p17_a_dark_archive_is_called_live(self):
        for status in self.all("status"):
            if "alerts" in status:
                status.update(alerts=[], code=0)

    def p111_an_archive_takes_a_gigabyte(self):
        self.last_status()["peak_kib"] = 1 << 20

    def p2_saves_fail(self):
        for write in self.all("write", who="late"):
            write["id"] = None
        self.drop(lambda e: e["k"] == "read" and e["name"].startswith("late/"))

    def p101_no_message_comes(self):
        self.drop(lambda e: e["k"] == "message")


def uncaught_lies(events):
    truth = Judge(copy.deepcopy(events)).run()

    def is_caught(name):
        lies, promise = Lies(events, truth), name.partition("_")[0].upper()
        getattr(lies, name)()
        count = lambda judge: sum(promise in ids.split() for ids, _, _ in judge.breaches)
        return count(Judge(lies.events).run()) > count(truth)

    return [name for name in vars(Lies) if name[1].isdigit() and not is_caught(name)]
