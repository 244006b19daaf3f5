# teal9: `--until` leaves out a database after a new card, in silence

**Who found it.** A model tester found it, on the unchanged programs.

**How it showed.** The class is WRONG, and it takes an ordinary fault. A database is begun on 1 November, and only gains rows. `get -r --until 2026-11-03` fetches it until the gateway gets an empty card. After that it fetches nothing, and exits 0 with no warning. It is what the fix of reed1 leaves, and it breaks the help of `--until` and P43. The script showed it in three plays of three, and all is well with `--control`. `2e17df333` has it too. The script is `teal9_until_leaves_out_a_database_after_a_new_card.py`.

**Cause.** The new card begins a new lineage, so `forerunners` in `begun.rs` compares the two by `is_start_of`. A later snapshot never begins with the bytes of an earlier one.

**A fix to try.** Compare two databases by their rows, or choose the file as one that cannot be compared.
