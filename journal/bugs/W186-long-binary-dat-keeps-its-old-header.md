# W186: a binary `.dat` of over 4 MiB read as its old header and its new records

**How it showed.** A tester of clients found it, with no fault. A logger added records to `burst.dat`, and counted them in its header. `get` gave the old count with the new records, which the file never was, with no warning.
That lasted until the next whole comparison, up to an hour later. The same file was right if it was called `.bin`.

**Cause.** Of a long file of rows that has grown, only the end is compared. That went by the name alone, and a `.dat` may be rows or binary.

**Fix.** A `.dat` of which either end is binary is compared whole whenever it has changed.

**Test.** `a_long_binary_dat_that_counts_its_records_in_its_header_reads_as_it_is` fails without the fix. The tester's script now finds all well.

**Cost.** Such a file is read whole at each look that finds it grown, and is sent again whole whenever its header changes. Any `.dat` that has changed takes two more reads of 4 kB.

**Attacked.** A tester rewrote the header of a `.dat` of 5 MiB ten times, and it read right. That showed a further cost: if such a file's header changes between every two looks, none of it is saved until it rests or is overdue.
