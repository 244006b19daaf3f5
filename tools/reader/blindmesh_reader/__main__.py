"""Writes out every file that the recovery phrase, read from standard input, opens in archives' folders."""

import argparse
import getpass
import sys
import tempfile
import unicodedata
from pathlib import Path

from .conventions import Refused
from .dataset import Dataset, Unreadable
from .folder import Folder
from .phrase import RecoveryKey


def parse_arguments():
    parser = argparse.ArgumentParser(prog="blindmesh_reader", description=__doc__)
    parser.add_argument("folders", nargs="+", type=Path, metavar="DIR", help="an archive's folder")
    parser.add_argument("--out", required=True, type=Path, help="where to write the files")
    parser.add_argument("--producer", metavar="NAME", help="only this machine's files")
    parser.add_argument("--with-hidden", action="store_true", help="count suspect and retracted objects too")
    return parser.parse_args()


def write_whole(out, name, pieces, written):
    """A file appears under its name only once all of it has been checked, and never in place of one just `written`."""
    alike = written.setdefault(unicodedata.normalize("NFD", name).casefold(), [])
    if alike and (out / name).exists() and any((out / name).samefile(out / other) for other in alike):
        raise FileExistsError("this disk takes its name for another's; use one that tells upper case from lower")
    with tempfile.TemporaryDirectory(dir=out) as scratch:
        unfinished = Path(scratch, "file")
        with open(unfinished, "wb") as file:
            file.writelines(pieces)
        (out / name).parent.mkdir(parents=True, exist_ok=True)
        unfinished.replace(out / name)
    alike.append(name)


def main():
    arguments = parse_arguments()
    problems, written = [], {}

    def report(subject, problem):
        problems.append(subject)
        print(subject, problem, file=sys.stderr)

    def write_piece(name, pieces):
        try:
            write_whole(arguments.out, name, pieces, {})
            report(name, "is an intact piece of it")
        except (Refused, Unreadable, OSError) as reason:
            report(name, f"was not written: {reason}")

    try:
        key = RecoveryKey(getpass.getpass("Recovery phrase: ") if sys.stdin.isatty() else sys.stdin.read())
        folders = [Folder(path, report) for path in arguments.folders]
        dataset = Dataset(key, folders, report, arguments.with_hidden, arguments.producer)
    except (Refused, Unreadable) as reason:
        sys.exit(f"Nothing can be read: {reason}.")

    for station, said in dataset.accepted_losses:
        print(station, f"{said}. An admin has accepted that.", file=sys.stderr)
    for station in sorted(dataset.stations()):
        if any(it.is_file() for it in (arguments.out / station).rglob("*")):
            sys.exit(f"{arguments.out} has files of {station} already, so nothing was written. Give --out a new folder.")

    arguments.out.mkdir(parents=True, exist_ok=True)
    files = dataset.files()
    folder_names = {str(parent) for name in files for parent in Path(name).parents}
    for name, (latest, doubts) in sorted(files.items()):
        for doubt in doubts:
            print(name, doubt, file=sys.stderr)
        if rivals := not dataset.is_aside(name, latest) and dataset.conflicts(latest):
            print(name, f"has a conflicting version, from another disk: {rivals[-1].id.hex()}", file=sys.stderr)
        try:
            free_name = f"{name}~{latest.id.hex()[:8]}" if name in folder_names else name
            write_whole(arguments.out, free_name, dataset.contents(latest), written)
        except (Refused, Unreadable, OSError) as reason:
            report(name, f"was not written: {reason}")
            for first, last, pieces in () if isinstance(reason, OSError) else dataset.intact_stretches(latest):
                write_piece(f"{name}@bytes-{first}-{last}", pieces)
    for name, id in sorted(dataset.guesses().items()):
        print(name, f"had earlier files, which were overwritten: {id.hex()}", file=sys.stderr)
    hidden = sum(o.hidden for o in dataset.objects)
    print(f"Wrote {sum(map(len, written.values()))} of {len(files)} files. Left out {hidden} suspect or retracted objects.")
    return 3 if problems else 0


if __name__ == "__main__":
    sys.exit(main())
