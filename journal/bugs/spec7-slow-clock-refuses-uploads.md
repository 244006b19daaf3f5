# spec7: a gateway with a slow clock refused every upload

**Who found it.** A model that tested the promises.

**How it showed.** Each got `RequestTimeTooSkewed`.

**Cause.** A request's date had to be within 15 minutes of the gateway's clock, either way.

**Fix.** A gateway takes any later date, since no replay has one. An older date is still refused, with that error: a logger with a slow clock looks just like someone who replays an old upload to make it the latest.

**Test.** The script.

**Cost.** While the clock is slow, a request can be replayed for that much longer.
