# Two kinds of token lacked the history id

A review of the code found both. After a restore of etcd, such a token was not checked against the log's history.

**Cause.** `POST /v1/quarantine/restore` kept only the index. A writer omitted the id if a commit reply or a peer had
given it the position of a new appender before a sync had brought the list of runs.

**Fix.** The restore passes the id on. The writer then issues its known position, which is later than the write.

**Cost.** A writer whose manifest is ahead of its position refuses retryably until its next sync.

**Later.** Cursors [got a history id](cursor-of-rolled-back-history.md) too.

**Tests.** `test_token_of_a_restore_has_a_history_id`, `TokenHasAHistoryIdBeforeTheListHasTheLastRun`.
