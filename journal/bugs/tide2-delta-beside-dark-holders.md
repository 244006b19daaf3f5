# tide2: under shares, a delta is given up while its base's holders are dark

Status: replaced by [its fix](../receipts-cover-bases.md)

**How it showed.** A model that tested confirming stopped the three holders of a file, and put it again. `put --wait` failed after 40 s, nobody could read the new version, and the next `sync` exited with 0.

**Cause.** A gateway's copy of a base has no keys once its capsule has left memory, which is [K8](K8-resent-without-keys.md). And an orphan was told of only once.

**Fix of the false success.** Every `sync` fails until the file is put again, or `write-off` is run (`Memos::orphans_to_tell`). So a `sync` that is killed no longer uses up the one report. The stub of an orphan, or of an unsent delta, is no longer crowded out by 256 others.
`Node::confirmed` now calls a delta on a retracted base orphaned too, so commands and `watch-delete` go by one answer.

**Not fixed.** The delta is still made, and is unreadable until a holder returns or the file is put again. Resting only on bases whose seal is in memory would send nearly every daily file whole under shares, and would still fail after a restart between the save and the sync.
The cure is for capsules to be on more archives than their batches are, and for `Fetcher::offer_of` to let an archive that is no keeper take an awaited base.

**Weighed again, and not built.** The delta cannot carry its base's key, since the gateway no longer has it, and P70 forbids keeping it. Sending every file that is `put` whole under shares would end the script's case, but would leave a watched file's passing versions, and would end deltas for `put` there.
Having `put --wait` save the file again helps nobody who does not wait. So the cure above is the only whole one. It needs a way for archives to fetch capsules without their batches, with erasure and rewraps following them.

**Tests.** `settled/orphan1_*.py`. Its own script is expected to fail.
