# Two unescaped quotes dropped the JSON events between them

Found by an independent model tester.

- **Symptom.** With `on_invalid=report`, 889 valid events vanished in one rejection, with a 200.
- **Cause.** The splitter follows only the parity of quotes, so the second stray quote restored it.
- **Fix.** `InnerEventFinder` looks, ignoring quotes, for an inner object followed by `"shipment_id"`.
  Such a record ends the input unless its punctuation is that of one object (simdjson's DOM parser,
  tried first, refused valid events with 22-digit integers). It runs in the splitter, so it also
  sees discarded text, and the command does not depend on the node's release. Making every syntax error
  fatal was rejected: an event with balanced stray quotes is safely one rejection.
- **Cost.** One more search of each JSON record, and a second parse of one that nests shipment ids. NDJSON pays nothing.
- **Tests.** `JoinedJsonEventsFailTheBatch`, `SingleInvalidJsonEventIsRejectedAlone`.
