# A failed export looked complete behind a proxy

**Status.** Fixed where the node sees HTTP/1.0, also in `Via`: such an export needs `Waybill-Progress`, and the test passes.
Behind a proxy without `Via` it is a [limit](../../docs/guarantees.md#limits).

Found by an independent model tester.

- **Symptom.** An HTTP/1.0 client of nginx or HAProxy got whole lines or an empty 200, and `waybill export` exited with 0.
  A long scan without a match also timed the command out, and kept the slot of a client that had left.
- **Cause.** Only unchunked streams withheld the end of their last line, and an empty page sent a header but no byte.
- **Fix.** Every stream withholds three bytes, and the header waits for the first line, so a broken body
  always ends in invalid JSON. The third byte probes a client that has closed. Unrequested keep-alive bytes would
  alter the lines, so the command asks for tabs with `Waybill-Progress`, and removes them.
- **Cost.** The last line of a page is complete only with the next page. An older node still has the bug.
- **Tests.** `NeverEndsAFailedExportNormally`, `ExportThatFailsBeforeItsFirstLineIsAnErrorResponse`,
  `ExportStreamTest`, `StopsAStreamWithoutOutputWhenTheClientDisconnects`.
- **Second tester.** A crash breaks the stream at any byte, also at a line end (2 of 342 exports). With
  `Waybill-Progress` the body now has an end byte, which the command requires. Without that header, nothing
  in the documented body can show such a break behind an HTTP/1.0 proxy. The command also gave up at once after 30 s without a
  match; its timeout now starts at the first failure (`ResumesAfterACompleteResponseWithoutTheEndByte`,
  `ResumesAfterALongScanWithoutAMatch`).
- **Why that stayed in release 3.** The first lines of an export are, byte for byte, the complete export of fewer events. An
  HTTP/1.0 response of unknown length ends with its connection, and nginx closes it normally after a failure. The kernel
  and the proxy decide where a crash cuts the bytes, so the node cannot avoid a line end. Any marker helps only a client
  that checks it, which can send the header. A length would need the whole export first, and a refusal is impossible
  where the proxy speaks HTTP/1.1 to the node (`test_export_that_breaks_at_a_line_end_shows_over_http_1_0`, then expected to fail).
- **Third tester.** A second node restart during a long scan without a match ended the command at once. Such a scan now
  restarts the timeout, at most five times for one line (`RepeatsALongScanWithoutAMatchABoundedNumberOfTimes`).
- **Empty bodies.** A fourth tester's proxy passed on a header without a body, which is also an older release's empty
  export. The node now echoes `Waybill-Progress`, which makes the end byte required, and an empty body needs NDJSON's
  `Content-Type` (`test_export_resumes_after_a_proxy_has_passed_on_only_the_header`, `test_export_refuses_an_empty_response_of_a_proxy`).
- **Stalled pages.** The tabs that a node sends every 5 s during one slow page counted as a scan, so the command outlasted
  its timeout several times over. A lone tab after such a silence now counts toward the timeout (`FailsWhenOnePageOutlastsTheTimeout`).
- **Review.** An independent model reviewer confirmed the new body in `test_commands_retry_the_errors_of_a_proxy`. It is
  an upgraded node's empty export, and no release sends the earlier one, which had no `Content-Type`.
  `test_export_accepts_the_empty_result_of_an_older_release` covers the older releases.
