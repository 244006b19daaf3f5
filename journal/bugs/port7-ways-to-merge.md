# port7: common ways of merging listed a day twice

Status: replaced by [the four rules](../four-rules.md)

**Who found it.** A model that tested the watched folder with loggers' own habits.

**How it showed.** The day had a header of its own, or was first renamed to `.tmp`, or the longer log was compressed at once.

**Cause.** Only the longer log's header was tried, and only for two looks.

**Fix.** The day's own header is read from its open file, and a log that grew is looked for during ten minutes. **Still open** is a longer log that is compressed before any look has seen the rows in it. Its remnant would have to be searched.

**Test.** The script's cases.
