#!/bin/sh
# Plays by-id.toml and by-name.toml at once, and prints their reads' times. Each further argument, such as by-id:find, also
# plays that workload on target/switched/blindmesh with those changes off. That program is built with switches.patch.
here=$(dirname "$0")
out=$(mktemp -d)
for run in by-id: by-name: "$@"; do
    off=${run#*:}
    READS_OFF=$off target/release/blindmesh-lab run "$here/${run%:*}.toml" --links packet --quiet-spell 0s --json \
        --binary "$PWD/target/$([ -n "$off" ] && echo switched || echo release)/blindmesh" >"$out/$run" 2>/dev/null &
done
wait
python3 - "$out"/* <<'END'
import json, sys
def find(report, key):
    inner = (find(it, key) for it in report.values() if isinstance(it, dict))
    return report[key] if key in report else next((it for it in inner if it is not None), None)
for path in sys.argv[1:]:
    report = json.loads(open(path).read() or "{}")
    times = {key: round(ms) for key, ms in (find(report, "read_ms") or {}).items()}
    print(path.split("/")[-1], times, *(f"{key}={find(report, key)}" for key in ("reads", "reads_refused", "reads_certain")))
END
rm -r "$out"
