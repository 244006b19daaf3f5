# K48: an archive that drips holds up some reads

**Who found it.** A model that attacked the protocol.

**How it showed.** It was [found by reading](attack.md). A later attempt had a hostile archive answer pings, and drip in place of any answer. A `get` of an unknown id ended within seconds, and never asked it.

**Cause.** A read asks only those that have answered its roll call, which that liar did not. One that does is waited for while its bytes arrive, up to a frame for each page of its answer.

**Not fixed.** Each read needs one deadline.

**Test.** It has none. `testing/known/hostile.py` would first have to answer roll calls.
