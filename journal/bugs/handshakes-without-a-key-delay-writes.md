# A client without a key delayed writes with TLS handshakes

- **Found:** An independent model tester.
- **Symptom:** 480 connections that only repeated a handshake halved the write rate.
- **Cause:** Handshakes ran on up to 16 threads at the priority of the commits.
- **Fix:** An address that keeps ending its connections without an authorized request gets [one thread at a low priority](../admission.md#handshakes).
- **Test:** `HandshakePriorityTest`, and `test_flood_of_handshakes_does_not_delay_writes`.
- **Cost:** During a flood, the new connections of other clients on the same address wait behind it.
- **Open:** A flood from many addresses, or at the RPC port.
