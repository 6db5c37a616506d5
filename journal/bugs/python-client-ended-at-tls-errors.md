# The Python client failed after a CA rotation, and behind a proxy

Found by an independent model tester.

- **Symptom.** 0 of 5 writes succeeded after `rotate-ca switch`. Behind a proxy with its own certificate, a 503 became a final TLS error.
- **Cause.** The TLS context was built once, and any node's certificate error ended a request whose other URLs had failed.
- **Fix.** The context follows `ca_file`. Such an error excludes only its URL. One list of fault tests now runs against the commands and the client, which also showed that the client accepted a reply that did not account for its batch.
- **Cost.** A read of `ca_file` for each new connection.
- **Test.** `test_client_parity.py`.
