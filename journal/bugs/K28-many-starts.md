# K28: many starts with no link made a false conflict

**Found by** earlier checks, and reproduced by a model that replayed the known issues.

**How it showed.** A bulky version, seventy starts that saved only held-back files, and a small version gave a conflict that no sync ended.

**Cause.** A life names at most 64 earlier ones. The bulky version's was dropped, and the lives that led back to it were never published.

**Fix.** The life of each outbox's last object is never dropped. The known issue's other cases, a ninth boot from one image and a wiped gateway that only couriers reach, are not mended.

**Test.** `a_life_names_that_of_each_outboxs_last_object_however_many_came_between`.
