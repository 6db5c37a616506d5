# A stalled export tried no other endpoint

- **Found by:** an independent model tester.
- **Symptom:** With one node that could read no page, `waybill export` failed after 30 s although the other nodes could
  serve it.
- **Cause:** Since ad58b8e a stall counts toward `--timeout`, but only that timeout ended the stalled request.
- **Fix:** A request ends after a stall of the attempt timeout, and the export resumes on the next endpoint. The limit
  doubles until a line arrives, so a page that is slow everywhere still completes.
- **Cost:** Such a page is read twice. The first request now stays open: see `bug-export-timeouts.md`.
- **Test:** `SlowExportTest`.
