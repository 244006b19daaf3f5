# H126: the README's first command did not run

**How it showed.** A developer ran `cargo run --release -- demo` in a fresh clone. Cargo could not tell which of two programs was meant. That breaks P114. The manifests of `313f794` have the same fault.

**Cause.** The lab is a default member of the workspace too, and `default-run` had been dropped from the program's manifest.

**Fix.** It is back.

**Test.** `test_the_readmes_cargo_run_names_one_program` fails without it. It only reads the manifest. Nobody else has attacked this fix.

**Cost.** None.
