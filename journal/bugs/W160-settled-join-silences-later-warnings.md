# W160: settling a join silenced later warnings that nobody had looked at

**How it showed.** A tester of the tools found it. An admin settled a join. The gateway deleted the file, its card was wiped, and `get` gave 3 rows of 1,203 with no warning.
And if the logger had touched the file before it was settled, the next join was silent. Both break P58 and P59.

**Cause.** The warning of a join and that of lost rows both named the file's last part, so one settlement ended both. An empty last part lies at the very offset of the next join, and so counted as coming after that.

**Fix.** A join has an id of its own, its last part's with every bit inverted, and its warning gives that. It ends no other warning, however late it is settled. An admin who gives the version's id instead, while the name reads as
that joined file, settles only the join too. A settled part covers only the joins that lie before its end.

**Test.** `settling_a_join_does_not_end_the_warning_that_its_rows_have_dropped_out` and `settling_a_join_that_ends_with_an_empty_part_does_not_settle_the_next` fail without the fix.

**Cost.** One rule in FORMAT.md. An earlier build goes on warning of a join that this one has settled. A settlement that an earlier build signed does not say which warning was meant, so it still ends both.

**Attacked.** A tester read the change, and played both scripts again, which passed. No other fault was tried.
