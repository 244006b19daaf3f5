# W56: a gateway that imported a courier's file dropped its report of a loss

**How it showed.** The file's objects were delivered, and nobody ever heard of the loss. Reads gave the older version with no word. A tester who acted as the operator found it.

**Cause.** Only laptops and archives kept reports.

**Fix.** A gateway keeps such a report in `data/files/carried-reports`, and sends it to its archive, until a later visit is welcomed. Its `sync` waits for that. The archive checks the author's signature, and stamps the report as if it had imported the file itself.

**Test.** `a_gateway_that_imports_a_couriers_file_passes_on_the_loss_that_it_tells_of` failed without the fix. The tester's script finds all well with it.

**Cost.** The protocol's revision is 2. Each report costs the importer about 250 bytes and one more visit, once. If the file has no objects, the report leaves at the importer's next visit. A hostile archive can swallow it, until the next file brings it again.

**Attacked.** A tester played the first script again, with the fix of [W87](W87-loss-of-a-cards-first-objects.md), and all was well. No other form was tried.
