# Without a coordinator, reads needed a seeding replica

- **Found:** By an independent model tester.
- **Symptom:** With all coordinators and the target of a move down, every default read of the shard
  failed, although its three replicas were ready.
- **Cause:** The replicas' agreement needed every peer, since a seed may have been promoted, and may have
  acknowledged a write, without their knowledge.
- **Fix:** A seed reports that it is complete only after another replica has heard so. If every replica
  last heard that it lacks parts, it cannot have been promoted, and the agreement omits it.
- **Second cause:** A replica that had not heard from the seed since its own start still needed it, because
  its previous run might have been the witness. The seed now reports the witness's incarnation, and is
  promoted only while that is current. A witness that restarts earlier is replaced, and one that restarts
  later learns of the promotion when it registers. So having heard nothing is as good as "lacks parts".
- **Cost:** One heartbeat before a promotion, and cluster version 3.
- **Open:** A complete seed is needed, as is a fourth replica. It may have been promoted unknown to the three
  others, if they are cut off from it and from the coordinators. It can then seed and witness a fifth replica,
  and acknowledge writes with it. The three see the same as if it were down, so an answer without it could be
  stale. A further handshake would only move that moment. An absent fourth replica can do the same
  (`test_three_of_four_replicas_serve_reads_without_a_coordinator`). Majority quorums would close that, and need a new cluster
  version, since a replica or coordinator of 4.0 accepts any two holders.
- **Tests:** `test_reads_without_seed.py`, `PromotesASeedOnlyWhileTheRunOfItsWitnessIsCurrent`.
