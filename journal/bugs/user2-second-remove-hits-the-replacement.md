# user2: the advice to run `remove NAME` again removed the replacement

**How it showed.** A model that tested as a new data manager found it. A replacement of the same name had come between the two commands.

**Cause.** `identify` chose the latest of one station's namesakes.

**Fix.** It chooses none. Only `admit --replaces` takes the bare name, since only a station's last gateway can be replaced. So does `vouch`, while only one of them is out, and `allow`, which can only be for the member. [One meaning for each word](../one-meaning.md) has the design.

**Cost.** The second command needs `NAME~ID`.

**Test.** `a_name_that_has_meant_two_gateways_removes_neither`. Two tests of the roster had asserted the guess, and now assert the refusal.
