# What a real machine would have around blindmesh, and the person who types into its prompts.

export BLINDMESH_PASSPHRASE_FILE=$WORLD/passphrase
PATH=$PATH:$REPOSITORY/.venv/bin:$REPOSITORY/.venv/mqtt/bin:$REPOSITORY/.venv/mqtt/sbin

blindmesh() {
    case $1 in
        init) command blindmesh "$@" | sed -n 's/^    //p' | xargs >"$WORLD/phrase" ;;
        recover) command blindmesh "$@" <"$WORLD/phrase" ;;
        # The person copies each id from what the last command printed.
        charter | release)
            set -- "${@/#MESH/$(grep -sh -o -m1 -P '(?<=--mesh )\w+' "$WORLD/said")}"
            set -- "${@/#KEY/$(grep -sh -o -m1 -P '(?<=--release-key )\w+' "$WORLD/said")}"
            command blindmesh "$@" <"$WORLD/phrase" | tee -a "$WORLD/said"
            ;;
        passphrase) echo heron >"$WORLD/passphrase" && command blindmesh "$@" --from "$WORLD/passphrase" ;;
        # It is always in the background, and `$!` must be the node.
        run) exec "$(type -P blindmesh)" "$@" ;;
        *) command blindmesh "$@" ;;
    esac
}

sudo() {
    if [ "$1" = -u ]; then shift 2; fi
    "$@"
}

systemctl() {
    case $1 in
        start)
            command blindmesh run >>"$BLINDMESH_DIR.log" 2>&1 &
            echo $! >"$BLINDMESH_DIR.pid"
            until [ -S "$BLINDMESH_DIR/run/socket" ]; do kill -0 $! && sleep 0.05 || return; done
            ;;
        stop) kill "$(cat "$BLINDMESH_DIR.pid")" && flock "$BLINDMESH_DIR/run/lock" true ;;
        restart) systemctl stop && systemctl start ;;
    esac
}

# Of all that an upgrade does, only the restart touches the node. package.rs tests the rest.
apt() {
    systemctl restart
}

# A folder with a build of this serial. It is a script that runs the real program, which would take long to compress.
programs() {
    local stamp
    stamp=$(grep -a -o -m1 -P 'blindmesh stamp: \d{10} [ -~]{64}$' "$(type -P blindmesh)")
    mkdir "$1"
    printf '#!/bin/sh\n# %s%010d%s\nexec %s "$@"\n' "${stamp:0:17}" "$2" "${stamp:27}" "$(type -P blindmesh)" >"$1/blindmesh"
}

# Each step has a shell of its own, so the node is not this one's child.
wait() {
    flock "$BLINDMESH_DIR/run/lock" true
}

# As if the wheel were installed. python/tests/test_wheel.py tests installing it.
python3() {
    PYTHONPATH=$REPOSITORY/python "$REPOSITORY/.venv/bin/python" -c '
import blindmesh, fsspec, runpy, sys
fsspec.register_implementation("blindmesh", blindmesh.FileSystem)
runpy.run_path(sys.argv[1])' "$@"
}
