# lead14: a guest went on opening a gateway that had lost its name

**How it showed.** A model that followed other testers' leads found it. The gateway kept its chain, whose seed the guest had.

**Cause.** It looked only for former guests of its present name.

**Fix.** The station's name is part of what a chain was begun for.

**Cost.** One more capsule when a name changes.

**Test.** `a_gateway_that_loses_its_name_has_to_begin_a_capsule`.
