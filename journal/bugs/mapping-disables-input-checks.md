# A mapping turned the checks of damaged input off

Found by an independent model tester.

- **Symptom.** With a `time_format`, one stray quote made 980 of 1,000 rows the text of one cell, with exit code 0. Two
  unescaped quotes in JSON made one rejection of 981 payloads. The rows after a second header in lower case got the first
  header's columns. A valid row ended the input as a header. A joined id hid `9.40011E+21`. `Tracking No.` could not be named.
- **Cause.** The checks recognized a record by the literal `shipment_id` and by Waybill's own spellings of a time, and a mapping
  gave them only two column names.
- **Fix.** Every reader has a `RecordLayout`: the required columns, the time's columns, the time's test and the id's JSON keys.
  Waybill's own events are one such layout. The mapper checks each part of a joined id. Rows on the header's line, a byte
  order mark before a later row, and a value in an unnamed column were unchecked under a mapping too.
- **Cost.** Mapped input that was stored wrongly is now refused. With a constant time only the cell count shows a joined row,
  so a cell with a line of that many delimiters is refused too.
- **Test.** `DamagedInputTest` runs one list of cases through a node's parser, the command, and four kinds of mapping.
