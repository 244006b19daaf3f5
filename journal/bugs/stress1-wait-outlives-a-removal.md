# stress1: `sync` hung if its gateway was removed before the announcement

**Found by** a model that ran storms, unprovoked.

**How it showed.** `status` said `removed`, and `sync` and `put --wait` still waited after 75 s.

**Cause.** Only the wait for receipts looked at whether the machine was out.

**Fix.** Both waits go through `Driver::unless_out`.

**Test.** `a_wait_for_confirmation_ends_once_its_machine_is_removed`.
