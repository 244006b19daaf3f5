#!/usr/bin/env bash
# freeze-losses.sh PROGRAM OUT.tar.gz: as freeze.sh, for a gateway that loses its last two objects, and whose card then dies.
# The archives hear of the first loss, and the laptop writes it off. Only a courier's file tells of the second.
set -euo pipefail
program=$(realpath "$1") out=$(realpath "$2")
work=$(mktemp -d)
cd "$work"
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -rf "$work"' EXIT
on() { "$program" --dir "$1" "${@:2}"; }
lose() {
    head -c 50000 /dev/urandom | on gateway-0 put --name rating -
    log=$(ls -t gateway-0/data/outbox/0* | head -1)
    dd if=/dev/zero of="$log" bs=1 seek=30000 count=16 conv=notrunc status=none
}

on analyst-0 --json init --name analyst-0 >founding.json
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

printf older | on gateway-0 put --wait --name rating -
lose
on gateway-0 sync || true
until { on analyst-0 get gateway-0/rating 2>&1 || true; } | grep "is lost"; do sleep 1; done
on analyst-0 write-off
sleep 3
kill $(jobs -p)
wait

lose
on gateway-0 export courier-file || true
rm -r gateway-0/data

tar czf "$out" --owner=0 --group=0 --exclude=run analyst-0 archive-? gateway-0 courier-file founding.json
