# brook17: the next log is lost while the last one's copy is packed

Status: replaced by [the spool](../the-spool.md)

**Who found it.** A model that tested the clients.

**How it showed.** 10,000 rows stood in the log for five seconds, with a look due every 200 ms. They were in no version, and there was no alert.

**Cause.** By the code, the piece of a `ToSave::Remnant` in `watch/tracker/cutting.rs` may not be put off, so no look is made until it is packed. It is akin to gate17.

**Not fixed.** Such a piece should take turns too.

**Test.** Its script in `testing/known/bugs`.
