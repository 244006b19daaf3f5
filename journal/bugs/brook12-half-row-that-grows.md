# brook12: half a row loses its warning as it grows

**Who found it.** A model that tested the clients.

**How it showed.** The read ended in `9.` for 9.79. It had warned three bytes earlier.

**Cause.** Saving the first half sets `ends_open`, and is no growth. So `is_written_whole` in `watch/tracker/cutting.rs` is true from then on, and `is_torn` false.

**Not fixed, though a fix is known.** In `Tracker::cut`, let `is_torn` ignore `is_written_whole` if the piece follows a part whose mark says that it ends in half a row. That passed the script and the tests of records. It came too late to be attacked, so it was taken out again.

The finder proposed that a torn piece should not set `ends_open`. But a file of state whose last line is short would then wait to be finished, and warn, at each version.

**Test.** Its script in `testing/known/bugs`.
