# K17: `write-off` accepted suspect data that its plan did not show

**How it showed.** A model that tested the known limits found it. The plan was empty, and the command then made a read give the older version in silence.

**Cause.** The plan had only the losses that an admin signs for.

**Fix.** The plan and the deed take the suspect data from one function. It also counts where a script must name one station of several.

**Cost.** None.

**Test.** `revocation/suspects.rs` reads the plan before it runs `write-off`.
