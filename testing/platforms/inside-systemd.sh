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
echo passed
