# quay13: an open database hid each day's rows in silence

**Who found it.** A model that tested the newest fixes.

**How it showed.** A logger kept its connection, and replaced 300 dated rows each day. One day was listed.

**Cause.** A database that was open was taken for surely the same, whatever had become of its rows.

**Fix.** That rule is deleted. A table of 4 kB whose rows have all gone stays listed, as for [left24](left24-database-with-more-commits.md), and any other loss of most rows warns.

**Test.** Its script in `testing/known/settled`.

**Cost.** A table of latest values that has over 4 kB, and whose rows all change, now warns until its name is declared.
