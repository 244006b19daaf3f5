# W148: three archives that became void took replicated data with them

**How it showed.** A tester found it, on real processes. One admin had admitted three archives, and a write was replicated on just those. Another, who had not synced since, removed that admin with no link.
The three became void. The older archives then called themselves whole, and `get` gave the version before, with no word.

**Cause.** Being whole rests on one of an object's three signers staying a member. `remove` sees to that for the archives that it names. But an admin's removal voids any number at once, and a restatement leaves out all that it has not seen.

**Fix.** Such archives are *ousted* (`Roster::ousted_archives`). While they could have all three copies, every read warns and names them, "not found" exits 3, and S3 gives 503. Those count too that were removed in ignorance of them.
That ends when they are back, or when an admin removes them, which then takes `--force`. No format changes.

**Test.** `reads_warn_while_three_archives_that_became_void_could_have_the_only_copies` read the older version in silence without the fix. `archives_that_go_out_with_no_admins_word_are_ousted_if_they_could_have_all_copies` came with the rule. The script now finds a warning.

**Cost.** Availability. Three void archives of a thief's stop S3 until they are removed, as three dark ones do. A restatement that has seen them, and leaves the thief out, ends that.

**A restatement that misses them.** For that reason, archives at first did not count if a restatement had missed them and had left out their admitter too. So if an admin restated with no link, without the laptop that had admitted three archives since it last synced, a read missed what only those held.
Now they count, until a later restatement has seen them or a second has left that laptop out. `reads_warn_until_each_archive_that_a_restatement_missed_is_back_or_removed` has the case that showed it.
That costs P91. A thief who has admitted three archives that the restatement did not see, or does so afterwards on an earlier past and has a member pass that on, stops S3 until they are removed, or the roster is restated once more.
That was accepted, since it is less bad than a wrong answer, and a thief's three archives can have the only copies of a write too. The roster's test had expected no warning there, and now expects none after the second restatement.

**What is open.** A read is still silent if the admin restates a second time without them, or had seen them void at the first. A script in `testing/known` shows it. Wherever the line is drawn, there are two histories:

1. Ben admits three archives, which the older ones do not hear of until they have heard that he was left out. They take a write.
2. A thief with Ben's key waits until he has been left out, signs the same admissions on the same past, and has them passed on.

The admin's laptop and the older archives get the same records in the same order. If those count, the thief can stop S3 anew after every restatement, with no end. If not, the first history has a wrong answer. So only a bounded number of restatements can be covered.
Archives could remember which others they have seen sign. But a thief's sign too, and the ones that remember may be dark or emptied, so that would only narrow it.

**Attacked.** A tester followed the warning's advice on real processes, and readmitted the three one by one while they were off. After the first, only two were void, so the warning ended.
`get` gave the older version, and said that it had all that was replicated. Those that have been readmitted now count towards the three, until the rest are back or removed. The roster's test has those cases, and failed before.
So a thief's void archive keeps the warning up, and takes `--force`, if two of yours were void with it. The warning still ended at a forced removal that left fewer than three to count,
or a restatement that listed them as out. Bringing them back by a restatement gave the latest version.
Another tester then readmitted the three one by one on real processes. Every read warned until they were up, and then gave the latest version with no alert.
With the third removed by force instead, and the other two still dark, `get` gave the older version, named those two, and said that it had all that was replicated.

**A word on one is no word on the rest.** Removing one of three with `--force` ended the warning for the two that nobody had decided on. So did any later restatement, which lists them among the removed and asks nothing, and one that brought only some back.
Now one that was removed or brought back while it was out counts towards the three, as a readmitted one did. And while their admitter is an admin, a restatement decides on an archive only if it found it a member.
The roster's test has these cases. Two of its rows had expected the silence, and now expect the warning. The cost is that each of them must be removed or brought back.

When the last has been decided on, the warning ends. If that was by `--force`, and the others are back in the roster but still dark, a read names those two and can give the older version.
That is what `--force` does to any one of three dark archives: it is the admin's word that nothing is left there, and `remove` refuses without it. The roster is the same if the two have since handed everything over and gone dark again, and two dark archives must then cost no answer.
Only the other archives could tell which, by a change of protocol, and that was not tried.

**Attacked again.** Reads warned until all three missed archives were forced out, or were back and up. Restatements after a sync raised no false warning. To bring back only one with `restate --keep` is a second restatement, and so the open case; the handbook now says to name all at once.
Beside one void archive, a thief's 1,000 admins and 2,000 removed archives slow each read from 0.2 s to about 0.8 s, until that archive is removed. Half as many again do not fit the roster.

**Later.** Since the lists, a write that only such archives hold is not announced, unless they are a quorum by themselves. See [lists.md](../lists.md). Its script is now an ordinary test, in `testing/known/settled/`.

**The second restatement.** The restatement that first sees such archives left out now signs [a note of them](../last-copies.md). Reads then say that writes may be lost, until an admin writes that off. Only a restatement signs that note, so a thief cannot raise the doubt anew by itself.
The test in `testing/known/settled/` had accepted the silence. It now expects a refusal, and the older version only after `write-off`.
