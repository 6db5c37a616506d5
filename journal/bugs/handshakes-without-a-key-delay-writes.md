# A client without a key delayed writes with TLS handshakes

- **Found:** An independent model tester.
- **Symptom:** 480 connections that only repeated a handshake halved the write rate.
- **Cause:** Handshakes ran on up to 16 threads at the priority of the commits.
- **Fix:** An address that keeps ending its connections without an authorized request gets [one thread at a low priority](../admission.md#handshakes).
- **Test:** `HandshakePriorityTest`, and `test_flood_of_handshakes_does_not_delay_writes`.
- **Cost:** During a flood, the new connections of other clients on the same address wait behind it. An independent model tester found that on a saturated CPU, 100 connections
  a second with an invalid key then made 23 to 26 of 32 health checks time out, where none had. Promoting a handshake after a wait was rejected: that flood would get the normal priority again, and it had put the writes 29 s behind.
- **Open:** That cost (`test_busy_node_answers_health_checks_from_the_address_of_a_flood`), and a flood from many addresses, or at the RPC port.
