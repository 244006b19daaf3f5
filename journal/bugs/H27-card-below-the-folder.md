# H27: a card inside the watched folder drops out unnoticed

**How it showed.** No alert came when a card that was mounted on a folder inside the watched one was unmounted.

**Cause.** Only a mount on the watched folder itself was remembered.

**Fix.** A hash of the name of each mount that a scan has seen is kept in `data/watch/mounted-below`. While one is missing `watch_gone` stands, and the other files are saved as usual.

**Test.** `a_card_inside_the_folder_that_drops_out_is_an_alert_and_the_rest_is_still_saved`. Without the fix no alert comes.

**Cost.** Two more `stat`s for each folder in each scan. A stick that is mounted there only for a visit raises the alert, which says how to end it.

**Attacked.** A card two folders down went while the gateway was off, and its mount point too. The next start raised `watch_gone`, which ended when the card was back.
