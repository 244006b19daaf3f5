# lim2: a large file is overwritten while it is packed

**Who found it.** A model, in a review of the limits, the journal and the tests of `2e17df333`. The review went by reading.

**How it shows.** A file of over 16 MiB that is overwritten while it is compressed has that state skipped. It takes plain use.

**What it breaks.** P58 P60.

**Cause.** A long file is packed from the logger's own, since copying it would write each video to the card twice.

**Fix. It is only narrowed.** One that has overwritten another is now copied first, even after a restart. So only the first under a name can be skipped, and an alert then says so. That alert fails no command, since the next version stands for the skipped one. Making it fail them broke three older scripts, which empty a recording to be rid of it. ext4 and FAT have no reflinks.

**Cost.** Each later state is written to the spool.

**Test.** `a_long_file_that_is_overwritten_as_it_is_packed_is_an_alert_and_its_next_states_are_copied_first`. A script in `testing/known/bugs` shows the rest.

**How far it reaches today.** If the first file of over 16 MiB under a name is overwritten while it is being compressed, that state is skipped, with an alert, unless it is a declared log.
