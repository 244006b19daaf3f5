# K27: a restored laptop's order counts as ended

**Who found it.** A model that listed the recorded limits of `3246982c`, by reading. Another then played it on real processes.

**How it showed.** A restored laptop's order, given before it syncs, is never carried out.

**Cause.** A gateway sums up old orders by a floor under their serials, and keeps only a few gaps in it. A laptop that has not synced chooses a serial that is under the floor.

**Not fixed.** [To give it again could be a replay](../orders-and-old-disks.md#an-order-under-the-floor). After a sync the order is applied, and `set` syncs first if it can. No fix was built.

**Test.** `K27` in `testing/known/bugs`, which is expected to fail.
