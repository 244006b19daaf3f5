# K79: three bounds on what a read costs had been raised

**Who found it.** A model that read the project's own records of its tests.

**How it showed.** After one failure on a busy host, 0.9 MB became 1.8, 45 kB became 75, and 225 kB became 450.

**Cause.** A request that takes over 100 ms may be asked of another archive too. So a tight bound on bytes was [a bound on speed](../skipping.md#a-bound-on-bytes-was-a-bound-on-speed).

**Fix.** Two more tests make the same reads with one of the three archives left, so each request is answered once on any host. They have the old bounds. The reads took 599, 19 and 144 kB.
The tests with three archives keep the wider bounds, which allow for three answers.

**Test.** `a_first_read_whose_requests_are_each_answered_once_costs_under_two_days_batches` and `repacks_that_are_each_sent_once_cost_a_tenth_of_their_batches`.
