# helm7: upgrade stops a gateway with a passphrase

**Who found it.** The model tester `helm`, on the unchanged programs of `2e17df333`.

**How it showed.** A rollout stops a gateway until somebody visits it. It waits at "Passphrase:", saves nothing, and the office sees `waiting`.

**What it takes.** Its passphrase was typed, or its file was deleted after the start.

**What it breaks.** P151.

**Cause, from reading that commit.** The restart unlocks the keys afresh (`cli/src/commands/run.rs:55`, `:74`).

**A fix to try.** Report `refused`, or hand the key to the next process.

**What was tried.** Nothing yet. [The ledger](ledger.tsv) names its test.
