# A slow machine kept its roles while a peer was down

- **Found:** By the model that built the detection of slow machines.
- **Symptom:** With two running replicas, a slow writer stayed the writer, and `status` did not name it.
- **Cause:** A verdict needed two faster peers, and the round trip of a single link does not tell which
  end is slow.
- **Fix:** A node that has heard from only one peer for 5 s compares itself with that one. Its network
  latency is then the lower of that link's and the median of its round trips to the coordinators.
- **Cost:** One peer is weaker evidence than two. A wrong verdict costs one handover. Every write still
  waits for the slow machine's sync.
- **Tests:** `SlowNodeBesideDownPeerTest`, `TwoReplicasWithoutFaultsMoveNoRole`.
