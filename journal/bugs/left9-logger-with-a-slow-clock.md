# left9: a logger with a slow clock has every upload refused

**Who found it.** A model that compared the known issues with what each fix had left. It is the rest of [spec7](spec7-slow-clock-refuses-uploads.md).

**How it showed.** Five uploads of five got `RequestTimeTooSkewed`, with no alert.

**Cause.** An old date is taken for a replay.

**Fix.** A well-signed request that is too old raises `cannot_accept`, which reaches the office, until one comes in time. The upload is still refused, so the bug is open.

**Also weighed.** The gateway could take any date that is later than the newest that it has taken. It would have to store that before each answer, and a wiped or restored card would then take every replay.

**Weighed later, and not built.** With nothing stored, a gateway could take an old request once if it is dated after the gateway's own start, since no earlier run could have seen it. That would serve a logger that has drifted, from as long after each start as it is slow.
But a gateway takes any date that is too late, since its own clock may be slow. Such a request could then be replayed after a restart, long after its date.

**Test.** Its script in `testing/known/settled` checks the alert. The one in `bugs` wants the upload saved, and is expected to fail.

**How far it reaches today.** A request that is over 15 minutes old is refused, so a logger's clock must not be slow.
