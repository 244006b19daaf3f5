# wire23: `put card/.` named files unlike `cp`

A model that tested the connectors found it. It saved `card/level.csv`, so `level.csv` kept its old version.

**Cause.** `Path::file_name` skips a last dot.

**Fix.** A path that ends in a dot gives no name of its own.

**Cost.** A script that wrote that gets other names.

**Test.** `answers/side_files.rs`, and the bug's script.
