# Tests that depend on the speed of the disk

CI's virtual disk is sometimes throttled. About 100 cluster tests therefore ran on an overloaded machine, on a loop device
whose flushes take 15 ms and delay its other requests.

| test | failure |
|---|---|
| `test_empty_parts_after_power_loss` | 500 quarantine moves and fetches exceeded one wait of 120 s. |
| `test_interrupted_recovery_of_many_parts` | [A call of `recover` timed out.](bugs/recover-survey-timeout.md) |
| `test_restart_under_load` | The verification by `bench` progressed, but exceeded a wait of 120 s. |

Their move to a tmpfs was reverted: an independent model tester found it less strict, because no kill then lands in a sync.
Two tests of large quarantines and [one of the election timeout](bugs/election-timeout-test.md) ran in a tmpfs for a
while longer. That hides a dependence on the disk instead of removing it, so the fixture is gone.
