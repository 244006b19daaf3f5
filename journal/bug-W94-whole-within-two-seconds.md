# W94: a signer that is wiped and whole again within 2 s still counts

**This bug is open.**

**How it showed.** The fix of [W83](bug-W83-stale-receipt-in-one-session.md) left this window, and a tester who attacked it showed it on four real archives. A signer was killed and wiped, and was whole again 1.7 s after the write began.
Its old connection was stalled, as by a host that resets. A third archive then signed, and `put --wait` succeeded. With two dark, a read gave the older version, and said that nothing replicated was missing.
With the third signer 1.3 s later, the write was rightly not called replicated.

**Cause.** Receipts that all come within 2 s, on connections that seem open, are not asked for again (`holder/relay.rs`).

**What would fix it.** Either every write gets a second round, or an archive that starts takes no list as proof of being whole until more than those 2 s have passed. The second costs writes nothing, but delays every start.
Neither has been tried, for lack of time.

**Test.** Its script in `testing/known/bugs`. It is a race, which a busy host can miss.
