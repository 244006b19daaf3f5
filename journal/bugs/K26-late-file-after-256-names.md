# K26: a very late file overwrote a later one

**Found by** a model that reproduced the recorded limits.

**How it showed.** After 256 other names, an older order replaced the newer file in the inbox.

**Cause.** A name that left the list left nothing behind.

**Fix.** Its rank stays as [a trace](../traces-of-deliveries.md), and a file of lower rank is refused.

**Cost.** So late a file is refused even if its name is new. `orders` says to send it again.

**Test.** `a_file_that_is_older_than_a_forgotten_name_is_refused_while_that_names_sender_is_an_admin`.
