# A graceful stop cuts long requests

**Status.** Fixed: a stopping node waits up to 60 s for an upload or an export that advances. Its test passes.

- **Found:** By an independent model tester, with uploads and exports of 25 s behind the manual's proxies.
- **Symptom:** They fail visibly, although the manual says that stopping one node fails no request.
- **Cause:** A stopping node waits up to 7 s for the load balancer, and then 5 s for its requests.
- **Left in release 3:** No code was tried. An export can run for hours, and a stop must end, so a longer limit only moves the
  failure. A proxy cannot repeat a request whose body or response it has begun to stream. `waybill ingest` and
  `waybill export` continue on another node.
- **Test:** `test_long_upload_outlasts_the_stop_of_its_node` was expected to fail. It passes without the signal.
