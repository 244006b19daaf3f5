# W139: in a split, replicated data is called lost, if its gateway once lost something

**This bug is open.** A tester of the recorded check found it in the last half hour of the round.

**Promise.** B14 and P20: no false alarm. No wrong bytes are given. It is not new: 73729c09 fails alike.

**How it shows.** A gateway once lost an object to rot, and that was written off. Later six archives split into three and three. The gateway replicates a save to one side, and its next save to the other.
A laptop on the second side exits 3 for files saved since the rot. It says "At least 1 object of weir is lost: its disk damaged them before they were sent", and advises `write-off`. Three archives have that object. It also says that three are dark, and all is well once the split ends.

**Cause,** from reading the code. A gateway that has lost something goes on reporting how far it is done. `fate_by_word` in `crates/reader/src/whole/holes.rs` turns any backlog hole before that into a loss, also while three archives that could hold it are dark.

**To show it.** `python3 -m testing.together --seed 970320 --steps 22,29,30,34,37,39,40`, in 5 s. The whole history failed 4 times of 4 at a8008eeb and at 73729c09.
Without step 22, the rot, it says that the object is "still on the way", and passes (2 of 2). `write-off` refuses until every archive answers.

**Test.** Its script in `testing/known`.
