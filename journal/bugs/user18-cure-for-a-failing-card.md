# user18: the cure for a failing card threw away intact files

**Found by** a model that followed the handbook as an operator.

**How it showed.** The cure for `saved_lost` began with replacing the card, and the held-back files went with it.

**Cause.** It was written before files could be held back.

**Fix.** The alert and the handbook say to keep the card until `sync` has succeeded with it, and name `export`.

**Test.** `a_cure_that_gives_up_a_card_first_has_a_sync_succeed_and_names_export`.
