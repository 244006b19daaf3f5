# W140: a name whose known versions were hidden was "not found" beside three dark archives

**How it showed.** A tester who checked a record of clients' requests found it, at seed 974296 of `testing/together`. A name's only known version was retracted, and a good one had been replicated to three archives that were dark.
`get` exited 1, said that every version was suspect or retracted, and did not mention them. `313f794` does the same.

**Cause.** That answer stopped only for what the laptop knew it lacked, and not for what could be hidden from it, as "not found" does.

**Fix.** It now has the same rule as a name that is not known (`judge`, in `open.rs`).

**Test.** `a_name_whose_known_versions_are_hidden_is_not_said_to_have_no_other_while_three_archives_are_dark` got exit 1 without the fix.

**Cost.** With three archives dark, such a name exits 3, and S3 gives 503 for it.

**Attacked.** The script found all well. With two archives dark the name gave exit 1 and 404, and with three, exit 3 and 503.
