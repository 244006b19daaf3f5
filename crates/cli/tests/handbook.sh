# What a real machine would have around blindmesh, and the person who types into its prompts.

export BLINDMESH_PASSPHRASE_FILE=$WORLD/passphrase

blindmesh() {
    case $1 in
        init) command blindmesh "$@" | sed -n 's/^    //p' | xargs >"$WORLD/phrase" ;;
        recover) command blindmesh "$@" <"$WORLD/phrase" ;;
        passphrase) echo heron >"$WORLD/passphrase" && command blindmesh "$@" --from "$WORLD/passphrase" ;;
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
