# One scan page had half of a commit

- **Found:** By an independent model tester.
- **Symptom:** A strong page had the last event of a commit and not its first.
- **Cause:** A shard with more than its share of the page was asked again from its last row, at a newer
  version.
- **Fix:** The shard is asked again from the start of the page, with the version of its first reply as a
  token. Its new rows then include the earlier ones, and the page drops the repeats.
- **Cost:** Such a shard reads its first rows twice, and there are at most two rounds.
- **Test:** `test_scan_page_has_whole_commits`.
