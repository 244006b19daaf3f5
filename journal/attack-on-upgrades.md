# An attack on upgrades from the office

Status: current

A model that had written none of [the upgrades](upgrades.md) read their code and documents, and tried their promises on real processes, on loopback. This is no outside audit.
Each release was a shell script with a stamp, which ran the real program or misbehaved, and each trial took seconds. `testing/known/releases.py` makes those.

## What it found

Most were found by reading the launcher with one question: what does this step do if the thing that it has just seen was a passing state? A gateway keeps its launcher for life, so faults there cannot wait for a later release.

| Id | What went wrong | Cause | Now |
|---|---|---|---|
| `afar1` | A node that root ran in another user's folder never started again. | The launcher went by the folder's owner, and the node by that of `identity/`. | Mended |
| `afar2` | One moment of failed reads deleted both slots. | A slot that could not be read counted as none. | Mended |
| `afar3` | A release that passed, and then could not start, was run for ever. | Nothing watches a proved program. The trial leaves out the migration, orders and deletion, so just those are untried. | [Mended](standby-and-diagnosis.md) |
| `afar4` | A program that was killed for its memory stayed on trial. | systemd stops the service after such a kill, and a stop gives its start back. | Mended |
| `afar5` | A stopped rollout came into force again. | The stop was in the rollout of an admin who had since retired. | [Mended](standby-and-diagnosis.md) |
| `afar6` | The restart for a trial cut off a `put`, with what it had read from its pipe. | Nothing waited for it. | Mended, for an hour |
| `afar7` | A job of root's could no longer open its files, while the office saw `running`. | Root becomes the service's user for every command, once there is a slot. | Mended for `put` |
| `afar8` | With three archives that listen and two that only dial, one dark listener held up an upgrade while data flowed. | The gateway wants word from three that it can call. | Mended |
| `afar9` | `release sign -o` overwrote the release key. | It does not look at what is there. | Mended |

The first mend of `afar6` waited after the trial had been marked, so a thief's program could have started an hour after its removal. The wait now comes before the archives are asked.

## What held

Each was played once.

- A release that crashed after two seconds, a sound one, and one whose launcher was killed eight times, followed each other under a logger and a loop of `put` at three priorities. All 281 acknowledged files and every row were read back. Five commands failed, all once the kills had begun.
- A gateway on trial went back when the rollout's admin was removed, when it was stopped, and when a new charter barred its serial.
- A stopped rollout that all three archives had again, from old copies of their papers, was not run again.
- A gateway whose trial's label had rotted, and then one whose papers had, started and was on trial again.
- A card that filled during the trial, with a kill on top, started, and was upgraded once it had room.
- A card that was put back upgraded again. So did a replacement, and the rest followed either as the first.
- An upgrade ended with four copies on six archives, one of them dark, and with archives that only dial.
- A gateway whose budget had no room said so, and did not fetch.
- A logger's finished files stayed during the trial, and deleting began after it.

After the mends, the first five were played again and held, with 368 files and no failed command. So did root's `put` on a folder whose version had been raised, and a stop that came while a `put` held the trial back.

## What it did not try

No real program was signed or patched, and there was no change of protocol, no courier and no real power cut. The tests in `crates/cli/tests/upgrade/afar` have the first three.
The rules for one key alone, and for two admins' rollouts at once, were only read.
The packaged unit was only read, and nothing in it bars running a slot. For `afar4` the script plays systemd's part.
