# A mapping stored a part of a joined `customer_id` as the id

Found by an independent model tester.

- **Symptom.** With an empty region, `["Region", "Acct"]` gave `17`. That can be another customer's id, whose limited key then reads the event.
- **Cause.** Only a `shipment_id` needed all of its parts.
- **Fix.** A `customer_id` needs all or none. Otherwise the event is invalid.
- **Cost.** A mapping with an optional part now has rejected events.
- **Test.** `test_joined_customer_id_needs_all_parts_or_none`.
