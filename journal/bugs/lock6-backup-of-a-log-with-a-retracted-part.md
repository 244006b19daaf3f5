# lock6: a follower printed a whole backup of a log with a retracted part

**Found by** a model that attacked the readers' newest fixes. It was a regression.

**How it showed.** Each compressed backup was printed whole, retracted rows and all.

**Cause.** It was compared with the log as that is read, without its retracted part.

**Fix.** The comparison steps over what is cut out. Rows of a compressed file that equal dated retracted ones are left out, with a warning.

**Test.** Its script in `testing/known/settled`.

**Cost.** A backup is still printed again if the log's very first part is retracted.
