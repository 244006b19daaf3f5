#!/bin/sh
# Counts the constants, messages and lines that govern load at a commit, as journal/one-budget.md gives them.
# That is all that estimates a rate, shares out a line, paces fetching or chooses by speed. Timeouts for failing
# peers are left out, and so are tests.
# Usage: scripts/count-load-rules.sh [COMMIT]
commit=${1:-HEAD}
src=crates/sync/src
paths="$src/line $src/speeds $src/lateness.rs $src/follower/load.rs $src/follower/fetch $src/follower/announce.rs
    $src/publisher/pace.rs $src/publisher/referral.rs $src/engine/transmit.rs
    crates/node/src/net/connection.rs crates/node/src/net/window.rs crates/reader/src/fetch/window.rs"
in_limits='BOOKED_AHEAD|QUEUE_STEP|QUEUE_WAIT|WANTS|WANTS_PER_CONN|WANT_BYTES|WANT_TIMEOUT|STRIPES'
elsewhere="$in_limits|SHORT_QUEUE|SHORT_WAIT|MOST_DELEGATED_BYTES|WORTH_MOVING_RTTS|MOVES"
messages='Busy|Full|Crowded|Queue|Later|Insist|Mark|Echo|Delegate|Padding|PaddingReceived|Speed|Refer'

code() {
    # shellcheck disable=SC2086
    git ls-tree -r --name-only "$commit" -- $paths | grep -v '/tests.rs$' | while read -r file; do
        git show "$commit:$file" | sed '/^mod tests {/,$d'
    done
}

own=$(code | grep -E '^(pub[a-z()]* )?const [A-Z_]+:' | grep -vc '&str')
others=$(git grep -hE "^(pub )?const ($elsewhere):" "$commit" -- $src | wc -l)
echo "constants: $((own + others))"
echo "messages: $(git grep -hE "^ +#\[n\([0-9]+\)\] ($messages)\b" "$commit" -- $src/wire/message.rs | wc -l)"
echo "lines: $(code | wc -l)"
