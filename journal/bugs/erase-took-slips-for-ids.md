# `erase` took slips for ids, and a flag took the next flag for its value

Found by an independent model tester.

- **Symptom.** `--from 2026-03-05 14:00` erased from midnight, a pasted `–to` erased the whole shipment, and ids with CRLF erased nothing, each with exit code 0. `--name $EMPTY --where=...` created an unlimited key.
- **Cause.** Any text is an id or a value.
- **Fix.** Unless the ids follow `--`, `erase` refuses one that `ingest` would refuse, that starts with a typographic dash, or that continues a bound. A flag's separate value must not be a flag of the command.
- **Cost.** Such an id needs `--`, and such a value `=`.
- **Test.** `test_erase_takes_each_id_literally`.
- **Two more.** Another tester's `--fields , --where=...` also created a key without `where`, and `erase_shipments(df)` erased a data frame's column names. A list without an item
  and a table are now refused (`test_list_without_items_does_not_take_the_next_flag`, `test_column_names_of_a_table_are_not_erased`).
