# H87: a gateway that could not read its small files raised a false conflict

**How it showed.** A tester of the core found it, with a program that makes a disk's calls fail at random. `data/files` could be neither read nor written during one run of a gateway.
Its next version of a name then read with a warning that another disk had saved it too.

**Cause.** That run began a greater era, and could not write it down. The next start went on in the old one. An archive shows a disk no batch that it has a copy of and has got to, so nothing put that right.

**Fix.** A start looks at its own copy of that batch, and takes it as a frontier if its era is the greater (`recall_last_batch`).

**Test.** `a_gateway_that_could_neither_read_nor_replace_its_file_of_eras_raises_no_conflict` warned without the fix. The tester's script and its history now pass.

**Cost.** A start reads one more batch.
