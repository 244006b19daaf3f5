# share11: a gateway with a new card sends nothing for minutes

**How it showed.** A model that tested shares found it. A station's keepers had filled up twice. After its card was replaced, the gateway left twelve archives in a minute, and sent nothing.

**Cause.** An archive holds its welcome back for 2 s if another has a later batch of that gateway, so that it can fetch and show it. With shares it waited for batches that it would never fetch, and the gateway took 1.4 s of that for silence.

**Fix.** An archive that keeps a share waits only if it is a keeper, and only for the end of a log, which is what a keeper fetches. The script's `sync` now takes under a second.

**Test.** The script in `testing/known/settled`, which failed before.
