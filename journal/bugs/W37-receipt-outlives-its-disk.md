# W37: a receipt counted after its signer had lost its disk

**How it showed.** An archive signed for a write, lost its disk before any other had it, and caught up. The gateway added two later receipts
to that one. With those two archives dark, a read gave the older version.

**Cause.** A gateway added up receipts across connections.

**Fix.** At each new session it forgets a batch's receipts, until three archives have had the batch. One of those keeps its disk, so a
signer that loses its own will find the batch again. Never adding them up would stall a gateway whose archives cannot reach each other.

**Test.** `a_receipt_from_an_earlier_session_does_not_count_since_its_disk_may_have_gone`. Without the fix the object is called replicated
at the second session's two receipts.

**Cost.** Where archives cannot reach each other, a gateway has to visit two of them a second time.

**Attacked.** The planted `drop-bodies` test had failed once. With that bug planted, a gateway took 42 s to get its three receipts, and the
whole test lasts about as long. It waited out a timeout at each of five visits. Now, once three archives have had every batch that is under
way, it moves on as soon as it has the receipt of the one that it is with, and takes 24 s. Test:
`once_three_archives_have_had_a_batch_their_receipts_are_fetched_again_without_waiting`, which failed before.

**Attacked again.** The gateway was also killed and started again between the first receipt and the loss of that disk. The write was not
called replicated.
