# ford12: a reader calls an outage of the buckets a loss, and advises `write-off`

**Who found it.** A model tester found it, while following up ford9.

**How it showed.** The class is WRONG. In a mesh with shares, the buckets of an object's holders have an outage. Every archive is up, and a laptop is running.
Once the laptop has discounted those holders, `get` exits 3 with "At least 1 object of gauge is lost: three archives had them, and no archive in reach has them now", and advises `write-off`.
The buckets have every byte, and the file reads once they are back. It breaks P28, which says that an outage loses nothing and is not taken for rot, and also P24.
It showed in 2 plays of 2, and in three more by hand. The control passes. The script sets `--audit-interval 1s`, which only brings the audits forward.
With no shares, it did not show in two plays.

**Cause.** The audits discount an archive that only puts questions off, as in ford9.
`vanished` (`crates/sync/src/follower/census/unlisted.rs`) subtracts only the runs of archives that are believed, and allows only for archives that are not live.
So what discounted archives claim counts as lost by all. The causes come from reading the code.

**Fix.** Such an archive is [excused](ford9-outage-of-the-buckets-stops-every-write.md), so what it claims still shows that the objects exist. The read is refused, and speaks of no loss.

**Cost.** None.

**Test.** `testing/known/settled/ford12_outage_of_the_buckets_is_called_a_loss.py`.
