# stress6: two honest retractions flooded the roster

**How it showed.** A model that tested the mesh under stress found it. Two admins each retracted 30,000 files, one while offline. Once they met, no gateway published and no removal could be signed.

**Cause.** Each admin kept room for removals only on its own copy of the roster.

**Fix.** Each has [a share of the room](../room-for-retractions.md), and is refused beyond that.

**Cost.** A lone admin can retract about 30,000 objects, where it could between 40,000 and 50,000. Each of two can retract half as many.

**Test.** `admins_who_each_retract_all_they_may_unseen_leave_room_for_undoing_it_and_for_a_removal`.
