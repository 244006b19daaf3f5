# T14: `--trust-through` trusted a forgery that was made with a laptop's keys

**How it showed.** A thief with a gateway and a laptop opened the backlog's capsule, and saved a false reading under an honest one's link.
`--trust-through` a later object of that capsule trusted it.

**Cause.** The proof takes a chain's earlier links to be gone. Whoever can open the capsule has them all.

**Fix.** The command stops, and offers `--trust-batch`, if an analyst that is out, or goes in the same removal, could have had the key to
the named object's capsule.

**Test.** `an_object_whose_capsule_a_removed_laptop_could_open_proves_nothing`. Without the fix the removal went ahead.

**Cost.** It also stops for an honest object that was saved before any laptop's removal, and for a laptop's own objects.

**Attacked.** An object that was saved after the gateway had heard of the laptop's removal was taken as proof of an older one that had been
unsent, and whose capsule that laptop could open. Such a batch now stops the command, unless two archives' stamps (T13) show that they had it
before the named object was saved. Without that, the removal went ahead in
`nor_is_an_earlier_object_under_such_a_capsule_proved_unless_archives_had_it_in_time`. So once a laptop has been removed, the flag needs two
archives in reach for any gateway that is older than that removal.

If a laptop is removed only afterwards, nothing tells the command that it was stolen. The pages say to remove it first.
