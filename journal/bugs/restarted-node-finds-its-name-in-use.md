# A restarted node finds its own name in use

Found by the simulator, in one of the 5,000 seeds from 1001. It has not been shown on real processes.

- **Symptom.** In seed 4821 at commit 8f68185, `node0` exits with "the name "node0" is in use by the running
  process at node0:7000", which is its own address.
- **Cause.** `NameGuard` took a heartbeat in each of two periods of 750 ms as proof that the previous run was alive,
  and refused the registration with an error that ends the process. In the seed, the node crashes at 16.27 s and is
  cut off from the coordinators at 16.46 s, so the probe gets no answer. The links heal at 17.55 s, a standby
  coordinator regains the log at 17.95 s, and the refusal comes at 18.33 s. The log does not show single heartbeats,
  but those times match two deliveries of the old run's heartbeats. No number of periods bounds that delay.
- **Options.** A third period only lowers the probability. A heartbeat that echoes a value of the coordinator would be
  a proof, but release 3 sends none.
- **Fix.** Only an answer to the probe ends the requester. Heartbeats alone give the same message as a retryable
  error, so a restarted node registers at its next attempt, and a duplicate behind a firewall keeps waiting.
- **Test.** `NameGuardTest.RegistrationCanBeRepeatedAfterTwoDelayedHeartbeats`.
