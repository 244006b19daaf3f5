# keys3: orders vanished while their gateway was out

**Found by** a model that tested keys and orders.

**How it showed.** A gateway's admission was void until `readmit`. Two confirmed orders never arrived, and `orders` did not list them.

**Cause.** A laptop set such orders aside, and took them back at once because their author was an admin. The mailbag refused them, and that answer was ignored.

**Fix.** They stay aside, with their files, until the mailbag has taken them. The archives get them again when the laptop syncs.

**Cost.** The author's laptop keeps the files of orders that were open when their gateway was removed for good.

**Test.** `orders_arrive_though_their_gateway_was_out_for_a_while`.
