# client3: one zero byte dropped 600 rows

**How it showed.** A model that tested the clients found it. The rows of an outage came as one part, which had one zero.

**Cause.** Any zero made the whole object count as not text.

**Fix.** Each line is judged by itself. A file that is mostly text, such as a tar of tables, now has its lines printed. See [what a bookmark owes](../what-a-bookmark-owes.md).

**Test.** `zeros_and_carriage_returns_cost_no_row`.
