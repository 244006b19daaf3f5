# W21: patterns left files out in silence

**How it showed.** `?` and `[…]` missed `í`, `**.csv` crossed no folder, `{,-2}` never took its empty choice, and `gauge-?/` left out a contested station.

**Cause.** `globset` matches bytes, and has its own rules for the other two. Only a literal prefix was checked for a contest.

**Fix.** `glob.rs` turns a pattern into a regular expression over letters. A pattern that takes in a contested name, and not each machine's longer one, gets that doubt and exits 3.

**Test.** `a_name_given_twice_offline_reads_as_neither_machines_until_an_admin_settles_it` now lists by patterns, and got exit 0 without the fix. `a_wildcard_takes_whole_letters_two_stars_cross_folders_and_a_choice_can_be_empty` was not run against the old matcher.

**Cost.** None.

**Attacked.** 1,251 random ASCII patterns were listed by this program and by the one before, over the same names. None lost a name. Apart from what `**` now crosses, they differ in two ways: a `}` that closes nothing
stands for itself and is no longer refused, and `[a-b-a]` takes in `-` and `b`, as in a shell.
