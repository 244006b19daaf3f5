# desk6: a cancelled order was carried out after `readmit`

**Who found it.** A model that attacked the fix of keys3, on real processes.

**How it showed.** An order was cancelled while its gateway's admission was void, or just before. After `readmit`, the gateway carried it out.

**Cause.** Every laptop set such orders aside, and posted them again when the gateway came back. `orders --cancel` did not reach them, and the archives had dropped any earlier cancellation.

**Fix.** Only the author's laptop keeps an order whose gateway is out. `orders --cancel` replaces it there with its cancellation, which is posted if the gateway comes back. `orders` still does not list it meanwhile.

**Cost.** Such an order arrives only once its author's laptop has synced after the `readmit`.

**Test.** Its script in `testing/known/settled`.

**Attacked.** Another model found [late1](late1-shut-laptop-revives-an-order.md).
