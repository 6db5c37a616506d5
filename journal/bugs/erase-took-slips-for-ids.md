# `erase` took slips for ids, and a flag took the next flag for its value

Found by an independent model tester.

- **Symptom.** `--from 2026-03-05 14:00` erased from midnight, a pasted `–to` erased the whole shipment, and ids with CRLF erased nothing, each with exit code 0. `--name $EMPTY --where=...` created an unlimited key.
- **Cause.** Any text is an id or a value.
- **Fix.** Unless the ids follow `--`, `erase` refuses one that `ingest` would refuse, that starts with a typographic dash, or that continues a bound. A flag's separate value must not be a flag of the command.
- **Cost.** Such an id needs `--`, and such a value `=`.
- **Test.** `test_erase_takes_each_id_literally`.
