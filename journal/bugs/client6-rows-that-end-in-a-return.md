# client6: rows that end in a carriage return were one row

**How it showed.** A model that tested the clients found it. Eight rows were printed 30 times.

**Cause.** `tail` cut only at line feeds, and a gateway at either.

**Fix.** Either ends a row, and the two are one ending even if a part ends between them.

**Test.** `zeros_and_carriage_returns_cost_no_row`.
