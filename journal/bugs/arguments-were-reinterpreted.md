# `erase '[1001]'` erased another shipment

Found by an independent model tester.

- **Symptom.** It erased `1001`, and an id that is not UTF-8 erased `U+FFFD`. By reading: `++` was dropped, `--flag=` took the next argument, and an empty `--node` or backup name selected the default.
- **Cause.** CLI11 reads `[A,B]` as a list in every positional vector, and `MakeJsonRequest` replaced invalid bytes.
- **Fix.** The parser makes every positional argument literal, and refuses an empty optional one and the two ambiguous forms. `MakeJsonRequest` and a node's parameters refuse invalid UTF-8.
- **Cost.** A script that passes an empty argument for a default must omit it.
- **Test.** `test_literal_arguments.py`.
