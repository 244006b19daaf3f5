# A shorter manual

Status: current

**The problem.** The users' pages had 43,000 words. Each fix had added its sentence, and each effort to keep a page short had packed those sentences
tighter, until they used words that only the code defines. The README's first command was on its 51st line. No page took a newcomer from an empty
machine to a query.

| Option | For | Against |
|---|---|---|
| Keep every fact, in fewer words | Nothing is lost | That is how the pages came to be unreadable |
| Write a tutorial, and keep the old pages as the reference | Little work | Two accounts of each feature, and the reference stays unreadable |
| **Leave things out, and spend more words on what stays** | About half the length | Some true facts leave the manual |

These were argued, and not measured. We chose the last.

**What was left out.** The list of fixes in the changelog, which has [a page for each](bugs/README.md) here; every upgrade step stayed.
Advice that an alert or an error prints by itself. [The diary of test runs](state-of-the-tests.md), and [bounds that only a developer needs](fine-print.md).
A script checked that the handbook still has each of its tested commands and each alert, and that the interface still has each command, flag and JSON field.

**The recipes are run from the page.** A block of TOML, CSV or Python that follows a comment with a command is that command's input. We first thought of
writing those files in hidden commands, but the block that a reader copies could then drift from the one that is tested.

**What trying them found.**

- The first draft of the camera's recipe had `priority-low = ["camera"]` and `hold-back = ["*.mp4"]`. The video went by radio, since the most urgent
  match wins. The old page said so in six words, and we still wrote it wrongly.
- `sync` did not look at the watched folder first, so a row that was written just before it could stay behind.
  It now looks.
- The old page on watching did not say that the Debian service needs `ReadWritePaths` for `watch-delete`, or where a cold store's credentials go. Only the unit file did.

## The pages of the design

DESIGN.md listed every rule, and never showed one write from end to end. It now follows one row and one removal. Its finer rules went, word for word, to the pages of this journal that give their reasons.
PROTOCOL.md repeated each field that the code defines. It now says what each message means, so a second implementation would need the code too.

We meant to put the promises in plainer words as well, and did not. Their wording is what the recorded check judges, and a change to it is easy to miss.
Comparing them with those of `090a275` showed as much: P3, P17 and P107 had been weakened, on a page that said that no row is ever reworded. The page now lists those three.

FORMAT.md had almost nothing to cut. Comparing its roster records with both readers found one error: it left deeds 13 and 20 out of those that a sequel can hold.

## Where a newcomer stumbled

The newcomer was a model that had seen no code and no journal. No person has tried these pages. With the program of `015043e9`, on one machine, it ran the demo, the recipes,
the removal of a gateway, a laptop and a dead archive, and a read through S3. The pages' tests passed all along, since they do not see what a reader expects.

| Page | The stumble | Now |
|---|---|---|
| README | "Removal", "recovery phrase", "node" and "sync" came before their meanings. | Each is explained in place. |
| README | Three machines append to `archives`, which works only if they share a folder. | It says to gather the requests. |
| Recipes | The first paste prints a phrase to lock away, and eleven hints of what to do next. | It says to ignore them. |
| Recipes | The first `tail` failed with "no name matches". | It warns of that. |
| Recipes | After the import, the gateway still called the video held back. "Station" and "courier" were not explained. | It says why, and explains both. |
| Handbook | `remove` of a dead archive speaks of thieves and suspect data. "Pinned" and "deeds" were not explained, nor where `identity/` is. | It explains or links each. |
| Shares | `admit *.request` failed on a laptop's request that the handbook had left there. `copies` asked for confirmation. | It names the files, and warns of the question. |
| S3 | One block of Python mixed two machines, and had no imports. Its upload is refused on a laptop. Nothing said how a service serves S3. | Each half names its machine, and the setting is given. |
| Design | Rules 2 to 4 took two readings, and used "publisher" and "standing" unexplained. | They are reworded. |

The newcomer did not try DuckDB over S3, a gateway's S3, or a whole drain. rclone refused to start over a custom CA bundle on that machine.

## The second cut, for 0.2.0

**The problem.** The README, the changelog and `docs/` had grown to 73,700 words, by `wc -w`, against a goal of 45,000. Limits stood in six places, and an expert could not tell which of our words named something standard.

| Option | Words | Why or why not |
|---|--:|---|
| Move the three specifications out of the manual | About 48,000 | Nobody would read less. |
| Cut them to 12,000, as a review proposed | Not tried | The stored bytes, the roster and the packers alone take about 13,000, and a reader needs all of those. |
| **Cut each page by what it alone must say** | About 44,500 | Chosen. The specifications keep 19,300 of 25,700, and all else keeps about half. |

**What was left out, and where it still is.** `git show 0603049e1:docs/FORMAT.md`, and the same for any other page, has the old text.

| Left out | It is still in |
|---|---|
| What each command and flag does | `--help` |
| The cure of each alert | The alert itself, as `status` prints it |
| The meaning of each message | The comments in `crates/sync/src/wire/`. PROTOCOL.md keeps the numbers, and its lifeline is unchanged. |
| The exact tests by which a reader proves that it need not warn | The Python reader. FORMAT.md gives simpler rules, which warn more often. |
| The layout of a librarian's index, of descriptions, and of a courier's news; the rules of invitations, allowances and copies | [A page beside the code](../crates/store/FORMATS.md), since later releases must open them. No reader of the data needs them. |
| Rare bounds | [The fine print](fine-print.md#bounds-that-left-the-manual-at-020) |
| The smaller runs of growth | [Their own page](earlier-growth.md#at-release-020) |
| The list of fixes, and the steps from older builds | The commits, and `git show 412e7ab7:CHANGELOG.md` |

**What that costs.** The Python reader was written from FORMAT.md's exact rules of warning, and now has rules that the page does not state. A new reader that follows the page gives the same bytes under the same names,
but it warns in other cases, mostly more, and it may also list a file that only begins another. Nobody has written one from the shorter page.

**How it was checked.** A script compared the commands that the tests run from the pages, before and after: all 175 are there, and two have moved. It also found every test that the threat model named, every alert, every message and every link.
The pages keep their file names, since the program's comments and the tests cite them. So the quick start is RECIPES.md, and the concepts are GLOSSARY.md.
