# helm3: upgrade kills on receive and the order shows applied

**Who found it.** The model tester `helm`, on the unchanged programs of `2e17df333`.

**How it showed.** The restart for a trial kills a running `on-receive` command, which never runs again. The order stays `applied`, with a note that the command "has not been seen to end".

**What it takes.** A sent file and a rollout come in one sync.

**What it breaks.** Q68, Q69.

**Cause, from reading that commit.** Only `put` holds a restart off (`cli/src/commands/put/mod.rs:240`). `node/src/orders/fleet.rs:255` shows a begun command as applied.

**A fix to try.** Hold restarts off for commands and exports too. At a start, mark a begun command as failed.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
