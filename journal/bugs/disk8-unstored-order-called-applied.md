# disk8: an order that a full card had not stored was shown as applied

**Found by** a model that tested failing disks.

**How it showed.** `import` exited 0, and the courier brought back `applied`. After a restart the order was gone.

**Cause.** A failed save was ignored, since archives remind a gateway of its orders. A gateway with no link has nobody to do that.

**Fix.** The orders have room set aside, so a full card takes them. If the save fails all the same, `import` exits 1, a courier's file has the last description that the card took, and `on-receive` is not run. Over a link, the order still takes effect and is reported, since it may be the one that helps, and the archives give it again after a restart.

**Cost.** At least 32 kB of each gateway's card.

**Test.** `a_full_card_takes_more_orders_and_keeps_them_through_a_power_cut` and `an_order_that_the_card_has_not_taken_fails_the_import_and_is_not_called_applied`.
