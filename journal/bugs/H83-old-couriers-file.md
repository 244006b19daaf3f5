# H83: a courier's file that came late brought back an alert, and stopped reads

**How it showed.** A tester of disk faults had a card fail its reads during `export`, recover, and replicate everything. The file was imported afterwards. Reads of that station then exited 3, under `gateway_saved_lost`, until the gateway's next visit.

**Cause.** A carried report is stamped as it arrives, so it passed for the latest.

**Fix.** A report keeps its alarm. If the gateway has signed a later one, the faults of that count instead, on every node and in `recover read`. What the report says of holes still counts, so objects that are missing are still missed.
That takes a serial from a clock, since a new disk that has none counts from 1. With no clock, such an alert still lasts until the next visit, as [H73](H73-courier-only-image-keeps-its-alert.md)'s does.

**Test.** `a_couriers_file_that_comes_late_brings_back_no_alert_that_has_ended` came with the fix. A checker later took the fix out, and saw it fail. The script that showed the bug found all well.

**Cost.** About 80 bytes more for each report with an alert, between archives.

**Attacked.** A tester read the change and played the script again, which found all well. No variant was tried.
