# user12: a byte order mark became part of a passphrase

**How it showed.** A model that tested as a new data manager found it. The right words no longer opened the laptop.

**Cause.** Each kind of file was decoded in its own way.

**Fix.** Passphrases, the recovery phrase, requests, tickets and `config.toml` all go through one call of `encoding_rs`. A passphrase that fails is tried again with the mark, for folders that were locked so.

**Cost.** A wrong passphrase takes twice as long to refuse, and the program has one more dependency.

**Test.** `a_byte_order_mark_is_no_part_of_a_passphrase`.
