# A saved batch was answered with a 429

Found by an independent model tester.

- **Symptom.** While slow readers held the response budget, a long report of rejections was replaced by a 429.
- **Cause.** The budget was checked after the write.
- **Fix.** The response keeps the request's reservation, which already covers the rejections.
- **Cost.** That reservation lasts until a long response has been sent.
- **Test.** `AnswersASavedBatchWhileTheResponseBudgetIsFull`.
