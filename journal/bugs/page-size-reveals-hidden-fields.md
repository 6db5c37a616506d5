# A page's length revealed the size of hidden fields

Found by an independent model tester.

- **Symptom.** A key limited to `status` got four of eight small events in a page.
- **Cause.** The replicas counted whole rows, and the gateway removed the fields afterwards.
- **Fix.** The replicas remove them. See [limited-keys.md](../limited-keys.md#the-size-of-a-page).
- **Cost.** Optional fields in three requests, and 16 bytes a row in the responses for such a key.
- **Test.** `test_page_size_does_not_depend_on_hidden_fields`.
