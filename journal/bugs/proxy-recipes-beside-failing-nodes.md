# Requests behind the proxy recipes hung, or got a 502

Found by independent model testers.

| symptom | cause | fix | test |
|---|---|---|---|
| After a machine's death, lookups waited for 5 minutes. | Nothing ended an established connection. | HAProxy uses TCP keepalive and a user timeout, and repeats the request after 10 s. nginx has neither setting, so lookups get a timeout of 15 s, and writes and the feed one of a minute. | `test_recipe_ends_a_request_to_a_dead_machine` |
| A waiting feed request got nginx's 502 in a rolling restart. | Each stopping node closed it, which used up the three attempts. | A stopping node answers it with an empty page. | `test_stopping_node_answers_a_waiting_feed_request`, `test_feed_request_behind_nginx_survives_a_rolling_restart` |
| nginx replaced a 503 and its `unsaved` by a 502. | It returns the result of its last attempt. | After its own error it makes a second round, in which the first answer is final. | `test_nginx_recipe_keeps_a_503_beside_dead_nodes` |
| Producers with one key and client counted as one. | No `X-Forwarded-For`. | Both recipes send it. | |

- **Rejected.** `on-marked-down shutdown-sessions`: a stopping node fails its check on purpose, so that would cut its requests.
- **Wrong guess.** HAProxy 2.6.12 accepts `tcp-ut` in `default-server`, but `strace` showed that it then sets no `TCP_USER_TIMEOUT`.
- **Cost.** Beside dead nodes, nginx sends a refused batch once more. Behind nginx, a query or an export on a dead machine still fails only after 5 minutes, because a query may be silent that long.
