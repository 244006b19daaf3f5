#!/usr/bin/env bash
# Runs a Windows program under Debian's wine, in a Windows of its own among the cross tools.
# usage: testing/platforms/wine.sh PROGRAM.exe [ARGUMENT...]
set -euo pipefail
tools=$(realpath "${BLINDMESH_CROSS:-$(dirname "$0")/../../target/cross}")
export WINEPREFIX=$tools/wine WINEDEBUG=-all LC_ALL=C.UTF-8
wine=/usr/lib/wine/wine64
library=$WINEPREFIX/drive_c/windows/system32/bcryptprimitives.dll
mkdir -p "$WINEPREFIX"

# wine's services would hold our output open if the program had to start them. They end 20 s after the last program.
if /usr/lib/wine/wineserver -p20 </dev/null &>/dev/null; then
    $wine wineboot </dev/null &>/dev/null
fi

if [ ! -e "$library" ]; then
    # Rust takes its random numbers from a library of Windows 10 that wine 8 lacks.
    echo 'unsigned char SystemFunction036(void *, unsigned);
          __declspec(dllexport) int ProcessPrng(void *bytes, unsigned long long len) { return SystemFunction036(bytes, len); }' |
        ZIG_GLOBAL_CACHE_DIR=$tools/zig ZIG_LOCAL_CACHE_DIR=$tools/zig \
            "$tools/venv/bin/python" -m ziglang cc -target x86_64-windows-gnu -shared -s -x c - -ladvapi32 -o "$library" >&2
fi
exec $wine "$@"
