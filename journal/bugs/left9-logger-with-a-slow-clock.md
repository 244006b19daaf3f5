# left9: a logger with a slow clock has every upload refused

**Who found it.** A model that compared the known issues with what each fix had left. It is the rest of [spec7](spec7-slow-clock-refuses-uploads.md).

**How it showed.** Five uploads of five got `RequestTimeTooSkewed`, with no alert.

**Cause.** An old date is taken for a replay.

**Fix.** A well-signed request that is too old raises `cannot_accept`, which reaches the office, until one comes in time. The upload is still refused, and that is a stated limit.

**Also weighed.** The gateway could take any date that is later than the newest that it has taken. It would have to store that before each answer, and a wiped or restored card would then take every replay.

**Test.** Its script in `testing/known/settled`.
