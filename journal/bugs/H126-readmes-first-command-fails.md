# H126: the README's first command did not run

**How it showed.** A developer ran `cargo run --release -- demo` in a fresh clone. Cargo could not tell which of two programs was meant. That breaks P114. The manifests of `313f794` have the same fault.

**Cause.** The lab is a default member of the workspace too, and `default-run` had been dropped from the program's manifest.

**Fix.** The README names the package. To put `default-run` back was tried, and broke the build with planted bugs.

**Test.** `test_the_readmes_cargo_run_names_one_program` fails without it. It only reads the README. A tester checked that the package has one program, and that a release's `demo` exits 0.

**Cost.** None.
