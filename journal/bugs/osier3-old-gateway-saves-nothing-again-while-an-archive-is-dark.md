# osier3: Beside upgraded archives, an old gateway mends no loss while any archive is dark

**Who found it.** The model tester `osier`.

**How it showed.** Its class is HANG, and it breaks P18 and P6. The archives are upgraded first, as the handbook says, and the gateway still runs 2e17df333. The archives are put back from a backup, and one of the six stays dark. The gateway has dropped its copy of a file that is still in its watched folder. It does not save the file again, and its `status` says that nothing is wrong. Only `sync` exits 3, with "too few answer to tell". If the logger removes the file before every archive is back, it is lost. It showed in 3 plays of 3. With archives of 2e17df333 (the control), or with a new gateway, the file is saved again within seconds. The design page foresees the words of `sync`, but not that the file is no longer saved again.

**Cause.** With an archive unheard, the new archives sign a `Loss` that has `unheard`. The old gateway drops that field before it checks the signatures, takes the proof for a forgery, and records nothing.

**Fix.** Every question of this release is dated, even at epoch 0, so one with no date is from an earlier release. For that, `to_call_lost` in `losses/rule.rs` lets the archives sign a plain loss beside unheard members, if none of those has claimed or pledged the write. The signatures cover the question, so a lying archive cannot pass such a loss to a new gateway. That is why the mark is not in the `Hello`, and why the archives do not sign each loss both ways.

**Cost.** A question is four bytes longer. Until it is upgraded, a gateway of 2e17df333 can still be told that every archive has lost what a dark one has, as its own release told it (last5).

**Test.** Its settled script.
