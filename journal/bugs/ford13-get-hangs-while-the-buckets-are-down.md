# ford13: `get` says nothing for five minutes while the buckets are down

**Who found it.** A model tester found it, while following up ford10.

**How it showed.** The class is HANG, though the wait does end. All holders of a picture have moved it to buckets that have an outage, and the laptop shows `archive_cold_store_down`.
If the laptop has listed the picture before, `get` prints nothing for about 285 s, and then exits 3. A laptop that has not listed it exits 3 after 42 s. Every setting is the default.
It breaks P14, and is what the fix of K51 left: that was meant to give up after 30 s. It is the least of these finds.
It showed in 2 plays of 2, which wait for 120 s, and in two more by hand. The control passes.

**Cause.** This is not fully traced. `Patience` (`crates/reader/src/fetch/ranges.rs:67`) gives up after 30 s of a known outage, but each attempt has a new one.
`with_retries` in the same file adds the time of up to four long attempts to its deadline, so it tries at least five times. Five tries explain only about half of the wait.

**A fix to try.** Give a spent patience an error of its own, which `with_retries` does not try again. Say on standard error what the read is waiting for.
