# tally4: archives call a retired gateway's data suspect

**Who found it.** The model tester `tally`, at `2e17df333`.

**How it showed.** With shares, a gateway whose log had a fork was closed and retired while an archive with a piece of that log was off. Archives then counted 20 trusted objects as `suspect` for good (P82).

**Cause.** An archive that lacks the batches counted a fork's second side as suspect if *any* run over those positions ended in a tip that the removal had not named. A piece of the log ends in such a tip.

**Fix.** A second side is also trusted where one archive has two runs that both end in named tips.

**What lost.** Passing over every run that lies within a trusted one's positions. A thief's fork lies there too.

**What it leaves.** If no archive has both sides whole, the old rule decides. That counts too many as suspect, and a listing is right in any case.

**Cost.** None.

**Test.** `testing/known/settled/tally4_archives_call_a_retired_gateways_data_suspect.py`, and `a_piece_of_a_retired_gateways_log_does_not_make_a_trusted_fork_suspect` in `follower/tests.rs`.
