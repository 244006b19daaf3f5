# W139: in a split, replicated data is called lost, if its gateway once lost something

A tester of the recorded check found it.

**Promise.** B14 and P20: no false alarm. No wrong bytes are given. It is not new: 73729c09 fails alike.

**How it shows.** A gateway once lost an object to rot, and that was written off. Later six archives split into three and three. The gateway replicates a save to one side, and its next save to the other.
A laptop on the second side exits 3 for files saved since the rot. It says "At least 1 object of weir is lost: its disk damaged them before they were sent", and advises `write-off`. Three archives have that object. It also says that three are dark, and all is well once the split ends.

**Cause.** A gateway that has lost something goes on reporting how far it is done. `fate_by_word` in `crates/reader/src/whole/holes.rs` turned any backlog hole before that into a loss, also while three archives that could hold it are dark.

**To show it.** `python3 -m testing.together --seed 970320 --steps 22,29,30,34,37,39,40`, in 5 s. The whole history failed 4 times of 4 at a8008eeb and at 73729c09.
Without step 22, the rot, it says that the object is "still on the way", and passes (2 of 2). `write-off` refuses until every archive answers.

**Fix.** While three or more archives are dark, a read counts a hole as backlog if all that speaks against that is how far its gateway is done. It is still lost if the gateway has named an object in it, if the batch after it names none before it, or while the gateway has a loss that it has not written off.

**Test.** `what_only_dark_archives_hold_is_not_called_lost_for_an_earlier_loss`, in `crates/cli/tests/answers/reported.rs`.

**Cost.** While three archives are dark, a real loss that its gateway has written off and not named, as earlier builds do not, can make `get` warn where it used to refuse. S3 still refuses.

**Attacked.** The case that was fixed held, and a real loss still exited 3. But a hole that only dark archives can fill was still counted among the lost while its gateway had such an alert, if it adjoined a named loss, or if it was of an earlier disk. So it was on a laptop that reached no archive at all.

**Second fix.** A read that has not heard enough archives counts as lost only what is proved to be: each object that its gateway has named, and one before each batch that names none before it. A hole that has no such object is "either lost, or on archives that are not in reach", and no `write-off` is advised.
Either stops the same reads as before, since it may be a loss. The same test now goes on with no link, and with a second loss. It was told of one lost object too many without the fix.

**Attacked again.** The second fix was read, and changes only words. No case of it was played.

**Attacked again.** Six histories were each read split, offline and healed. `get` gave the older version once, when only three dark archives knew of the loss.
