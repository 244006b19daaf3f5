#!/usr/bin/env bash
# freeze-watched.sh PROGRAM OUT.tar.gz: has PROGRAM watch a folder with no link, and keeps the folders. Their keys guard
# nothing. `watched-at-090a275.tar.gz` is from that commit, the last that joined files. Never make it again.
set -euo pipefail
program=$(realpath "$1") out=$(realpath "$2")
work=$(mktemp -d)
cd "$work"
trap 'rm -rf "$work"' EXIT
on() { "$program" --dir "$1" "${@:2}"; }
watch() { timeout --preserve-status 4 "$program" --dir gateway-0 run --watch logger --watch-interval 100ms "$@"; }

on analyst-0 init --name analyst-0 >/dev/null
on gateway-0 request --role gateway --name gateway-0 >request
on analyst-0 admit --role gateway --out ticket request
on gateway-0 join ticket
mkdir logger

printf '1,1\n' | tee logger/{joined,deleted}.csv >/dev/null
watch
printf '2,1\n' | tee -a logger/{joined,deleted}.csv >/dev/null
watch --watch-delete --watch-finished-after 500ms
printf '3,1\n' >logger/joined.csv
seq -f '%g,1.5' 1000 >logger/rotated.csv
printf '1,2\n' >logger/emptied.csv
printf '1,1234\n2,12' >logger/half.csv
printf 'OK\n' >logger/state.txt
printf '\xff\xfe1\0\n\0' >logger/wide.csv
python3 -c "import os, sqlite3
db = sqlite3.connect('logger/station.db', isolation_level=None)
db.executescript('pragma page_size=512; pragma journal_mode=wal; create table r(t); insert into r values (1)')
os._exit(0)"
watch
printf '4,1\n' >>logger/joined.csv
printf '2,2\n' >>logger/emptied.csv
watch

tar czf "$out" --owner=0 --group=0 --exclude=run analyst-0 gateway-0 logger
