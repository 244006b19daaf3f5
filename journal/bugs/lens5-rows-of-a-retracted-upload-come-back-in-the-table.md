# lens5: rows of a retracted upload come back in the table

**Who found it.** The model tester `lens`, on the unchanged programs of `2e17df333`.

**How it showed.** Retracted rows come back with no warning, though `get` warns. `--gaps` calls a retracted day `never_recorded`.

**What it takes.** The retracted file was saved with `put`.

**What it breaks.** Q13, Q17.

**Cause.** `reader/src/list/as_written.rs:54` takes only parts.

**Fix.** A retracted object that was put is compared too, with the later files of other names. An earlier file, and a correction that is put in its place, keep their rows, as they do for `get`.

**Cost.** Retracted uploads are fetched until they are settled.

**Tests.** `testing/known/settled/lens5_rows_of_a_retracted_upload_come_back_in_the_table.py`, and `a_retracted_file_takes_no_row_from_one_that_it_spares` in crates/table/tests/tables.rs.
