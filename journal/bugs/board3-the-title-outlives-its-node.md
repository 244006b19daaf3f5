# board3: the title outlives its node

**Who found it.** The model tester `board`, on the unchanged programs of `2e17df333`.

**How it showed.** The tab's title goes on saying "The data is safe" after the node that serves it has died.

**What it takes.** Open a healthy page, and pause or kill that node.

**What it breaks.** P98.

**Cause, from reading that commit.** `refresh.js` sets the title only when a fetch succeeds.

**Fix.** A refresh that fails sets the title to "Not answering".

**Test.** `the_title_does_not_outlive_the_node_that_serves_it`, in Chromium.
