# desk12: a follower lost rows after two moves and a clock that went back

**Who found it.** A model that attacked the first fixes.

**How it showed.** A bulky part of a file that had been moved in and out again was never printed.

**Cause.** A move into the pattern was not noted. It had to be found again, in a search of another log that ended by the gateway's clock.

**Fix.** The move is noted when it is news, so no search is needed.

**Test.** The script.

**Cost.** None.
