# The change feed copied every event without an audit line

Found by an independent model tester.

- **Symptom.** 5,000 of 5,000 events left no line with the key.
- **Cause.** `IsAudited` omitted the route.
- **Fix.** Each request without a cursor is logged, and a key's first page in each minute. A consumer reads up to 40 pages a second.
- **Cost.** A line a minute for each consumer's key and node.
- **Test.** `test_feed_is_audited_without_a_line_for_each_page`.
