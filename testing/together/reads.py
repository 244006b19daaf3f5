"""Reading in every way, and holding each answer against the model."""

import re
import shutil
import time
from collections import defaultdict
from dataclasses import replace

from . import ways
from .causes import ABANDONED, LEFT_OUT, PARTED, is_warning, named, real_doubts, unfounded
from .model import Known
from .oracle import KEY, Answer, judge_rows, name_before_aside
from .story import Failure

DRAWS = [
    "get --recursive",
    "ls --names --since --until",
    "recover read --stale --from --output --phrase-file --suspect --retracted --versions",
]

# Under this, a gateway's card has files that are no part of the model: see `settle.await_scans`.
TICKS = "ticks"
# Times are compared this roughly. The histories move them by days.
HOUR_S = 3600
GUESSED = r"! Earlier files are not listed under (.*), because they were overwritten.*\n?"


class Reads:
    def __init__(self, mesh):
        self._mesh = mesh
        # For each analyst, the folder that it keeps current, and what each file in it held after the last time.
        self._mirrors = defaultdict(lambda: (mesh.scratch("mirror"), {}))

    def judge(self, reader, name, answer, causes=()):
        self._mesh.tell(f"{reader.name} reads {name}: {answer}", depth=2)
        expected = self._mesh.name(name, causes)
        expected.judge(answer)
        if answer.data is not None or answer.is_refused:
            expected.judge_word(answer)
        return answer

    def one_way(self, reader, name, dice):
        return self.judge(reader, name, dice.choice(ways.whole_ways(reader))(self._mesh, reader, name))

    def every_way(self, reader, name):
        return [self.judge(reader, name, way(self._mesh, reader, name)) for way in ways.whole_ways(reader)]

    def some_bytes(self, reader, name, dice):
        """The range lies within every version, since one beyond the end is an error."""
        mesh = self._mesh
        expected = mesh.name(name)
        shortest = min(len(write.data) for write in expected.writes)
        if shortest < 2:
            return
        first = dice.randrange(shortest - 1)
        bounded = slice(first, dice.randrange(first + 1, shortest))
        reads = [(ways.get_range, bounded), (ways.s3 if reader.is_running else ways.get_range, bounded)]
        # Where a file ends is known only if none of it is on its way.
        if not expected.may_refuse:
            reads += [(ways.get_range, slice(first, None)), (ways.get_range, slice(-1 - first, None))]
        way, part = dice.choice(reads)
        self.judge(reader, name, way(mesh, reader, name, part))

    def listing(self, reader, station, dice):
        """Gives the size of each name. Sizes and dates must be those of a version that a read could give."""
        reply = _past_guesses(reader.ask("ls", "--names", f"{station.name}/"), station)
        names = self._names(station, reply.error, *(line["name"] for line in reply.lines()))
        self._judge_summary("ls", reply, station, names.values())
        listed = {line["name"]: line for line in reply.lines()}
        self._reject_strangers(station, listed)
        for name, expected in names.items():
            if name in listed:
                _judge_entry(expected, listed[name])
            elif not expected.is_rightly_absent(reply.error) and not reply.code:
                expected.fail("replicated name not listed", reply.error)
        if listed and not station.is_sending:
            self._list_by_date(reader, station, listed, dice.choice(sorted(listed)))
        return {name: line["size"] for name, line in listed.items()}

    def mirror(self, reader, station):
        """`get -r` into a folder that is kept from one call to the next."""
        folder, held = self._mirrors[reader]
        reply = _past_guesses(reader.ask("get", "--recursive", f"{station.name}/", "--output", folder), station)
        copies = _contents(folder, station)
        self._reject_strangers(station, copies)
        replaced = {line["name"] for line in reply.lines() if line.get("replaced")}
        names, answers, has_own_cause = self._names(station, reply.error, *copies), {}, False
        moved = {data for name, data in held.items() if name in names and data != copies.get(name)}
        for name, expected in names.items():
            before, after = held.get(name), _read(folder / name)
            if before is None and after in moved and f"{name} was left as it is" in reply.error:
                before = after  # The copy has followed its file to this name.
            held[name], is_named = after, name in reply.error
            if before is not None and f"{name} had data that is now suspect" in reply.error:
                _judge_setting_aside(expected, before, folder / ".suspect")
                before, has_own_cause = None, True
            if before is not None and any(other != name and data.startswith(before) for other, data in copies.items()):
                before = before if before == after else None  # The copy has followed its file to another name.
            is_left = before == after and (is_named or reply.code == 3)
            has_own_cause |= _judge_change(expected, before, after, is_named, name in replaced)
            said = _about(name, reply.error, names)
            is_refused = reply.code == 3 and (expected.may_refuse or expected.is_rightly_refused(said))
            if is_left and (is_refused or expected.may_be_absent):
                continue
            # With exit 3, a doubt about the whole station is told beside the files that it does not bear on.
            answers[name] = Answer("get -r", after, said, is_stale=reply.code == 3)
            expected.judge(answers[name])
        is_empty = reply.code == 1 and all(expected.may_be_absent for expected in names.values())
        # After `write-off` it still warns of the loss if `get` would for any of the files.
        losses = {ABANDONED}.intersection(cause for expected in names.values() for cause in expected.causes)
        if station.is_written_off and any(lost.made > station.first_tick_at for lost in station.abandoned):
            losses.add(ABANDONED)  # A tick is one of the files, though the model has none.
        if has_own_cause or is_empty:
            self._judge_each_line("get -r", reply, station, names.values(), losses)
        else:
            self._judge_summary("get -r", reply, station, names.values(), losses)
        return answers

    def rows(self, reader, station, kept=b""):
        """A new mirror has each row once, and all of `kept` and of the logs that grew. Gives what was said of it."""
        folder = self._mesh.scratch("rows")
        reply = _past_guesses(reader.ask("get", "--recursive", f"{station.name}/", "--output", folder), station)
        files = {name: data for name, data in _contents(folder, station).items() if self._is_watched(station, name)}
        if not reply.code:
            judge_rows(files, reply.error, kept + station.lasting_rows())
        shutil.rmtree(folder, ignore_errors=True)
        return reply.error

    def _is_watched(self, station, name):
        return any(write.file for write in station.writes.get(name_before_aside(name) or name, []))

    def rescue(self, archive, station):
        """`recover read`, from the folder of an archive that has caught up."""
        mesh, folder = self._mesh, self._mesh.scratch("rescued")
        flags = ["--stale", "--from", archive.folder, "--output", folder, "--phrase-file", mesh.phrase]
        reply = _past_guesses(archive.ask("recover", "read", *flags, f"{station.name}/"), station)
        doubts = {line["name"]: line["doubts"] for line in reply.lines()}
        self._reject_strangers(station, doubts)
        names, answers = self._names(station, reply.error, *doubts), {}
        for name, expected in names.items():
            # It always says how many earlier versions it left out, which warns of nothing.
            said = _about(name, reply.error, names) if reply.code or name in reply.error else ""
            codes = ", ".join(doubts.get(name, []))
            answer = Answer("recover read", _read(folder / name), said, is_stale=True, aside=codes)
            # A warning about another file may name this one, which does not refuse it.
            others = tuple(f"! {other} " for other in names if other != name)
            is_told_of = any(name in line and not line.startswith(others) for line in reply.error.splitlines())
            answer.is_refused = answer.data is None and is_told_of and expected.may_refuse
            expected.judge(answer)
            own_lines = "\n".join(line for line in said.splitlines() if name in _subjects(line, names))
            expected.judge_word(replace(answer, word=own_lines))
            answers[name] = answer
        # Where nothing was ever saved, a folder looks just like that of an archive which has been emptied.
        if "this folder has no data" in reply.error and not any(it.must("ls", quietly=True) for it in mesh.archives):
            return answers
        if reply.code and not station.abandoned and not any(it.may_refuse or it.may_be_absent for it in names.values()):
            raise Failure("refusal with no cause", f"recover read: {reply.error}")
        return answers

    def rescue_every_version(self, archive, station):
        """Every put that was replicated is still there, even if it is replaced, suspect or retracted."""
        mesh, folder = self._mesh, self._mesh.scratch("rescued")
        flags = ["--stale", "--from", archive.folder, "--output", folder, "--phrase-file", mesh.phrase, "--versions"]
        archive.ask("recover", "read", *flags, "--suspect", "--retracted", f"{station.name}/")
        copies = {(str(path.relative_to(folder)).partition("@")[0], path.read_bytes()) for path in _files(folder)}
        for write in station.all_writes():
            if write.id and write.is_replicated and (write.name, write.data) not in copies:
                mesh.name(write.name).fail("replicated object lost", f"`recover read --versions` lacks {write}")
        shutil.rmtree(folder, ignore_errors=True)  # There is none if the station has saved nothing.

    def _names(self, station, *texts):
        """Those that were written, and those of files that are aside which these texts have."""
        asides = {name for text in texts for name in re.findall(rf"{station.name}/[^\s`]*{KEY}(?:\.\w+)*", text)}
        return {name: self._mesh.name(name) for name in [*station.writes, *sorted(asides)]}

    def _judge_summary(self, way, reply, station, names, more=frozenset()):
        standing = self._causes_in_folder(reply, station, names) | more
        is_real = any(it.may_refuse for it in named(reply.error, standing)) or named(real_doubts(reply.error), standing)
        if reply.code and not is_real:
            raise Failure("refusal with no cause", f"{way} {station.name}/: {reply.error}")
        if reply.error and names and not is_warning(reply.error):
            raise Failure("warning that names no cause", f"{way} {station.name}/: {reply.error}")
        self._judge_each_line(way, reply, station, names, more)

    def _judge_each_line(self, way, reply, station, names, more):
        """A line that names a file needs a cause that bears on that file."""
        by_name = {expected.name: expected for expected in names}
        for line in reply.error.splitlines():
            meant = [by_name[name] for name in _subjects(line, by_name)] or names
            grounds = self._causes_in_folder(reply, station, meant) | more
            if PARTED in grounds:
                grounds = grounds.union(*(expected.grounds - expected.causes for expected in meant))
            if unfounded(line, [], grounds):
                raise Failure("warning with no cause", f"{way} {station.name}/: {line}")

    def _causes_in_folder(self, reply, station, names):
        """What is said of a whole folder needs a cause in the mesh, in the station, or in one of its names."""
        causes = self._mesh.causes.union(*(expected.causes for expected in names))
        causes |= {ABANDONED} if station.abandoned else set()
        causes -= {ABANDONED} if station.is_written_off else set()
        causes |= {LEFT_OUT} if any(expected.may_be_hidden for expected in names) else set()
        # The model has no ticks, so it cannot say which of those a removal has left suspect.
        has_suspect = any(write.suspect != Known.NO for write in station.all_writes())
        causes |= {LEFT_OUT} if has_suspect and f"{station.name}/{TICKS}/" in reply.error else set()
        return causes

    def _reject_strangers(self, station, names):
        for name in names:
            is_known = name in station.writes or self._is_watched(station, name)
            if not is_known and not name.startswith(f"{station.name}/{TICKS}/"):
                raise Failure("name that nobody wrote", name)

    def _list_by_date(self, reader, station, listed, around):
        """The dates that `ls` chooses by are those that it shows. It may also say what it left out for a wrong clock."""
        middle_s = listed[around]["time_ns"] // 10**9
        since_s, until_s = max(0, middle_s - HOUR_S), middle_s + HOUR_S
        period = [f"--{flag}={_utc(when_s)}" for flag, when_s in [("since", since_s), ("until", until_s)]]
        reply = _past_guesses(reader.ask("ls", "--names", f"{station.name}/", *period), station)
        chosen = {line["name"] for line in reply.lines()}
        for name, line in listed.items():
            is_within = since_s <= line["time_ns"] / 1e9 < until_s
            if is_within != (name in chosen) and not (line["time_doubtful"] and reply.error):
                raise Failure(
                    "ways disagree", f"{name} is dated {_utc(line['time_ns'] / 1e9)}, and `ls {period}` gave {chosen}"
                )


def _past_guesses(reply, station):
    """Takes out the warning of guesses, which excuses nothing. Each name in it must have had two watched files."""
    told = re.search(GUESSED, reply.error)
    for name in re.findall(rf"{station.name}/[^,]+", told[1] if told else ""):
        if len({write.data for write in station.writes.get(name, []) if write.file}) < 2 and f"/{TICKS}/" not in name:
            raise Failure("warning with no cause", told[0])
    return reply._replace(error=re.sub(GUESSED, "", reply.error).strip())


def _judge_entry(expected, line):
    versions = [write for write in expected.writes if write.may_show] if expected.may_be_older else expected.latest
    if expected.may_refuse:
        return  # Only part of it may be here.
    versions = [write for write in versions if len(write.data) == line["size"]]
    if not versions:
        expected.fail("wrong size listed", line)
    if not any(abs(line["time_ns"] / 1e9 - time_s) < HOUR_S for write in versions for time_s in write.times_s):
        written = [_utc(time_s) for write in versions for time_s in write.times_s]
        expected.fail("wrong date listed", f"{_utc(line['time_ns'] / 1e9)}, though it was written at {written}")


def _judge_setting_aside(expected, before, aside):
    """Only a copy that may have suspect data is moved aside, and it keeps its bytes there."""
    were = [write for write in expected.writes if Answer("", before).is_of(write)]
    if were and all(write.suspect == Known.NO for write in were):
        expected.fail("get -r sets an honest copy aside", f"the copy had {len(before)} bytes")
    if before not in (path.read_bytes() for path in _files(aside)):
        expected.fail("get -r loses a copy that it sets aside", f"the copy had {len(before)} bytes")


def _judge_change(expected, before, after, is_named, is_replaced):
    """`get -r` never loses rows, or keeps what is hidden, without naming the file. Gives whether it may name this one."""
    if before is None:
        return False
    were = [write for write in expected.writes if Answer("", before).is_of(write)]
    if after == before:
        if were and not any(write.may_show for write in were) and not is_named:
            expected.fail("get -r keeps hidden bytes without a word", f"the copy has {len(before)} bytes")
        return any(write.suspect != Known.NO or write.retracted != Known.NO for write in were)
    if after is not None and after.startswith(before):
        return False
    if not (is_named if expected.writes[0].file else is_replaced):
        expected.fail(
            "get -r loses rows without a word", f"the copy had {len(before)} bytes, and has {len(after or b'')}"
        )
    return True


def _subjects(line, names):
    """A warning begins with its own file. It may go on to name another, by which the other version is read."""
    return [name for name in names if line.startswith(f"! {name} ")] or [name for name in names if f"{name} " in line]


def _about(name, error, names):
    """The lines that name this file, or no file at all."""
    return "\n".join(line for line in error.splitlines() if name in line or not any(other in line for other in names))


def _contents(folder, station):
    return {str(path.relative_to(folder)): path.read_bytes() for path in _files(folder / station.name)}


def _read(path):
    return path.read_bytes() if path.is_file() else None


def _files(folder):
    return (path for path in folder.rglob("*") if path.is_file())


def _utc(time_s):
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time_s))
