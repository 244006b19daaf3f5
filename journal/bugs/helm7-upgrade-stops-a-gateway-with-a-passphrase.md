# helm7: upgrade stops a gateway with a passphrase

**Who found it.** The model tester `helm`, on the unchanged programs of `2e17df333`.

**How it showed.** A rollout stops a gateway until somebody visits it. It waits at "Passphrase:", saves nothing, and the office sees `waiting`.

**What it takes.** Its passphrase was typed, or its file was deleted after the start.

**What it breaks.** P151.

**Cause, from reading that commit.** The restart unlocks the keys afresh (`cli/src/commands/run.rs:55`, `:74`).

**The first idea.** Report `refused`, or hand the key to the next process.

**Fix.** The node notes where its passphrase came from, with a hash of that file. It reports `refused` unless the same plain file still has the same bytes. A gateway that refuses [holds up no other](helm12-gateway-with-no-running-node-holds-up-a-rollout.md).

**What lost.** Unlocking once more as a rehearsal takes Argon2's 64 MiB, which is twice a gateway's bound. Handing the passphrase on in an inherited descriptor would keep it in memory for good, and pass it to every `on-receive` command.

**What it does not reach.** The check is in the program that begins the trial. So a gateway that still runs `2e17df333` with a typed passphrase must be left out of the rollout, as the changelog says.

**Tests.** `testing/known/settled/helm7_*.py`, and `only_a_file_that_still_has_the_passphrase_serves_again`.
