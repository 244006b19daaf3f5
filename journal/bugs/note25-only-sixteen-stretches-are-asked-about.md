# note25: only sixteen announced stretches of each log were asked about

**Who found it.** A model that read the recorded limits.

**How it showed.** Each hole in a log begins another stretch. Beyond sixteen, the oldest were forgotten, so their loss passed unseen.

**Cause.** The record dropped them to keep the question short.

**Fix.** It keeps them all. A question names the latest eleven, and ten of the others, which are drawn at random. What an earlier release has forgotten stays so.

**Cost.** The record grows by about 20 bytes for each hole.

**Test.** `every_stretch_of_a_log_with_many_holes_is_asked_about_in_time` in `crates/sync/src/publisher/tests/proofs.rs`.
