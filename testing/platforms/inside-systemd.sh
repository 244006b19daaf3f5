# What under-systemd.sh runs in the machine that it boots.
set -euo pipefail
trap 'echo "failed at line $LINENO"; journalctl --no-pager --unit blindmesh' ERR

node() { runuser -u blindmesh -- blindmesh --dir /var/lib/blindmesh "$@"; }
pid() { systemctl show --value --property MainPID blindmesh; }
wait_for_successor_of() {
    for _ in $(seq 120); do
        if systemctl --quiet is-active blindmesh && [ "$(pid)" != "$1" ]; then return; fi
        sleep 0.5
    done
    false
}
kill_and_wait() {
    local killed
    killed=$(pid)
    kill -9 "$killed"
    wait_for_successor_of "$killed"
}

dpkg --install /old.deb
systemctl --quiet is-enabled blindmesh
node init --name ada
systemctl start blindmesh
echo 1.42 | node put --name before -
kill_and_wait
[ "$(node get ada/before)" = 1.42 ]

old=$(pid)
dpkg --install /new.deb
wait_for_successor_of "$old"
cmp "/proc/$(pid)/exe" /usr/bin/blindmesh
echo 1.43 | node put --name after -
kill_and_wait
[ "$(node get --stale ada/before)" = 1.42 ]
[ "$(node get --stale ada/after)" = 1.43 ]

dpkg --purge blindmesh
[ "$(pid)" = 0 ]
[ -e /var/lib/blindmesh/identity/roster ]

# The service is now a gateway, and the office gives it a release. A proof would take an hour, so the trial is made to fail.
rm -r /var/lib/blindmesh
dpkg --install /new.deb
mkdir /office
cd /office
ada() { blindmesh --dir ada "$@"; }
shows() {
    for _ in $(seq 600); do
        if [[ $("${@:2}" upgrade --status || true) == *"$1"* ]]; then return; fi
        sleep 0.5
    done
    false
}
for n in 1 2 3; do blindmesh --dir "archive-$n" request --role archive --name "archive-$n" --address "127.0.0.1:741$n"; done >requests
ada init --name ada --out archives.ticket requests | sed -n 's/^    //p' | xargs >phrase
for n in 1 2 3; do
    blindmesh --dir "archive-$n" join archives.ticket
    blindmesh --dir "archive-$n" run >/dev/null 2>&1 &
done
node request --role gateway --name weir >request
ada admit --role gateway --out ticket request
node join - <ticket
systemctl start blindmesh
key=$(blindmesh release key key --mesh "$(ada charter | grep -oP '(?<=--mesh )\w+')" | grep -oP '(?<=--release-key )\w+')
ada charter --release-key "$key" <phrase
blindmesh release sign /usr/bin/blindmesh --serial 9999 --from /usr/bin/blindmesh --patches-only --key key -o release
launcher=$(pid)
ada upgrade '*' release
shows "on trial" ada
[ "$(pid)" = "$launcher" ]
[[ $(blindmesh --version) == *"release 9999"* ]]
systemctl restart blindmesh
launcher=$(pid)
shows "on trial" blindmesh
echo 1.44 | blindmesh put --wait --name on-trial -
kill -9 $(<"/proc/$launcher/task/$launcher/children")
shows "went back: crashed" ada
[ "$(pid)" = "$launcher" ]
systemctl --quiet is-active blindmesh
[ "$(ada get weir/on-trial)" = 1.44 ]
[ -z "$(find /var/lib/blindmesh ! -user blindmesh)" ]
echo passed
