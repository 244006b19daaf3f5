# lock11: a new file waited for an old retracted part

**Found by** a model that attacked the readers' newest fixes.

**How it showed.** With that part in a bucket that was down, a `get` of today's file took over a minute. It was a regression of the fix of back1.

**Cause.** The search for copies fetched the retracted rows with no deadline.

**Fix.** It gives up after five seconds, and a running node tries again only after thirty times as long.

**Test.** Its script in `testing/known/settled`.

**Cost.** A copy of rows that cannot be fetched in that time is read with no warning.
