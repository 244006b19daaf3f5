# W33: a loss at a courier's gateway reaches no reader

**How it showed.** A gateway with no link lost its newest save. Readers got the version before, with no warning.

**Cause.** Only a visit carried a report.

**Fix.** The letter carries one, signed by its author. An export that knows of losses ends with another letter, since it may have only just found them. Whoever imports the file keeps
the report if it tells of a loss or the end of one, and a laptop hands it to each archive that it meets, until one has stamped it afresh and told it back. A file that is older than a known loss of the same outbox is not believed.

**Test.** `a_loss_at_a_gateway_that_only_couriers_serve_stops_reads_on_every_laptop`, which read the older version without the fix. It also caught a first design, in which
the laptop's own stamp could lose to an earlier report: `a_carried_loss_outranks_a_report_whose_stamp_the_laptop_never_heard`.

**Cost.** About 90 bytes in a letter. A laptop may now send `Reports`, but only what a gateway has signed.

**Attacked.** The log was deleted and not spoilt, an archive imported the file, and then every archive was killed and restarted. The read was refused, and named the loss.
