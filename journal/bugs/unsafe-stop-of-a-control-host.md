# `safe-to-stop` approved stops that ended writes

- **Found by:** an independent model tester.
- **Symptom:** It approved the host of etcd's leader while the other two members could not reach each
  other. It approved two of three coordinators, after which every event with a local time got a 503.
- **Cause:** A commit through a follower proves only its link to the leader. The check asked for one
  coordinator, but the offsets of a zone need a majority.
- **Fix:** Coordinators read `etcd_network_active_peers` from each member every 2 s. A link that is
  not active in the last sample is `link_down`, and a connected majority of the members must remain. A majority
  of the coordinators must remain.
- **Cost:** etcd notices a silent link after 5 s, so the report follows the fault by up to about 9 s.
- **Tests:** `test_remaining_etcd_members_must_reach_each_other`,
  `ClusterHealthTest.MajorityOfTheCoordinatorsMustRemain`.
- **Second tester:** A link without a sample first counted as up, so a member's return hid a cut link; and
  a coordinator that one node could not reach counted toward the majority. Both now count as failed.
- **Regression:** After a short partition or a burst of resets, one member's gauge could stay 0 for
  minutes, and `safe-to-stop` refused. See `bug-etcd-link-stays-down.md`.
