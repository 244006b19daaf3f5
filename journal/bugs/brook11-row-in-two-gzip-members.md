# brook11: a follower splits a row between two gzip members

Status: replaced by [Following by the table](../following-by-the-table.md)

**Who found it.** A model that tested the clients.

**How it showed.** A logger added a member for each full buffer. `79,9752` came as an ended row, and the true row never came whole.

**Cause.** `unpack` in `tail/packed.rs` goes back only to the last part that begins a stream, and `send_packed_rows` cuts that as if it began a row.

**Not fixed.** It could go back further while the earlier member ends in mid-row, and print only the rows that end in the new one.

**Test.** Its script in `testing/known/bugs`.
