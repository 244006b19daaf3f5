# share1: "0 to rewrap" while a station has been rewrapped nowhere

**How it showed.** A model that tested shares found it. All archives were restarted, and one station's three holders came back late. A laptop was removed meanwhile. The admin's laptop showed nothing left to rewrap, so it was shut, and the holders kept the seal that the thief opens.

**Cause.** The laptop compared the archives that had finished with what any archive was *heard* to hold. After a restart no archive remembers what the dark ones held.

**Fix.** `keys/ending.rs` makes a certain read of all announcements once the new generation is known. The rewrap has ended only when the finished archives hold every announced run, or when every archive has said that it has finished.

**A wrong guess.** The first rule wanted every announced run to be held. Data that every archive has lost stays announced, so one old loss would have kept the count at 1 for ever. A run now holds up the end only while one of the three archives that pledged it is a member, and has not reported.

**Cost.** One read of the whole book for each generation, and again at each start of the laptop until the rewrap has ended.

**Test.** Three tests in `keys/tests.rs`, and the script in `testing/known/settled`. `a_rewrap_has_not_ended_while_the_only_holders_of_some_data_are_unheard` now answers the read, and expects the same counts.
