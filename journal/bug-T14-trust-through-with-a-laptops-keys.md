# T14: `--trust-through` trusted a forgery that was made with a laptop's keys

**How it showed.** A thief with a gateway and a laptop opened the backlog's capsule, and saved a false reading under an honest one's link.
`--trust-through` a later object of that capsule trusted it.

**Cause.** The proof takes a chain's earlier links to be gone. Whoever can open the capsule has them all.

**Fix.** The command stops, and offers `--trust-batch`, if an analyst that is out, or goes in the same removal, could have had the key to
the named object's capsule.

**Test.** `an_object_whose_capsule_a_removed_laptop_could_open_proves_nothing`. Without the fix the removal went ahead.

**Cost.** It also stops for an honest object that was saved before any laptop's removal, and for a laptop's own objects.

**Still open.** If the named object was saved after the gateway had heard of the laptop's removal, and older ones were still unsent at the
theft, a forgery can stand in their place. Stopping for every older capsule too would end the flag's use for good at a mesh's first removal
of a laptop. Nothing helps if the laptop is removed only afterwards.
