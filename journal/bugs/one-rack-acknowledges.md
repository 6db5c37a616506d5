# With a fourth replica, one rack could acknowledge a write

- **Found by:** an independent model tester.
- **Symptom:** After `replica add`, the loss of one rack took acknowledged events, although the shard
  kept two ready replicas.
- **Cause:** Any two holders were a quorum, and the two in one rack were the fastest.
- **Fix:** With more than three replicas, a writer waits for a holder in a second rack while a usable
  replica with free space is there.
- **Cost:** Four replicas acknowledge no faster than three.
- **Tests:** `RackQuorumTest`.
- **Regression:** The first version counted seeding replicas and failed disks, so a second tester saw
  every commit wait 2 s during the replacement of a hung disk. Neither counts now.
- **Second cause:** A third tester saturated the links to both other racks. The writer sent them no
  parts, because its rack mate was healthy, and so had no vote to wait for. Now only a healthy peer in
  another rack lets it skip a slow one. Merges got the rule too: the survivors had the inputs, but served
  no read from them. So four replicas on slow links are as slow as three
  (`RackQuorumTest.SlowLinksDoNotLetOneRackAcknowledge`).
- **Third cause:** The timeout of a vote waived the rule. Now the attempt fails, as with three replicas
  (`ExtraReplicaDoesNotLetOneRackAcknowledge`, `SlowRacksHoldEveryPartWhenTheFastOneIsLost`). Failed heartbeats on
  congested links waived it too. A peer now counts until it has been silent for 3 s, which writes wait if
  both other racks crash (`RacksWhoseHeartbeatsTimeOutStillCount`).
- **Regressions of that:** A writer that heard the other racks but could not call them kept its role, and
  failed every write. It now announces that it cannot commit
  (`test_writer_that_can_call_only_its_own_rack_gives_up_its_role`). A restarted rack took the others for silent
  at once (`RestartedRackWaitsForTheSlowOthers`). A leaving replica counted as the extra one, which stalled
  a drain on two racks beside a slow disk (`TwoRackTest`).
- **Two racks:** A fourth tester closed the RPC port of the second rack's node. It was heard, so it counted, and
  the writer role went to a node that no gateway could call. If there is no third rack, a peer that says it can
  commit, but has been unreachable for 3 s, no longer counts until it answers. Congestion does not qualify, since
  it fails that peer's calls too. The cost: one rack then acknowledges, as it does with three replicas on two
  racks (`test_fourth_replica_on_two_racks_does_not_let_one_closed_port_stop_writes`).
  A fifth tester delayed that node, or also cut it off from the coordinators, so that it could not commit. If it is
  the only replica of its rack, that condition is dropped
  (`SlowOnlyReplicaOfARackDoesNotStopWritesBesideAFourthReplica`).
- **Dead racks:** Each split and restart waited the 3 s again. A successor now inherits the silence, and a
  restarted replica hears of it from a peer that can commit (`SplitAndRestartDoNotWaitAgainForDeadRacks`).
