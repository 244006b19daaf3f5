# A shorter manual

**The problem.** The users' pages had 43,000 words. Each fix had added its sentence, and each effort to keep a page short had packed those sentences
tighter, until they used words that only the code defines. The README's first command was on its 51st line. No page took a newcomer from an empty
machine to a query.

| Option | For | Against |
|---|---|---|
| Keep every fact, in fewer words | Nothing is lost | That is how the pages came to be unreadable |
| Write a tutorial, and keep the old pages as the reference | Little work | Two accounts of each feature, and the reference stays unreadable |
| **Leave things out, and spend more words on what stays** | About half the length | Some true facts leave the manual |

These were argued, and not measured. We chose the last.

**What was left out.** The list of fixes in the changelog, which has [a page for each](README.md#the-bugs) here; every upgrade step stayed.
Advice that an alert or an error prints by itself. [The diary of test runs](state-of-the-tests.md), and [bounds that only a developer needs](fine-print.md).
A script checked that the handbook still has each of its tested commands and each alert, and that the interface still has each command, flag and JSON field.

**The recipes are run from the page.** A block of TOML, CSV or Python that follows a comment with a command is that command's input. We first thought of
writing those files in hidden commands, but the block that a reader copies could then drift from the one that is tested.

**What trying them found.**

- The first draft of the camera's recipe had `priority-low = ["camera"]` and `hold-back = ["*.mp4"]`. The video went by radio, since the most urgent
  match wins. The old page said so in six words, and we still wrote it wrongly.
- `sync` sends the rows that the gateway has seen, and does not look at the watched folder first. So a row that was written just before it can stay behind,
  and the recipes tell the reader to repeat the read.
- The old page on watching did not say that the Debian service needs `ReadWritePaths` for `watch-delete`, or where a cold store's credentials go. Only the unit file did.
