# etcd sent its peer traffic to an HTTP proxy

- **Found:** By an independent model tester.
- **Symptom:** With `HTTPS_PROXY` in the service's environment, the members connected to the proxy. If it refused, nothing committed.
- **Cause:** The launcher passed its environment on, and etcd's peer transport uses Go's `ProxyFromEnvironment`.
- **Fix:** etcd gets no variable that ends in `_proxy`, in either case. The gRPC channels and the S3 client already ignored them.
- **Test:** `test_etcd_peers_ignore_proxy_variables`.
