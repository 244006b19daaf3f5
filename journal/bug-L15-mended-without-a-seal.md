# L15: what a restarted gateway sent again stayed at one copy, and not even the phrase opened it

**How it showed.** All three archives were put back from backups. The gateway, which had restarted, sent the lost write again. It reached
one archive, and `recover keys` did not bring it back.

**Cause.** A gateway keeps no seal of what is replicated, so that a stolen one opens nothing. An archive claims no batch without one, so no
laptop listed it, and `recover keys` went by what the laptop listed.

**Fix.** An archive that has such a batch raises `keys_lost`, which laptops show too. `recover keys` asks each archive for those capsules,
and rewraps them. The batch is then claimed, and other archives take it with an admin's rewrap.

**Test.** `the_phrase_opens_what_a_gateway_mended_after_every_archive_had_lost_it`. Without the fix it timed out.

**Cost.** One new query and one new alert.

**Still open.** Until `recover keys` has run, the batch has one copy, and a read gives the version before with no warning of its own. A
gateway that runs only to `sync` leaves before an archive asks it for what was lost. Neither was attempted: claiming batches that have no
seal would let a hostile archive pass off such copies as whole.
