# brook7: a false alert for rows that a copy has

Status: replaced by [the spool](../the-spool.md)

**Who found it.** A model that tested the clients.

**How it showed.** All 30,025 rows were listed once, and the alert stood. It came with the fix of bank7.

**Cause.** `note_missed_turns` in `watch/tracker/waiting.rs` looks only at the truncated file.

**Fix.** [The whole fix of bank7](bank7-rows-behind-a-half-packed-piece.md) copies those rows, so none is at risk. Rows that the gateway [has no room to copy](left2-large-table-lost-in-waiting.md) still raise the alert, which says "unless it was copied first".

**Test.** Its script in `testing/known/settled`.
