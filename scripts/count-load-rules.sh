#!/bin/sh
# Counts the constants, messages and lines that govern load at a commit, as journal/one-budget.md gives them.
# Usage: scripts/count-load-rules.sh [COMMIT]
commit=${1:-HEAD}
src=crates/sync/src
files="$src/line $src/follower/load.rs $src/follower/fetch $src/publisher/pace.rs $src/engine/transmit.rs
    crates/node/src/net/connection.rs :!$src/line/tests.rs"
in_limits='BOOKED_AHEAD|QUEUE_STEP|QUEUE_WAIT|WANTS|WANTS_PER_CONN|WANT_BYTES|WANT_TIMEOUT|STRIPES'
elsewhere="$in_limits|SHORT_QUEUE|SHORT_WAIT|MOST_DELEGATED_BYTES|SILENCE_PER_EMPTY_ANSWER"
messages='Busy|Full|Crowded|Queue|Later|Insist|Mark|Echo|Delegate'

# shellcheck disable=SC2086
own=$(git grep -hE '^(pub )?const [A-Z_]+:' "$commit" -- $files | wc -l)
others=$(git grep -hE "^(pub )?const ($elsewhere):" "$commit" -- $src | wc -l)
echo "constants: $((own + others))"
echo "messages: $(git grep -hE "^ +#\[n\([0-9]+\)\] ($messages)\b" "$commit" -- $src/wire/message.rs | wc -l)"
# shellcheck disable=SC2086
echo "lines: $(git grep -h '' "$commit" -- $files | wc -l)"
