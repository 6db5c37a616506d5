# A restarted node finds its own name in use (open)

Found by the simulator, in one of the 5,000 seeds from 1001. It has not been shown on real processes.

- **Symptom.** In seed 4821, `node0` exits with "the name "node0" is in use by the running process at node0:7000",
  which is its own address.
- **Cause.** Not established. `NameGuard` takes late heartbeats as proof of a running holder, so delayed ones are the
  first suspect.
- **Fix.** None was tried.
- **Test.** None. `waybill_simulator --seed 4821 --verbose` replays it at commit f5427cc.
