# disk7: one bad sector undid a gateway's orders

**Found by** a model that tested failing disks.

**How it showed.** With `hold-back` set by an order, 404 kB went by radio before the archives had given the order again.

**Cause.** Both copies within `files/orders` lay in one sector, and a file that could not be read was taken for none.

**Fix.** The orders are also in `files/orders-spare`, and a start mends either from the other. Pausing the held-back log until the archives had answered was the other option. That would have done nothing for an ordered budget, or for a gateway with no link. A card that loses both files is still like a wiped one.

**Cost.** Each save of the orders takes four fsyncs instead of two.

**Test.** `an_order_outlives_a_bad_sector_and_then_another`.
