# H77: after an unclean stop, a gateway sends nothing while half of the archives are dead (open)

**How it showed.** A tester who checked the promises found it. Three of six archives were dead, and a gateway replicated to the other three. After a kill and a start it sent nothing, under `too_few_answer`. That breaks P6.

**Cause.** It is the cost of [T05](T05-forgotten-at-a-start.md). A start after an unclean stop waits for more than half of the archives. Removing the dead ones ends the wait.

**No fix is possible from what the card and the archives show,** without reopening T05. Take two histories. In one, three archives tell the gateway of a removal, its card refuses every write, it is killed or loses power, and those three are then out of reach.
In the other there is no removal, and those three are dead. The card and the other three archives are the same in both. A gateway that publishes in the second does so in the first, to the removed laptop, against B7, which is the greater promise.

A kill with no reboot could be told apart, by a note of the refusal that is kept in the kernel's memory, outside the folder. That would not help after a power cut, and it was not built.

**Later.** This is now in the threat model, as the safe default. See [lists.md](../lists.md). Its script is now an ordinary test, in `testing/known/settled/`.
