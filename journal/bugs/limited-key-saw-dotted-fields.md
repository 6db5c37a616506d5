# A key with `--fields description` saw the field `description.internal`

Found by an independent model tester.

- **Symptom.** Every limited key also saw `shipment_id.partner` and `event_time.source`.
- **Cause.** An event's keys were matched as paths.
- **Fix.** A known field has no members, so it needs the whole name. A dotted key under an extra field stays visible: a query reads it as that field's member, a flattened CSV has no other form of one, and `--fields` cannot name it. Hiding it only in the output would leave it readable through `group_by`.
- **Cost.** None.
- **Test.** `test_known_field_does_not_reveal_a_longer_name`.
