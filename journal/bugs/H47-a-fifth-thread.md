# H47: a gateway ran a fifth thread

**How it showed.** The recorded check found it, in runs of a test build. P112 allows a gateway four threads.

**Cause.** The first form of [H36](H36-hung-read-of-the-index.md)'s fix gave the index a thread of its own, on gateways too.

**Fix.** A gateway lends a lookup one of the three threads that it has for its disk, if one is free.

**Test.** `testing/recorded` judges P112 in every run, and `gateways_run_four_threads_at_most` does in `testing/promises`.

**Cost.** If none is free, the gateway asks in place. That is what is left of H36.
