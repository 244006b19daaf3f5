"""Changes one fact of a record at a time, and wants a new breach of the promise that it touches."""

import copy

from .content import ROW, dated_rows, picture
from .judge import Judge, digest


class Lies:
    """Each method whose name begins with a promise's id tells one lie. The record must have a theft and an outage."""

    def __init__(self, events, truth):
        self.events, self.truth, early = copy.deepcopy(events), truth, truth.phases["healing"] - 30
        self.safe = [w for w in truth.of["write"] if w["id"] and w["announced"] < early and not truth.hidings.get(w["id"])]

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

    def p112_a_gateway_has_five_threads(self):
        [e for e in self.all("status", who="plain") if "threads" in e][-1]["threads"] = 5

    def p26_a_node_ends_by_itself(self):
        self.events.append({"k": "crash", "who": "a1", "what": "run", "code": 101, "said": "panicked"})

    def p1_a_saved_object_reaches_no_archive(self):
        self.events.append({**self.all("write", who="late")[0], "id": "0", "t0": 9999, "t1": 9999})

    def p9_a_saved_object_rots_and_no_alert_says_so(self):
        self.events.append({**self.all("write", who="late")[0], "id": "0"})
        self.events.append({"k": "fault", "who": "late", "kind": "card-rot", "t0": 9999, "t1": 9999})

    def p59_a_watched_file_has_other_rows(self):
        [e for e in self.all("read", way="get", said="") if "grows" in e["name"] and "sha" in e][-1]["sha"] = "0"

    def p30_a_range_has_other_bytes(self):
        [e for e in self.all("read", way="get", said="") if e.get("span") and "sha" in e][-1]["sha"] = "0"

    def p2_saves_fail(self):
        for write in self.all("write", who="late"):
            write["id"] = None
        self.drop(lambda e: e["k"] == "read" and e["name"].startswith("late/"))

    def p101_no_message_comes(self):
        self.drop(lambda e: e["k"] == "message")


class Forgeries(Lies):
    """Each method that has a docstring tells one lie, which must be caught as the breach that the docstring names.

    The record must be of a mild run. Each has its own breach, so no check can hide behind another of the same promise.
    """

    def __init__(self, events, truth):
        self.events, self.truth = copy.deepcopy(events), truth
        self.last_disks = self.all("disk", occasion="end")
        self.kept = next(w for w in self.all("write", who="bucket") if w["id"] in self.last_disks[0]["held"])

    def add(self, k, **facts):
        self.events.append({"k": k, "t0": self.events[-1]["t1"], "t1": self.events[-1]["t1"], **facts})

    def signers(self):
        return next(e for e in self.all("replicated") if self.kept["id"] in e["ids"])

    def last_folders(self):
        folders = [e for e in self.all("folder", way="get -r", prefix="") if e["t0"] > self.truth.phases["final"]]
        for folder in folders:
            folder.update(code=0, said="")
        return folders

    def an_event_names_one_archive_twice(self):
        """an event names fewer than three archives"""
        self.signers()["holders"] = ["a0", "a1", "a1"]

    def a_receipt_does_not_outlive_a_power_cut(self):
        """an archive lacks what it signed for"""
        self.add("disk", who=self.signers()["holders"][0], occasion="power cut", held=[], opened=[])

    def a_replicated_part_is_on_no_disk(self):
        """what an event calls replicated is lost"""
        self.signers()["ids"].append("0")

    def a_watched_file_lacks_a_part_that_an_event_confirmed(self):
        """an older version, with no warning"""
        name, end = "logger1/forged-grows.csv", self.events[-1]["t1"]
        self.add("write", who="logger1", name=name, way="watch", key="rows 0", size=2 * ROW, id=None)
        part = {"name": name, "offset": ROW, "size": ROW, "sha": digest("rows 0", 2 * ROW, ROW)}
        next(disk for disk in self.last_disks if "recovered" in disk)["recovered"]["0"] = part
        self.add("announced" if self.all("announced") else "replicated", who="logger1", ids=["0"], holders=[])
        read = {"name": name, "size": ROW, "sha": digest("rows 0", ROW), "t0": end + 1, "t1": end + 1}
        self.add("read", who="ada", way="get", code=0, said="", **read)

    def ciphertext_is_not_its_id(self):
        """an archive serves other ciphertext"""
        self.add("raw", who="a1", id="0", hash="1")

    def a_name_is_called_missing_in_the_dark(self):
        """not found, while it says that three archives are dark"""
        self.add("read", who="ada", way="get", name="plain/x", code=1, absent=True, said="3 archives are dark")

    def a_read_is_refused_while_two_signers_are_dark(self):
        """a write is not read while two of its signers are dark"""
        next(e for e in self.all("list") if "missed" in e)["code"] = 3

    def an_archive_lists_a_name(self):
        """an archive lists names"""
        next(e for e in self.all("list") if self.truth.roles.get(e["who"]) == "archive")["lines"][0][0] = "plain/x"

    def a_listing_invents_a_name(self):
        """a name is listed that nobody wrote"""
        self.all("list", who="ada", view="--objects")[-1]["lines"].append(["plain/x", "0", 1, None])

    def a_removal_is_refused(self):
        """an admin cannot remove a machine by itself"""
        self.add("admin", who="ada", what="remove x", needs_nobody=True, code=1)

    def a_removed_laptop_is_still_a_member(self):
        """a removal has no effect"""
        self.all("members")[-1]["present"].append("zoe")

    def the_second_stolen_laptop_opens_a_late_backlog(self):
        """a removed laptop opens what was published later"""
        self.last_disks[0]["opened_by"]["zoe"].append(self.all("write", who="late")[0]["id"])

    def a_stolen_laptop_that_still_runs_reads_a_late_backlog(self):
        """a removed laptop opens what was published later"""
        self.add("thief", who="zoe", id=self.all("write", who="late")[0]["id"], code=0)

    def a_full_disk_raises_no_alert(self):
        """a full disk refused a save, and no alert says so"""
        self.all("status", who="plain", occasion="last")[-1]["occasion"] = "refused"

    def a_sound_card_reports_a_loss(self):
        """a sound card reports a loss"""
        self.all("status", who="plain", occasion="last")[-1]["alerts"].append({"code": "saved_lost"})

    def one_archive_has_an_object_more(self):
        """an archive lacks what another holds at the end"""
        self.last_disks[0]["held"].append("0")

    def one_generation_differs(self):
        """members differ on the generation of keys"""
        self.all("status", occasion="last")[-1]["roster"]["generation"] = "0"

    def one_count_differs(self):
        """a member counts other objects than the disks hold"""
        self.all("status", occasion="last")[-1]["objects"]["known"] += 1

    def a_last_listing_has_no_copy_of_an_object(self):
        """a healed mesh lists other objects than the disks hold"""
        self.all("list", occasion="last")[-1]["uncopied"].append(self.kept["id"])

    def two_readers_pick_different_versions(self):
        """readers of a healed mesh pick different versions"""
        self.last_folders()[-1]["files"][self.kept["name"]][1] = "0"

    def a_later_version_that_was_never_confirmed_is_passed_over(self):
        """a later version survives, and is not read"""
        self.last_folders()
        self.add("write", who="bucket", name=self.kept["name"], way="put", key="noise 0", size=1, id="0", wait=True, code=None)
        self.last_disks[0]["held"].append("0")

    def the_phrase_gives_other_bytes(self):
        """the phrase does not give an object back as it was written"""
        next(disk for disk in self.last_disks if "recovered" in disk)["recovered"][self.kept["id"]]["sha"] = "0"

    def an_object_that_is_safe_counts_as_below_three(self):
        """a healed mesh counts other objects below three than those that are lost"""
        next(e for e in self.all("list") if "below_three" in e)["below_three"] += 1

    def an_object_is_not_reported_with_two_archives_left(self):
        """two archives are left, and not every object is reported"""
        self.all("status", occasion="two left")[-1]["objects"]["below_three"] = len(self.last_disks[0]["held"]) - 1

    def ask(self, k, seconds=1, **facts):
        # It comes after all else, when no fault stands.
        t0 = self.events[-1]["t1"] + 100
        self.add(k, **{"t0": t0, "t1": t0 + seconds, "code": 0, "said": "", **facts})

    def log(self, name, rows):
        self.ask("write", who="logger1", name=f"logger1/{name}", way="watch", key="rows x", size=rows * ROW, id=None)

    def strike(self, who, kind):
        self.ask("fault", who=who, kind=kind)
        self.events[-1]["t1"] += 1000
        self.add("note", t1=self.events[-1]["t0"])

    def a_read_is_refused_while_two_archives_are_paused(self):
        """a read is refused beside a quorum"""
        self.strike("a0", "pause")
        self.strike("a1", "pause")
        self.ask("list", who="ada", way="s3", view="--names", prefix="x/", lines=[], code=503)

    def a_read_takes_a_minute(self):
        """a read stands still"""
        self.ask("read", 60, who="ada", way="get", name="plain/x", code=1, absent=True)

    def a_sync_gives_up_beside_one_dark_archive(self):
        """a wait is refused beside a quorum"""
        self.strike("a0", "kill")
        self.ask("confirm", who="plain", way="sync", code=3, said="too few archives are in reach to announce it")

    def each_sync_times_out_for_a_minute(self):
        """waits stand still"""
        self.ask("note")
        for _ in range(10):
            self.add("confirm", who="forged", way="sync", code=1, said="timed out after 6s")
            self.events[-1]["t1"] += 6

    def a_healed_mesh_says_that_a_file_has_not_all_arrived(self):
        """no answer from a healed mesh"""
        self.log("forged.csv", 1)
        self.ask("confirm", who="logger1", way="sync")
        error = "logger1/forged.csv is a file which has not all arrived"
        self.ask("read", who="ada", way="s3", name="logger1/forged.csv", code=409, error=error)

    def a_sync_just_after_a_crash_leaves_a_row_behind(self):
        """not found, though it was replicated"""
        self.log("forged.csv", 1)
        self.add("fault", who="logger1", kind="kill")
        self.add("confirm", who="logger1", way="sync", code=0, said="")
        self.ask("read", who="ada", way="get", name="logger1/forged.csv", code=1, absent=True)

    def a_short_folder_says_much_of_other_things(self):
        """not found, though it was replicated"""
        self.ask("folder", who="ada", way="get -r", prefix="bucket/", files={}, said="! Left out 3 versions.\n" * 999)

    def a_rotated_log_is_listed_under_both_names(self):
        """rows are listed twice, with no warning"""
        self.log("forged.csv", 1)
        self.log("forged-old-1.csv", 2)
        sizes = {"logger1/forged.csv": ROW, "logger1/forged-old-1.csv": 2 * ROW}
        files = {name: [size, digest("rows x", size)] for name, size in sizes.items()}
        self.ask("folder", who="ada", way="get -r", prefix="logger1/forged", files=files)

    def a_rescued_piece_is_from_another_place(self):
        """a rescued piece has other bytes"""
        self.log("forged.csv", 2)
        files = {f"logger1/forged.csv@bytes-{ROW}-{2 * ROW - 1}": [ROW, digest("rows x", ROW)]}
        self.ask("folder", who="a1", way="recover read", prefix="x/", damage="zeros", files=files, code=3)

    def a_listing_repeats_a_name(self):
        """a name is listed twice"""
        self.ask("list", who="ada", way="ls", view="--names", prefix="x/", lines=[["x/a", "0", 1, None]] * 2)

    def a_sound_node_is_silent(self):
        """`status` gives no answer"""
        self.ask("status", who="a1", code=1)

    def an_empty_archives_sync_makes_a_remark(self):
        """`sync` succeeds on an archive that lacks what is replicated"""
        self.ask("refill", who="forged", held=[], said="! One archive is dark.")

    def an_alert_owns_up_to_one_of_two_losses(self):
        """a saved object rotted, and no alert said so"""
        for id in "01":
            self.ask("write", who="late", name="late/x", way="put", key="noise 0", size=1, id=id)
        self.ask("fault", who="late", kind="card-rot")
        self.ask("status", who="late", alerts=[{"code": "saved_lost", "message": "up to 1 saved objects rotted"}])

    def an_archive_that_rotted_long_before_lacks_what_it_signed_for(self):
        """an archive lacks what it signed for"""
        self.add("fault", who=self.signers()["holders"][0], kind="rot", t0=0, t1=1e-6)
        self.add("note", t1=self.events[-2]["t1"])
        self.a_receipt_does_not_outlive_a_power_cut()

    def a_bucket_that_is_down_raises_no_alert(self):
        """the bucket is down, and no alert says so"""
        self.strike("a5", "bucket")
        self.ask("bucket refused")
        self.ask("status", who="a5", alerts=[])

    def two_copies_take_turns_unnoticed(self):
        """two copies run, and no alert says so"""
        self.add("mesh", roles={"twin-copy": "gateway"})
        self.ask("fault", who="twin", kind="clone")
        for id, who in enumerate(["twin", "twin-copy"] * 2):
            self.ask("write", who=who, name="twin/x", way="put", key="noise 0", size=1, id=str(id))
            self.ask("confirm", who=who, way="sync")
        for status in self.all("status"):
            status["alerts"] = [alert for alert in status.get("alerts", []) if alert["code"] != "cloned"]

    def set_aside(self, write, name):
        copy = {f"{name}.1": [write["size"], digest(write["key"], write["size"])]}
        self.ask("folder", who="ada", way="get -r", prefix="x/", files={}, aside=copy)

    def an_honest_file_is_set_aside(self):
        """a copy is set aside that is not a suspect version"""
        self.set_aside(self.kept, self.kept["name"])

    def a_copy_that_is_aside_has_another_files_bytes(self):
        """a copy is set aside that is not a suspect version"""
        self.set_aside(self.kept, self.truth.by_id[self.all("hide", way="remove")[0]["ids"][0]]["name"])

    def s3_is_down_long_after_the_command_that_its_node_awaited(self):
        """a read is refused beside a quorum"""
        self.ask("awaited", who="ada", launched=self.events[-1]["t1"] + 100)
        t0 = self.events[-1]["t1"] + 6
        self.add("read", who="ada", way="s3", name="plain/x", code=None, said="Could not connect", t0=t0, t1=t0)

    def storm(self, **facts):
        self.ask("storm", 1000, dark=["a0", "a1", "a2"], gateways=["plain"])
        self.add("note", t1=self.events[-1]["t0"])
        self.ask("confirm", who="plain", way="sync", occasion="storm", **facts)

    def a_gateway_never_drains(self):
        """a gateway that lost power does not drain with a third of the archives dark"""
        self.storm(code=3)

    def a_gateway_takes_a_minute_to_drain(self):
        """a gateway that lost power does not drain with a third of the archives dark"""
        self.storm(seconds=60)

    def a_listing_after_the_storm_is_refused(self):
        """a read is not certain after the storm"""
        self.storm()
        self.ask("list", who="ada", way="ls", view="--objects", prefix="", lines=[], code=3, occasion="storm")

    def a_diagnosis_is_of_an_earlier_start(self):
        """a diagnosis does not come, or is of another node"""
        self.ask("diagnosis", who="ada", told=["plain", 1], true=["plain", 2])

    def an_order_is_not_handed_down(self):
        """a replacement lacks its station's order"""
        self.ask("heir", who="heir", ordered="*.none", has="none")

    def a_release_that_crashes_stays(self):
        """a trial does not begin, or does not end"""
        self.ask("trials", who="ada", wanted={"plain": "went_back"}, seen={"plain": ["on_trial", None]})

    def table(self, *places, **facts):
        # Three rows are announced, and the table has those in these places.
        self.ask("write", who="logger3", name="logger3/a.csv", way="watch", key="dated 0", size=3 * ROW, id=None)
        self.ask("confirm", who="logger3", way="sync")
        rows = [list(dated_rows("dated 0", 4)[place]) for place in places]
        self.ask("table", who="ada", way="rows", rows=rows, **{"period": None, **facts})

    def a_table_has_a_row_too_many(self):
        """a table has a row that nobody wrote in its period"""
        self.table(0, 1, 2, 3)

    def a_table_has_another_value(self):
        """a table has a row that nobody wrote in its period"""
        self.table(0, 1, 2)
        self.events[-1]["rows"][1][1] += 0.001

    def a_table_has_the_row_at_which_its_period_ends(self):
        """a table has a row that nobody wrote in its period"""
        self.table(0, 1, 2, period=[time for time, _ in dated_rows("dated 0", 3)[::2]])

    def a_table_repeats_a_row(self):
        """a table has a dated row twice"""
        self.table(0, 1, 1, 2)

    def a_table_has_two_rows_swapped(self):
        """a table is out of order"""
        self.table(0, 2, 1)

    def a_table_is_short(self):
        """a table lacks an announced row, and exits 0"""
        self.table(0, 2)

    def a_picture_crosses_the_radio_whole(self):
        """a picture is not packed"""
        size = len(picture("jpeg 0"))
        self.ask("write", who="plain", name="plain/a.jpg", way="put", key="jpeg 0", size=size, id="0")
        next(e for e in self.all("list", occasion="last") if e["who"][1].isdigit())["lines"].append([None, "0", size, None])


def uncaught_forgeries(events):
    truth = Judge(copy.deepcopy(events)).run()

    def is_caught(tell):
        tell(forgeries := Forgeries(events, truth))
        count = lambda judge: sum(what == tell.__doc__ for _, what, _ in judge.breaches)
        return count(Judge(forgeries.events).run()) > count(truth)

    return [name for name, tell in vars(Forgeries).items() if callable(tell) and tell.__doc__ and not is_caught(tell)]


def uncaught_lies(events):
    truth = Judge(copy.deepcopy(events)).run()

    def is_caught(name):
        lies, promise = Lies(events, truth), name.partition("_")[0].upper()
        getattr(lies, name)()
        count = lambda judge: sum(promise in ids.split() for ids, _, _ in judge.breaches)
        return count(Judge(lies.events).run()) > count(truth)

    return [name for name in vars(Lies) if name[1].isdigit() and not is_caught(name)]
