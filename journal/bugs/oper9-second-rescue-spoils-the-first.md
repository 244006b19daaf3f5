# oper9: a second rescue spoilt the first

**Found by** a model that tested the operator's tools.

**How it showed.** A rescue into an earlier one's folder cut 100 rows to 10, and left a retracted file there, with exit 0.

**Cause.** It replaced whatever had the name, and looked at nothing else.

**Fix.** It refuses a folder that has files under the names that it covers, and so does the Python reader. Merging was the other option, but a plain file says nothing of its version. Several `--from` in one run do merge rightly.

**Test.** Its script in `testing/known/settled`.

**Cost.** A rescue that was interrupted needs a new folder, or the old one emptied.
