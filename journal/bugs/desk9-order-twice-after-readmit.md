# desk9: an order was carried out twice after `readmit` and a wipe

**Who found it.** A model that attacked the first fixes.

**How it showed.** `on-receive` ran twice for one file.

**Cause.** Archives dropped the description of a gateway that was out, so nobody could remind its empty card. [late1](late1-shut-laptop-revives-an-order.md) has the same cause.

**Fix.** Archives and laptops set aside each such description that tells of an ended order, and take it up when its gateway returns.

**Cost.** One description for each removed gateway that has had orders, within the 20,000 pieces that are set aside.

**Test.** `desk9` in `testing/known/settled`.
