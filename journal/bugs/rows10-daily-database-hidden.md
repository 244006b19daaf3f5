# rows10: a day's database hid the last day's

**Who found it.** A model that attacked the first fixes.

**How it showed.** `cp day.db export.db` left one day of three listed, with no warning.

**Cause.** The same inode and a count of commits that had not fallen were taken for proof of one database.

**Fix.** Now [a file is known by its records](../records-not-bytes.md). A database whose rows have gone stays listed. If the inode is the same, the count has risen and the table was never seen to grow, it may be a table of state. It is then a version, and its name warns.

**Test.** `a_databases_rows_show_whether_a_later_file_is_the_same_database`, and the script.

**Cost.** Each snapshot is read twice more.
