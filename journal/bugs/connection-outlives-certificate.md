# A connection outlived its certificate and its CA

Found by an independent model tester, by reading.

- **Symptom.** The holder of a leaked key kept its connection after the CA was replaced.
- **Cause.** The peer's chain was verified only in the handshake.
- **Fix.** A session verifies it again after each change of the CA file and at its expiry, before it encrypts
  or decrypts. A timer closes idle connections, which would otherwise fail their next call. A command
  reads its CA file again before its requests.
- **Cost.** The last step of a CA rotation, and the expiry of a certificate that has been renewed, close the
  older connections once, and their calls are retried. [etcd's connections](etcd-connection-outlives-certificate.md)
  need a restart.
- **Tests.** `test_connection_ends_when_its_ca_is_removed`, `EndsOnlyWhenThePeersAuthorityIsRemoved`,
  `EndsWhenThePeersCertificateExpires`, `NewCredentialsEndOnlyTheConnectionsOfARemovedCa`,
  `ReloadsTheCaFileWhileRequestsSucceed`.
