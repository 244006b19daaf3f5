# K43: overloaded archives closed each other's connections

**Who found it.** Runs on overloaded hosts, of older builds. See [the national storm](../national-storm.md#wrong-guesses). A proxy that delays every message by 2.5 s shows it.

**How it showed.** Two archives that dialled each other at once closed both connections, and dialled again in step. In [crest1](crest1-mesh-collapses-and-stays-so.md)'s storm, 8,231 connections were replaced by a crossing dial in 100 s.

**Cause.** Two dials counted as crossed only within two seconds, or until the first was greeted. A dial that ended later was taken for a new start of the peer's, and replaced the connection that the peer had kept. And a new connection whose first heartbeat took over 5.5 s was closed, as was each one after it.

**Fix.** An archive calls off its own dials to a peer once that peer's call has opened. Both cannot do so, since a dial opens at the dialler first. A connection that is closed before its first heartbeat gives the next one twice as long, up to eight times.

**What lost.** Always keeping the lower id's dial. The higher one could then not get back in after a power cut, until the other had noticed that the old connection was dead.

**Cost.** After such closes, a dead connection to that archive takes longer to be replaced. The archive is reported dark as soon as before.

**Tests.** `testing/known/settled/K43_archives_close_each_others_connections.py`, and `a_peer_that_was_too_busy_to_answer_on_a_new_connection_gets_longer_on_the_next` in `follower/tests/overload.rs`.
