# A connection to etcd outlived its certificate

Found by an independent model tester, by reading. A connection to a member's peer port kept working after its
certificate had expired, or its CA had left `ca.pem`.

**Cause.** etcd checks a certificate only in the handshake, and reads the CAs only at its start.

**Fix.** The supervisor restarts etcd once a certificate that it has presented has expired, if it has a valid one, and
30 s after a CA that it trusts has left the file. The members take turns, and only while all three commit within 50 ms.

**Cost.** One graceful restart of each member. It waits while another member is down or slow.

**Left.** The supervisor cannot see a client's certificate, so that connection lasts until the next restart. Closing it
would need a proxy before etcd, or regular restarts. Replacing the CA, the remedy for a leaked key, does end it.

**Tests.** `test_etcd_certificates.py`.

| option for the client's certificate | why it was not built |
|---|---|
| The launcher ends TLS, and forwards to a Unix socket | Every commit would cross the launcher, and to cover the peer port so would each replication. Its stalls would become etcd's. |
| The launcher shuts down old sockets through `pidfd_getfd` | It bounds only the age, needs the right to trace etcd, and cuts the coordinators' calls in flight. |
| A daily restart | It bounds only the age, at three leader or connection changes a day. |

The first option is the only one that ends a connection at the expiry, and was considered again for release 4. It needs ALPN and Unix
sockets in the runtime, and turns a stopped member's refused connection into an accepted one, on which the failover timings rest. A coordinator's
certificate would still keep its connection to the peer port. And an expiry bounds no misuse: until then, the same certificate can add an
API key or an etcd member that outlasts it.

**No fix exists without that proxy, or a patched etcd.** Whoever ends the connection must know its certificate's expiry. Only the two ends
of the TLS session do, because TLS 1.3 encrypts the client's certificate, and the client is not trusted. So etcd must act, or be told when:

- The flags of 3.4.23 have no maximum connection age. Its keepalive closes only a silent peer, and a CRL is read in the handshake.
- Its authentication checks each request, but takes only the common name from the handshake's chain (`AuthInfoFromTLS`), never the
  dates. A user for each certificate would need a registry of issued certificates, and shut out the coordinators of earlier releases.
- It neither logs nor exports the certificates of accepted connections, so the launcher cannot restart it at their expiry.
