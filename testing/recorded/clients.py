"""What users do. Each client only records what it sent and what came back, and judges nothing."""

import base64
import hashlib
import itertools
import os
import re
import shutil
import threading
import time
import warnings
from contextlib import suppress

import blindmesh
import boto3
import botocore.config
import botocore.exceptions
from blake3 import blake3

from ..fleet.samples import tar
from .content import MARK, ROW, body, dated_rows, picture, sha

ASIDE = ".suspect/"  # Where `get -r` moves a copy whose data has become suspect.

heard = threading.local()
warnings.simplefilter("always", blindmesh.Doubt)
warnings.showwarning = lambda message, *_, **__: heard.__dict__.setdefault("doubts", []).append(str(message))


def alerts_in(status):
    return {alert["code"] for alert in status.get("alerts", [])}


class Clients:
    def __init__(self, fleet):
        self.fleet, self.record, self.counter, self.large_left = fleet, fleet.record, itertools.count(), 45 << 20
        self.names, self.saved, self.tags, self.buckets, self.lock = {}, [], {}, {}, threading.Lock()
        self.days, self.dated = itertools.count(), {}  # How long the file of each key of dated rows has grown.

    def s3(self, m):
        with self.lock:
            if m.name not in self.buckets:
                keys = m.call("s3-credentials", "--json", must=True).lines()[0]
                config = botocore.config.Config(
                    retries={"total_max_attempts": 1}, read_timeout=60, proxies={}, s3={"addressing_style": "path"}
                )
                self.buckets[m.name] = boto3.client(
                    "s3",
                    "x",
                    endpoint_url=f"http://{m.config['s3']}",
                    config=config,
                    aws_access_key_id=keys["access_key"],
                    aws_secret_access_key=keys["secret_key"],
                )
        return self.buckets[m.name]

    def wrote(self, m, name, key, size, id=None, **facts):
        name = f"{m.station}/{name}"
        self.record.add("write", who=m.name, name=name, key=key, size=size, id=id and id[:16], **facts)
        self.names.setdefault(m.station, {})[name] = True
        if id:
            self.saved.append((name, id))

    def draft(self, dice, large=False):
        size, number = (
            dice.choice([60, 60, 400, 400, 3000, 3000, 20_000, 20_000, 70_000]) + dice.randrange(500),
            next(self.counter),
        )
        size = size if dice.random() < 0.98 else dice.randrange(200_000, 400_000)
        name = f"{MARK}-same-{dice.randrange(3)}" if dice.random() < 0.6 else f"d{number % 3}/{MARK}-{number}"
        if large and self.large_left > 0 and dice.random() < 0.06:
            size = dice.choice([1_100_000, 2_600_000, 6_000_000, 9_000_000, 17_500_000]) + dice.randrange(99_999)
            self.large_left -= size
        return name, f"{'rows' if size < 1 << 20 and dice.random() < 0.6 else 'noise'} {number}", size

    # Writing

    def put(self, m, dice, large=False, wait=None, name=None, size=None):
        drafted, key, drafted_size = self.draft(dice, large)
        key, size = (key.replace("rows", "noise"), size) if size else (key, drafted_size)
        return self.save(m, name or drafted, key, size, dice.random() < 0.15 if wait is None else wait)

    def save(self, m, name, key, size, wait):
        answer = m.call(
            "put", "--json", *["--wait"] * wait, "--name", name, "-", data=body(key, size), limit=8 if wait else 90
        )
        id = next((line["id"] for line in answer.lines()), None)
        self.wrote(m, name, key, size, id, way="put", wait=wait, **answer.facts)
        if id and wait:
            self.record.add("confirm", who=m.name, way="put --wait", id=id[:16], **answer.facts)
        return id

    def put_picture(self, m, dice):
        """One in five is cut short, as by a camera that lost power."""
        size = len(picture(key := f"jpeg {(number := next(self.counter))}"))
        size = size if dice.random() < 0.8 else dice.randrange(size // 2, size)
        self.save(m, f"{MARK}-{number}.jpg", key, size, dice.random() < 0.3)

    def put_copy(self, m, dice):
        """The start of a log of dated rows, under another name."""
        if self.dated:
            key, size = dice.choice(list(self.dated.items()))
            self.save(m, f"{MARK}-copy-{next(self.counter)}.csv", key, ROW * dice.randint(1, size // ROW), False)

    def put_tar(self, m, dice, count=None, size=None):
        """Many files in one command."""
        drafts = (self.draft(dice) for _ in range(count or dice.choice([3, 20])))
        files = {name: (key.replace("rows", "noise"), size) if size else (key, own) for name, key, own in drafts}
        answer = m.call("put", "--json", "--tar", "-", data=tar({name: body(*file) for name, file in files.items()}))
        ids = {line["name"].removeprefix(f"{m.station}/"): line["id"] for line in answer.lines()}
        for name, file in files.items():
            self.wrote(m, name, *file, ids.get(name), way="put", wait=False, **answer.facts)

    def put_on_a_full_disk(self, m, dice):
        """If it is refused, waits for the alert. The status that counts is asked for after that."""
        if not self.put(m, dice, wait=False, size=200_000):
            deadline = time.monotonic() + 5
            while time.monotonic() < deadline and "disk_full" not in alerts_in(self.status(m)):
                time.sleep(0.25)
            self.status(m, occasion="refused")

    def s3_put(self, m, dice):
        (name, key, size), s3, id, said, again = self.draft(dice, True), self.s3(m), None, "", None
        data, where = body(key, size), {"Bucket": "blindmesh", "Key": f"{m.station}/{name}"}
        with m.used():
            t0, is_spoilt = self.record.now(), size < 5 << 20 and dice.random() < 0.05
            try:
                if size > 5 << 20 or not is_spoilt and dice.random() < 0.1:
                    where["UploadId"] = s3.create_multipart_upload(**where)["UploadId"]
                    parts = [
                        {
                            "PartNumber": n + 1,
                            "ETag": s3.upload_part(**where, PartNumber=n + 1, Body=data[at : at + (5 << 20)])["ETag"],
                        }
                        for n, at in enumerate(range(0, size, 5 << 20))
                    ]
                    id = s3.complete_multipart_upload(**where, MultipartUpload={"Parts": parts})["VersionId"]
                    again = s3.complete_multipart_upload(**where, MultipartUpload={"Parts": parts})["VersionId"][:16]
                else:
                    md5 = base64.b64encode(hashlib.md5(data + b"x" * is_spoilt).digest()).decode()
                    id = s3.put_object(**where, Body=data, ContentMD5=md5, Metadata={"note": MARK})["VersionId"]
            except (botocore.exceptions.ClientError, botocore.exceptions.BotoCoreError) as error:
                said = str(error)
            if is_spoilt:
                return self.record.add("spoilt", who=m.name, taken=bool(id), t0=t0, said=said)
            self.wrote(m, name, key, size, id, way="s3", again=again, t0=t0, code=0 if id else 1, said=said)

    def sync(self, m, dice=None, seconds=6):
        answer = m.call("sync", "--timeout", f"{seconds}s", limit=seconds + 70)
        self.record.add("confirm", who=m.name, way="sync", limit_s=seconds, **answer.facts)
        return answer.code == 0

    def refill(self, m, dice):
        """What an archive holds once its `sync` has succeeded. Says whether it did."""
        answer = m.call("sync", "--timeout", "6s")
        if answer.code == 0 and (listing := m.call("ls", "--json")).code == 0:
            held = [line["id"][:16] for line in listing.lines() if line["held"]]
            self.record.add("refill", who=m.name, held=held, t0=answer.t0, said=answer.said)
            return True
        return False

    def logger(self, m, rewrites=True, is_dated=False):
        """One file grows, one is rotated, and one is emptied or deleted, and written again."""
        folder, files, keys = m.config["watch"], {}, {}
        new_key = lambda: f"dated {next(self.days)}" if is_dated else f"rows {next(self.counter)}"

        def look_again():
            """Its folder is on the gateway's own card, which has lost power or been put back. It goes on from "
            "what is there."""
            before = dict(files)
            files.clear()
            for name in before.keys() - set(os.listdir(folder)):
                if "-old-" not in name:  # The fault took the whole file, which the logger makes again.
                    open(f"{folder}/{name}", "wb").close()
            for name in os.listdir(folder):
                data = open(f"{folder}/{name}", "rb").read()
                if name in before and data == body(*before[name]):
                    files[name] = before[name]
                    continue
                data = data.split(b"\0")[0]  # A power cut can leave zeros, which this logger cuts off.
                data = data[: len(data) // ROW * ROW]
                if os.path.getsize(f"{folder}/{name}") > len(data):
                    os.truncate(f"{folder}/{name}", len(data))
                key = next(key for key in reversed(keys) if body(key, len(data)) == data)
                files[name] = f"{key}@{len(data)}>rows {next(self.counter)}", len(data)
                keys[files[name][0]] = True
                self.wrote(m, name, *files[name], way="watch", unsure=True)

        def step(m, dice):
            with m.used(), suppress(OSError):
                write(m, dice)

        def write(m, dice):
            name = f"{MARK}-{dice.choice(['grows', 'grows', 'rotated'] + ['rewritten'] * rewrites)}.csv"
            (key, size), t0 = files.get(name) or (new_key(), 0), self.record.now()
            if size and "grows" not in name and dice.random() < 0.12:
                if "rotated" in name:
                    os.rename(f"{folder}/{name}", f"{folder}/{(old := f'{MARK}-old-{next(self.counter)}.csv')}")
                    self.wrote(m, old, key, size, way="watch", t0=t0)
                    files[old] = key, size
                elif dice.random() < 0.5:
                    os.unlink(f"{folder}/{name}")
                key, size = new_key(), 0
            files[name], keys[key] = (key, end := size + ROW * dice.choice([1, 1, 2, 5, 40])), True
            with open(f"{folder}/{name}", "ab" if size else "wb", buffering=0) as file:
                file.write(body(key, end)[size:])
                self.wrote(m, name, key, end, way="watch", t0=t0)
                self.dated |= {key: end} if is_dated else {}
                if dice.random() < 0.2:
                    os.fsync(file.fileno())

        m.look_again = look_again
        return step

    def short_file(self, m, dice):
        """For --watch-delete. The logger either holds the file open through long pauses, or opens it again after "
        "short ones."""
        name, key, size, holds = (
            f"{MARK}-{next(self.counter)}.csv",
            f"rows {next(self.counter)}",
            0,
            dice.random() < 0.3,
        )
        path = f"{m.config['watch']}/{name}"
        held, last = open(path, "ab") if holds else None, None
        for _ in range(dice.randrange(1, 5)):
            t0, end = self.record.now(), size + ROW * dice.choice([1, 3, 200])
            if size and not holds and t0 - last > 2:
                break
            try:
                file = os.open(path, os.O_WRONLY | os.O_APPEND | (0 if size else os.O_CREAT))
            except FileNotFoundError:
                self.record.add(
                    "deleted", who=m.name, name=f"{m.station}/{name}", early=holds or self.record.now() - last < 2.5
                )
                break
            os.write(file, body(key, end)[size:])
            os.close(file)
            size, last = end, t0
            self.wrote(m, name, key, size, way="watch", t0=t0)
            time.sleep(dice.choice([0.1, 0.6, 3.5 if holds else 0.3]))
        if held:
            held.close()

    def courier(self, m, dice):
        laptop, outward, inward = self.fleet.machines["ben"], self.fleet.root / "outward", self.fleet.root / "inward"
        for path in (outward, inward):
            path.unlink(missing_ok=True)
        if dice.random() < 0.85 and laptop.call("export", outward).code == 0:
            self.record.add("note", who=m.name, what="import", **m.call("import", "--timeout", "1s", outward).facts)
        export, fate = m.call("export", inward), dice.choice(["whole"] * 4 + ["lost", "flipped", "short"])
        self.record.add("export", who=m.name, fate=fate, **export.facts)
        if export.code not in (0, 3) or fate == "lost":
            return
        data = bytearray(inward.read_bytes())
        exposed, at = MARK.encode() in data, dice.randrange(len(data))
        data[at] ^= 4 * (fate == "flipped")
        inward.write_bytes(data[:at] if fate == "short" else data)
        for _ in range(dice.choice([1, 1, 2])):
            carrier = self.fleet.machines[dice.choice(["ben", "ben", "ben", "cara", "a1", "plain"])]
            answer = carrier.call("import", "--timeout", "6s", inward)
            self.record.add(
                "confirm",
                who=m.name,
                way="import",
                by=carrier.name,
                fate=fate,
                is_all=export.code == 0,
                exposed=exposed,
                **{**answer.facts, "t0": export.t0},
                packed=export.t1,
            )

    # Reading

    def pick(self, dice):
        station = dice.choice(list(self.names))
        names = list(self.names[station])
        return station, dice.choice(
            [name for name in names if "same" in name or ".csv" in name][-8:] + names[-3:] + [dice.choice(names)]
        )

    def got(self, m, way, name, data, **facts):
        self.record.add(
            "read",
            who=m.name,
            way=way,
            name=name,
            **({} if data is None else {"size": len(data), "sha": sha(data)}),
            **facts,
        )

    def get(self, m, dice, name=None, stale=None, id=None, span=None, **facts):
        if name is None:
            name, stale = self.pick(dice)[1], dice.random() < 0.15
            if (luck := dice.random()) < 0.2 and self.saved:
                name, id = dice.choice(self.saved[-200:] if luck < 0.1 else self.saved)
            elif luck < 0.35:
                span = dice.choice(
                    [[-dice.randrange(50, 9000), None], [dice.randrange(35), None], [3, dice.randrange(50, 300_000)]]
                )
        target = [name] if not id else [id] if dice.random() < 0.5 else [name, "--version", id]
        flags = (
            [f"--range={span[0]}" + ("" if span[0] < 0 else "-" if span[1] is None else f"-{span[1] - 1}")]
            if span
            else []
        )
        answer = m.call("get", *target, *flags, *["--stale"] * bool(stale))
        self.got(
            m,
            "get",
            name,
            answer.out if answer.code == 0 else None,
            stale=stale,
            id=id and id[:16],
            span=span,
            absent=answer.code == 1 and "not found" in answer.said,
            **facts,
            **answer.facts,
        )
        if answer.code == 3 and not stale and "add --stale" in answer.said:
            self.get(m, dice, name, True, id, span)

    def get_raw(self, m, dice):
        """An archive's ciphertext, whose hash is its id."""
        id = dice.choice(self.saved[-200:])[1]
        if (answer := m.call("get", "--raw", id)).code == 0:
            self.record.add("raw", who=m.name, id=id, hash=blake3(answer.out).hexdigest(), **answer.facts)

    def get_as_a_thief(self, m, dice):
        id = dice.choice(self.saved[-30:])[1]
        self.record.add("thief", who=m.name, id=id[:16], **m.call("get", "--stale", id, limit=5).facts)

    def ls(self, m, dice, prefix=None, view=None, **facts):
        prefix, view = (
            f"{self.pick(dice)[0]}/" if prefix is None else prefix,
            view or dice.choice(["--names", "--versions", "--objects"]),
        )
        answer = m.call("ls", "--json", view, *[prefix] * (m.role != "archive"))
        facts["uncopied"] = [line["id"][:16] for line in answer.lines() if line.get("copies") == 0]
        lines = [[line.get("name"), line["id"][:16], line["size"], line.get("suspect")] for line in answer.lines()]
        self.record.add("list", who=m.name, way="ls", view=view, prefix=prefix, lines=lines, **answer.facts, **facts)

    def table(self, m, dice):
        """All of one station's dated rows, or those from the middle of one file to the middle of another."""
        period = None
        if self.dated and dice.random() < 0.5:
            ends = dice.choices(list(self.dated.items()), k=2)
            period = sorted(dice.choice(dated_rows(key, size // ROW + 1))[0] for key, size in ends)
        flags = ["--since", period[0], "--until", period[1]] if period and period[0] < period[1] else []
        answer = m.call("rows", "--json", "logger3/*.csv", *flags)
        rows = [[line["time"], line.get("column3")] for line in answer.lines()]
        facts = {**answer.facts, "said": re.sub(r".* has no header, so .*\n?", "", answer.said)}
        self.record.add("table", who=m.name, way="rows", period=period if flags else None, rows=rows, **facts)

    def mirror(self, m, dice, prefix=None, fresh=False, flags=(), **facts):
        prefix, folder = (
            f"{self.pick(dice)[0]}/" if prefix is None else prefix,
            self.fleet.root / f"{m.name}.{'fresh' if fresh else 'kept'}",
        )
        answer = m.call("get", "-r", *flags, prefix, "-o", folder, limit=180)
        files = self.files_in(folder, prefix)
        self.record.add(
            "folder",
            who=m.name,
            way="get -r",
            prefix=prefix,
            files={name: got for name, got in files.items() if not name.startswith(ASIDE)},
            aside={name.removeprefix(ASIDE): got for name, got in files.items() if name.startswith(ASIDE)},
            stale=bool(flags),
            kept=not fresh,
            **answer.facts,
            **facts,
        )
        if fresh:
            shutil.rmtree(folder, ignore_errors=True)

    def files_in(self, folder, prefix=""):
        paths = [path for path in (folder / prefix).rglob("*") if path.is_file() and not path.name.startswith(".")]
        return {str(path.relative_to(folder)): [len(data := path.read_bytes()), sha(data)] for path in paths}

    def train(self, m, dice, prefix):
        """Pins a station, loses the link, and reads it."""
        pin = m.call("pin", prefix, limit=40)
        self.record.add("note", who=m.name, what="pin", **pin.facts)
        if pin.code == 0 and all(
            "A thief who" in line or "You still have all" in line for line in pin.said.splitlines()
        ):
            self.fleet.links.cut("train", {m.name}, None, dice.choice(["reset", "hang"]))
            if dice.random() < 0.6:  # The laptop is shut, or its battery dies, before it is opened on the train.
                with m.switched_off():
                    if m.disk:
                        m.disk.cut_power()
            self.mirror(m, dice, prefix, True, ["--stale"], pinned=pin.t0)
            self.fleet.links.mend("train")

    def s3_read(self, m, dice):
        (station, name), s3, t0, luck = self.pick(dice), self.s3(m), self.record.now(), dice.random()
        asked, id, span, known = {}, None, None, self.tags.get((m.name, name))
        if luck < 0.1 and self.saved:
            name, id = dice.choice(self.saved[-200:])
            asked = {"VersionId": id}
        elif luck < 0.2:
            span = [-dice.randrange(50, 9000), None]
            asked = {"Range": f"bytes={span[0]}"}
        elif luck < 0.5 and known:
            asked = {"IfNoneMatch": known["ETag"]} if luck < 0.35 else {"IfModifiedSince": known["LastModified"]}
        try:
            if luck > 0.85:
                pages = s3.get_paginator("list_objects_v2").paginate(
                    Bucket="blindmesh", Prefix=f"{station}/", PaginationConfig={"PageSize": 50}
                )
                lines = [[item["Key"], None, item["Size"], None] for page in pages for item in page.get("Contents", [])]
                # The key for a listed name's folded files is a warning, which excuses nothing.
                keys = {line[0] for line in lines}
                lines = [it for it in lines if "~earlier" not in it[0] or it[0].replace("~earlier", "") not in keys]
                return self.record.add(
                    "list",
                    who=m.name,
                    way="s3",
                    view="--names",
                    prefix=f"{station}/",
                    lines=lines,
                    t0=t0,
                    code=0,
                    said="",
                )
            reply = s3.get_object(Bucket="blindmesh", Key=name, **asked)
            data = reply.pop("Body").read()
            if not id and not span:
                self.tags[m.name, name] = {**reply, "was": {"size": len(data), "sha": sha(data)}}
            doubt = reply["ResponseMetadata"]["HTTPHeaders"].get("x-blindmesh-doubt")
            self.got(m, "s3", name, data, id=id and id[:16], span=span, t0=t0, code=0, said="", header=doubt)
        except botocore.exceptions.ClientError as error:
            status = error.response["ResponseMetadata"]["HTTPStatusCode"]
            facts = (
                {**known["was"], "code": 0, "unchanged": list(asked)[0]}
                if status == 304
                else {"code": status, "error": str(error)}
            )
            if luck <= 0.85:
                self.got(m, "s3", name, None, id=id and id[:16], absent=status == 404, t0=t0, said="", **facts)
            else:
                about = {"way": "s3", "view": "--names", "prefix": f"{station}/", "lines": []}
                self.record.add("list", who=m.name, t0=t0, said="", **about, **facts)
        except botocore.exceptions.BotoCoreError as error:
            self.got(m, "s3", name, None, t0=t0, code=None, said=str(error)[:200])

    def python(self, m, dice):
        name, heard.doubts, data, facts = self.pick(dice)[1], [], None, {"code": 0}
        with m.used():
            files, t0 = blindmesh.FileSystem(dir=m.dir), self.record.now()
            try:
                if dice.random() < 0.2 and not files.exists(name):
                    raise FileNotFoundError
                with files.open(name, cache_type="none") as file:
                    start = file.read(file.size // 2)
                    time.sleep(dice.choice([0, 0, 1]))
                    data = start + file.read()
            except FileNotFoundError:
                facts = {"code": 1, "absent": True}
            except blindmesh.Error as error:
                facts = {"code": 3 if isinstance(error, blindmesh.NotWhole) else 1, "error": str(error)}
            self.got(m, "python", name, data, t0=t0, said="\n".join(heard.doubts), **facts)

    def retract(self, m, dice):
        name, id = dice.choice(
            [each for each in self.saved[-60:] if "same" in each[0] and not each[0].startswith("stolen/")] or [(0, 0)]
        )
        for undo in [False, True][: dice.choice([1, 2, 2]) * bool(id)]:
            answer = m.call("retract", "--json", *["--undo"] * undo, id)
            self.record.add(
                "hide",
                who=m.name,
                way="retract",
                ids=[id[:16]],
                undo=undo,
                synced=any(line["synced"] for line in answer.lines()),
                **answer.facts,
            )
            time.sleep(dice.uniform(1, 6))

    def status(self, m, dice=None, **facts):
        process = m.process
        answer = m.call("status", "--check", "--json", "--timeout", "10s", limit=30)
        with suppress(OSError, AttributeError, KeyError, ValueError):
            fields = dict(line.split(":", 1) for line in open(f"/proc/{process.pid}/status"))
            # If it has ended meanwhile, its id may be another process's or thread's by now.
            if process.poll() is None:
                facts |= {"peak_kib": int(fields["VmHWM"].split()[0]), "threads": int(fields["Threads"])}
        for status in answer.lines():
            facts |= {
                key: status.get(key) for key in ["state", "offline", "roster", "objects", "holders", "access", "alerts"]
            }
            facts |= {"shares": status["shares"]} if "shares" in status else {}
            facts["live"] = [archive["name"] for archive in status.get("archives", []) if archive["live"]]
            if m.role != "archive" and status["roster"]["removed"]:
                facts["out"] = [line["name"] for line in m.call("members", "--json").lines() if line["removed"]]
        self.record.add("status", who=m.name, **{**answer.facts, "t1": self.record.now(), "polled": answer.t1}, **facts)
        return facts
