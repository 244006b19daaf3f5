# W183: beside two frozen archives, `--stale` threw away what the others had said

**How it showed.** A tester of the recorded check found it. Two of five archives were frozen. `get --stale` waited two seconds, and said that no archive was in reach. On a laptop with `--keep own` it gave an older version, though the later was on the three that had answered. That breaks P34.

**Cause.** A roll call does without one archive at most. With two that hung, it outlasted the read's two seconds, and the read went on with none of its answers.

**Fix.** A call that serves only such reads ends after one second, if no more than two archives have yet to answer or are dark, and another is whole. The warning names those two. A call that any other caller shares waits as before.

**Test.** `a_stale_read_beside_two_frozen_archives_has_what_the_others_hold`, which fails without the fix, and `a_call_for_what_is_at_hand_does_without_two_archives_and_not_without_three`. The script that showed it finds all well.

**Cost.** Under `--stale`, two archives that take between one and two seconds are now called dark, and not waited for.

**Attacked.** Beside two frozen archives of three or five, all of over 60 stale reads gave the latest. A few that ran beside a whole read still said that no archive was in reach.
