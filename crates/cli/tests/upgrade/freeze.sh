#!/usr/bin/env bash
# freeze.sh PROGRAM OUT.tar.gz: has PROGRAM make a small mesh, and keeps its folders. Their keys guard nothing.
# `first-release.tar.gz` is from commit bdbcb7d, and `second-format.tar.gz` from 294150e. The others name
# their commits. Never make them again.
set -euo pipefail
program=$(realpath "$1") out=$(realpath "$2")
work=$(mktemp -d)
cd "$work"
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -rf "$work"' EXIT
on() { "$program" --dir "$1" "${@:2}"; }
watch_briefly() { timeout --preserve-status 3 "$program" --dir gateway-0 run --watch logger --watch-interval 200ms; }

on analyst-0 init --name analyst-0 >/dev/null
for n in 0 1 2; do on archive-$n request --role archive --name archive-$n --address 127.0.77.1:741$n; done >archives
on gateway-0 request --role gateway --name gateway-0 >gateways
on analyst-0 admit --role archive --out archives.ticket archives
on analyst-0 admit --role gateway --out gateways.ticket gateways
on gateway-0 join gateways.ticket
for n in 0 1 2; do
    on archive-$n join archives.ticket
    "$program" --dir archive-$n run &
done
on analyst-0 sync

# What is replicated.
mkdir logger
printf 'row %s\n' 1 2 >logger/level.csv
watch_briefly
printf replicated | on gateway-0 put --wait --name sent -
printf first | on gateway-0 put --wait --name rewritten -
on analyst-0 sync
kill $(jobs -p)
wait

# What is saved and unsent, and then what the logger has written since.
printf 'row %s\n' 3 4 >>logger/level.csv
printf 'row ' >>logger/level.csv
watch_briefly
printf second | on gateway-0 put --name rewritten -
printf waiting | on gateway-0 put --name unsent -
cp -a gateway-0 exporter
# Later programs exit with 3, since the watched folder was not looked at. The file is written all the same.
on exporter export courier-file || [ $? = 3 ]
head -c 270000 /dev/zero | on gateway-0 put --name large -
printf '5\nrow 6\n' >>logger/level.csv

tar czf "$out" --owner=0 --group=0 --exclude=run analyst-0 archive-? gateway-0 logger courier-file
