#!/bin/sh
# Gives the gateway a disk budget, unless it has one, and then fails its trial.
# It is run from a folder in the gateway's own.
config="$(dirname "$0")/../config.toml"
budget=100MB
touch "$config"
if ! grep -q '^ *disk-budget' "$config"; then
    cp -p "$config" "$config.new" &&
        { echo "disk-budget = \"$budget\"" && cat "$config"; } >"$config.new" &&
        sync && mv "$config.new" "$config" && sync
fi
exit 1
