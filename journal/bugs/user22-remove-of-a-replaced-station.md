# user22: `remove STATION` removed a long-dead gateway again, and left the thief in

**How it showed.** A model that tested as a new data manager found it. After gauge-4 had replaced gauge-3, `remove gauge-3 --trust-before TIME` said "Removed", and gauge-4 stayed a member.

**Cause.** `identify` knew only machines' names, and a `--trust` flag lets a machine be removed again.

**Fix.** A station's name stands for every gateway that it has had, and a name with several meanings is refused with each as `NAME~ID`. The plan and the result say when a machine was out already. [One meaning for each word](../one-meaning.md) has the design.

**Cost.** A script that names a replaced station must give the digits.

**Test.** `a_name_that_has_meant_two_gateways_removes_neither`.
