# left9: a logger with a slow clock has every upload refused

**Who found it.** A model that compared the known issues with what each fix had left. It is the rest of [spec7](bug-spec7-slow-clock-refuses-uploads.md).

**How it showed.** Five uploads of five got `RequestTimeTooSkewed`, with no alert.

**Cause.** An old date is taken for a replay.

**Not fixed.** The gateway could remember the newest date that it has taken, and go by that. At the least it should raise an alert.

**Test.** Its script in `testing/known/bugs`, which is expected to fail.
