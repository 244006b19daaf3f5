#!/usr/bin/env bash
# JPEG XL's bytes for each byte of these files. One that does not come back counts whole.
set -u
out=$(mktemp -d) plain=0 packed=0 refused=0
for file in "$@"; do
    size=$(stat -Lc%s "$file")
    plain=$((plain + size))
    if cjxl --num_threads=0 "$file" "$out/a.jxl" &>/dev/null && djxl --num_threads=0 "$out/a.jxl" "$out/a.jpg" &>/dev/null && cmp -s "$file" "$out/a.jpg"; then
        size=$(stat -c%s "$out/a.jxl")
    else
        refused=$((refused + 1))
    fi
    packed=$((packed + size))
done
rm -r "$out"
echo "$packed of $plain bytes, $refused refused"
