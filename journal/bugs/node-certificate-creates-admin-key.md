# A node's certificate could create an admin key

Found by an independent model tester.

- **Symptom.** A call to the coordinators' port with the certificate of one storage host gave a key that outlasts a replacement of the CA.
- **Cause.** A gateway creates keys for its clients, so the coordinators trusted every certificate.
- **Fix.** The gateway passes on its client's key, and the appender checks that it is an admin key, unless the caller has an administrator's
  certificate. A node stores only digests. The check does not wait for the last old node, because the holder of a certificate could register
  one.
- **Cost.** With TLS, a node of an earlier release can create no key once the coordinators are upgraded. A node's certificate can still read
  all events and revoke keys, and a running node sees the keys of its own clients. `recover` takes the keys from the nodes.
- **Test.** `test_certificate_of_a_node_creates_no_key`.
