# desk16: `rclone --update` kept an older upload of the same second

**Who found it.** A model that attacked the first fixes.

**How it showed.** Some of ten copies were old.

**Cause.** The fraction of an upload's time was replaced by digits of its id.

**Fix.** The milliseconds stay, and the id gives the six digits after them.

**Test.** The script.

**Cost.** None.
