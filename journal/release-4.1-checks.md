# The last checks of 4.1.0

The product's code is that of commit 39d89bff. The checks at 0841e8f0 lack one later change: `recover` refuses a large quarantine of 4.0. All ran on one shared machine.

| check | commit | result |
|---|---|---|
| An independent model tester's recorded history: 514,440 requests, 1.7 million acknowledged events | 0841e8f0 | No loss outside the stated limits. Three of ten cases failed: [a late erasure](bugs/refused-erasure-commits-after-a-partition.md), `uncertain_duplicates` after a takeover, which the manual now names, and a harness that ignored a refusal of `recover`. The checker found all 16 planted errors. |
| Simulator, seeds 5,000,000 to 5,004,999 | 0841e8f0 | [One failure](bugs/retired-part-stays.md). |
| Mixed simulator, seeds 8,000,000 to 8,000,999 | 0841e8f0 | No failure, once [its check](bugs/weakened-tests.md) had an exemption of 4.0.0 again. Two of the first 75 or so had failed without it. |
| The soak tier, with TSan | 39d89bff | 52 passed, 63 expected failures, one that passes by chance, and one skipped without `sshd`. The flood of handshakes ran apart: it passed on a quiet machine, and had failed its timing twice on a loaded one. |
| The testers' 277 scripts of earlier bugs | 39d89bff | 275 passed. One shows the known starvation. The other confines an export to a share of one CPU, and times out with 4.0.0 too, also on a quiet machine. |

## Unexplained

- In an earlier run of those scripts, at a load average near 100, all writes stopped for 31 s after a control host's power loss. The logs were not kept, and 68 further rounds had at most 0.4 s.
  With slow syncs added, the gaps were at most 9 s, except in one run, in which neither launcher restarted its killed etcd. `strace` was detaching from both at that instant, which probably kept them unreaped.
  Three more scripts failed only in that loaded run.
- By reading, a node that misses a poll of a purge's first stage can skip its index rewrite. A scripted simulation did not show it, so nothing was changed.
- A cold `latest` for 100 old shipments took 1.4 to 1.8 disk reads for each, against 1.0 in 4.0.0 ([measurements](targets-to-keep.md)).
