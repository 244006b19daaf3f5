# H44: the last message said "No longer so" of an alert that stood

**How it showed.** The command of `--notify` recovered in the middle of a round of attempts. An alert's return overtook its end.

**Cause.** Since H34, a message that is refused can be overtaken. A command that fails for want of a link looks just like one that refuses a message, so order alone cannot keep the last word true.

**Fix.** The queue counts the messages that have been overtaken. When one of those is taken, what it said is compared with what stands, and one more message puts any difference right.

**Test.** `a_message_that_is_taken_late_is_followed_by_what_is_true_now`. Without the fix the stale message stays the last.

**Cost.** One more message after a late one, and one more field in `monitor/messages.json`.
