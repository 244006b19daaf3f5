# H34: one refused message holds up all later ones

**A refused message.** One that the target always refused held up all later ones. After a refusal that may be of that one message (a 4xx other than 429, or a command that fails), the next is now tried.
The refused one is kept, and `notify_failed` stands, so it may arrive out of order. The test is `a_message_that_is_always_refused_holds_up_no_other`, in which without the fix the next message never comes.

**Attacked.** A command that fails because its link is down looks like one that refuses a message. When it recovered in the middle of a round, an alert's return overtook its end, so the last word was "No longer so". The README lists that as H44.
