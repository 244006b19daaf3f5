"""The mesh as an fsspec file system. It only reads, and answers from no cache, so each answer is a fresh one."""

import inspect
import io
import re
import sys
from datetime import datetime, timedelta, timezone
from functools import partial

from fsspec.spec import AbstractBufferedFile, AbstractFileSystem
from fsspec.utils import glob_translate

from .listings import Listings, with_lasting_names
from .program import NotWhole, Program, escape
from .queries import Queries, arrow_handler, first_opened_by

# Each block costs a round trip to the archives, so blocks are large.
BLOCK_BYTES = 16 << 20

# For each name and second, the fingerprint of the version that `modified` has dated so.
_DATED = {}
# The date of a folder that has no file.
_NEVER = datetime.fromtimestamp(0, timezone.utc)


class FileSystem(AbstractFileSystem):
    """Names are those of `blindmesh ls`: `gauge-7/2027/01/04.csv`.

    dir: the machine's folder, as `--dir`. By default `$BLINDMESH_DIR`, or else the platform's.
    stale: take what is at hand, with a warning, where `NotWhole` would be raised.
    """

    protocol = "blindmesh"
    cachable = False

    # `stale` gains an answer where a read would be refused; there is no figure for that. Off, since a query would then
    # run on short or old files. Turn it on to work with no link. See journal/one-answer.md.
    def __init__(self, dir=None, stale=False, **options):
        if options.keys() & {"version", "version_id"}:
            raise TypeError("a version is no option of the file system: use `open(name, version=...)` on that")
        super().__init__(**options)
        self._program = Program(dir, stale)
        self._queries, self._listings = Queries(), Listings(self._program)

    @classmethod
    def _strip_protocol(cls, path):
        if isinstance(path, list):
            return [cls._strip_protocol(each) for each in path]
        return super()._strip_protocol(path).lstrip("/")

    def ls(self, path, detail=True, **_):
        path = self._strip_protocol(path)
        entries = self._list("--shallow", _as_folder(path))
        self._listings.note(entries, lambda name: name.startswith(_as_folder(path)))
        if path and not entries:
            entries = [self.info(path)]
        return entries if detail else [entry["name"] for entry in entries]

    def info(self, path, version=None, version_id=None, **_):
        """`version_id` is what other file systems call the `version`."""
        if len({version, version_id} - {None}) > 1:
            raise TypeError("`version` and `version_id` differ: give only one")
        path, version = self._strip_protocol(path), version if version_id is None else version_id
        if not path:
            return _folder("")
        if version is None:
            entries = self._file_or_folder(path)
        elif re.fullmatch("[0-9a-f]{64}", version):
            entries = self._list("--exact", path, "--version", version)
        else:
            entries = []
        if not entries:
            raise FileNotFoundError(path)
        return entries[0]

    def versions(self, path):
        """Every version of a name, the latest first. `open` takes the `version` of any."""
        path = self._strip_protocol(path)
        return [entry for entry in self._list("--versions", escape(path)) if entry["name"] == path]

    def find(self, path, maxdepth=None, withdirs=False, detail=False, since=None, until=None, **_):
        """All the files under a folder, in one listing. `since` and `until` are as on the command line."""
        path = self._strip_protocol(path)
        is_within = re.compile(rf"{re.escape(path)}(/.*)?" if path else ".+", re.DOTALL).fullmatch
        top = _as_folder(path).count("/")

        def is_wanted(name):
            return is_within(name) and (maxdepth is None or name.count("/") < top + maxdepth)

        return self._search(escape(path), is_wanted, withdirs, detail, since, until)

    def glob(self, path, maxdepth=None, detail=False, since=None, until=None, **_):
        """The node does the searching, so `gauge-*/2027/01/*` reads one month of each gateway, and not all."""
        pattern = self._strip_protocol(path)
        matches = with_lasting_names(re.compile(glob_translate(pattern)).match)
        top = pattern.split("**")[0].count("/")

        def is_wanted(name):
            return matches(name) and (maxdepth is None or "**" not in pattern or name.count("/") < top + maxdepth)

        files = not str(path).endswith("/")
        # DuckDB globs each name that it is given, and that must not replace the listing from which the name came.
        is_noted = bool(re.search(r"[*?\[]", pattern))
        found = self._search(_for_the_program(pattern), is_wanted, True, detail, since, until, files, is_noted)
        if _is_url(path):
            self._queries.begin(found, inspect.currentframe().f_back)
        return found

    # fsspec's own answer "no" to these three on any failure.
    def exists(self, path, **_):
        return self._type(path) is not None

    def isfile(self, path):
        return self._type(path) == "file"

    def isdir(self, path):
        return self._type(path) == "directory"

    def size(self, path):
        if _is_url(path) and (opened := self._queries.just_opened(self._strip_protocol(path))):
            return opened["size"]
        details = self.info(path)
        return (self._queries.asked_about(details) if _is_url(path) else details)["size"]

    def modified(self, path):
        """DuckDB keeps what it has read while this stays in the same second. So a version that shares its second with
        one that this process has seen is dated later. `info` has the logger's own time. A folder has its newest file's."""
        details = self.info(path)
        if details["type"] == "directory":
            return max((file["mtime"] for file in self.find(path, detail=True).values()), default=_NEVER)
        if _is_url(path):
            details = self._queries.asked_about(details, is_dated=True)
        time, fingerprint = details["mtime"], details["fingerprint"]
        while _DATED.setdefault((details["name"], int(time.timestamp())), fingerprint) != fingerprint:
            time += timedelta(seconds=1)
        return time

    def open(self, path, *arguments, **options):
        caller = inspect.currentframe().f_back
        if (handler := arrow_handler(caller)) is not None:
            return File(self, first_opened_by(handler, self._open(path).details), BLOCK_BYTES, "readahead")
        if "duckdb" not in sys.modules or not _is_url(path) or arguments != ("rb",) or options:
            return super().open(path, *arguments, **options)
        lines, data = self._program.ask("open", "--", self._strip_protocol(path))
        latest = _file(lines[0]) if lines else self._open(path).details
        self._listings.check(latest)
        has_all = len(data) == latest["size"]

        def make_file(details, may_go_back):
            if not has_all or details != latest or may_go_back:
                return File(self, details, BLOCK_BYTES, "readahead")
            # Only DuckDB's own threads have no caller in Python. They need just the bytes, and each call into Python holds them all up.
            return io.BytesIO(data) if caller is None else File(self, details, BLOCK_BYTES, "readahead", data)

        return self._queries.open(latest, make_file, caller)

    def cat_file(self, path, *arguments, **options):
        """fsspec's own would open a URL just as DuckDB does."""
        return super().cat_file(self._strip_protocol(path), *arguments, **options)

    def _open(self, path, mode="rb", block_size=None, autocommit=True, version=None, **options):
        if mode != "rb":
            raise PermissionError("this file system only reads: save with `blindmesh put`, or through S3")
        details = self.info(path, version, options.get("version_id"))
        if details["type"] != "file":
            raise IsADirectoryError(path)
        if version is None and options.get("version_id") is None:
            self._listings.check(details)
        return File(self, details, block_size or BLOCK_BYTES, options.get("cache_type", "readahead"))

    def _read(self, details, start, end):
        end = min(end, details["size"])
        if start >= end:
            return b""
        which = ["--version", details["version"], "--fingerprint", details["fingerprint"]]
        arguments = [*which, f"--range={start}-{end - 1}", "--", details["name"]]
        data = self._program.output("get", *arguments)
        # With `stale`, the program leaves a gap out. Here that would move all the bytes after it.
        if len(data) != end - start:
            raise NotWhole(f"{details['name']} has a gap in bytes {start} to {end - 1}: read around it")
        return data

    def _list(self, view, pattern, *flags):
        lines = self._program.lines("ls", view, *flags, "--", pattern)
        return [_folder(line["folder"][:-1]) if "folder" in line else _file(line) for line in lines]

    def _search(self, pattern, is_wanted, withdirs, detail, since, until, withfiles=True, is_noted=True):
        period = [f"--{flag}={_moment(when)}" for flag, when in [("since", since), ("until", until)] if when]
        # A station's name alone would take in every station whose name begins with it, and their doubts.
        if pattern and "/" not in pattern and "**" not in pattern:
            pattern += "/"
        files = {file["name"]: file for file in self._list("--names", pattern, *period)}
        folders = {name[: slash.start()] for name in files for slash in re.finditer("/", name)} if withdirs else ()
        entries = {name: _folder(name) for name in folders} | (files if withfiles else {})
        found = {name: entries[name] for name in sorted(entries) if is_wanted(name)}
        if is_noted:
            self._listings.note(found.values(), is_wanted)
        return found if detail else list(found)

    def _type(self, path):
        try:
            return self.info(path)["type"]
        except FileNotFoundError:
            return None

    def _file_or_folder(self, path):
        """A name can be both, as in S3, and is then the file. It can be known as a folder while archives are dark."""
        try:
            return self._list("--exact", path) or self._folder_called(path)
        except NotWhole:
            if folder := self._folder_called(path):
                return folder
            raise

    def _folder_called(self, path):
        if "/" not in path:
            return [_folder(path)] if self._list("--shallow", _as_folder(path)) else []
        return [entry for entry in self._list("--shallow", path) if entry == _folder(path)]


class File(AbstractBufferedFile):
    """One version of a name, as it was when it was opened, however the name grows or changes meanwhile."""

    def __init__(self, filesystem, details, block_size, cache_type, data=None):
        """`data` is all its bytes, if they came with its details."""
        self.details = details
        # As a method it would make a cycle with the cache, and DuckDB closes a file only by dropping it.
        self._fetch_range = partial(filesystem._read, details) if data is None else lambda start, end: data[start:end]
        super().__init__(filesystem, details["name"], block_size=block_size, cache_type=cache_type, size=details["size"])

    def go_back_to(self, details):
        """Becomes an earlier version, before any of it has been read."""
        self.__init__(self.fs, details, self.blocksize, self.cache.name)

    def withdraw(self, why: str) -> None:
        """Fails every later read."""

        def refuse(*_: object) -> bytes:
            raise NotWhole(why)

        self.read = refuse

    def __reduce__(self):
        """fsspec's own would open the name afresh in the other process, and so read its latest version."""
        return _reopen, (self.fs, self.details, self.blocksize, self.cache.name, self.loc)


def _reopen(filesystem, details, block_size, cache_type, place):
    file = File(filesystem, details, block_size, cache_type)
    file.seek(place)
    return file


def _file(line):
    mtime = datetime.fromtimestamp(line["time_ns"] / 1e9, timezone.utc)
    marks = {mark: line[mark] for mark in ["fingerprint", "time_doubtful", "latest", "suspect", "retracted"] if mark in line}
    return {"name": line["name"], "type": "file", "size": line["size"], "mtime": mtime, "version": line["id"], **marks}


def _folder(name):
    return {"name": name, "type": "directory", "size": 0}


def _is_url(path):
    return isinstance(path, str) and path.startswith("blindmesh://")


def _as_folder(path):
    return f"{path}/" if path else ""


def _for_the_program(pattern):
    """A pattern that takes in all that fsspec's does. The two differ on braces and backslashes, and on odd brackets."""

    def translate(match):
        if len(match[0]) == 1:
            return escape(match[0])
        is_plain = re.fullmatch(r"\[!?(\w(-\w)?)+\]", match[0])
        return match[0] if is_plain and all(a <= b for a, b in re.findall(r"(\w)-(\w)", match[0])) else "?"

    return re.sub(r"\[(?:!\]|\]|!(?!\])|(?![!\]]))[^\]/]*\]|[\[{}\\]", translate, pattern)


def _moment(when):
    """A datetime with no zone is a local time, as everywhere in Python."""
    if isinstance(when, datetime):
        when = when.astimezone(timezone.utc)
    return when if isinstance(when, str) else when.isoformat()
