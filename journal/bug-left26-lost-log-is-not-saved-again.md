# left26: a watched log that every archive lost is not saved again

**Who found it.** A model that compared the known issues with what each fix had left. It is the rest of [weir6](bug-weir6-write-off-lets-a-lost-log-go.md).

**How it showed.** After `write-off` the log still could not be read, though the logger had all of it.

**Cause.** The watcher asks whether a file is confirmed only before it deletes one.

**Not fixed.** It could begin the log again as soon as it hears of the loss, as it does for rows that rot unsent.

**Test.** Its script in `testing/known/bugs`, which is expected to fail.
