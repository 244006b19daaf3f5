# late1: a laptop that was shut brought back a cancelled order

**Who found it.** A model that attacked the first fixes.

**How it showed.** A colleague's laptop had an order, and missed both its cancellation and the time for which its gateway was void. It posted the order again after `readmit`.

**Cause.** Archives dropped all mail of a gateway that was out, and so the only proof that an order had ended. [desk6](desk6-cancelled-order-revived.md) had the laptops forget too, which a shut one cannot.

**Fix.** Orders to a void gateway stay in the mailbag, so they can be cancelled as usual. For a removed one, which only a restatement brings back, archives and laptops set the cancellations aside, and take them up when it returns. A cancellation that is made while it is removed still waits on its author's laptop.

**Cost.** The files of a void gateway's orders keep their room until those are cancelled, or it is removed. Archives of an earlier release still drop them.

**Test.** `late1` in `testing/known/settled`.
