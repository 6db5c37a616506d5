# The commands gave up on faults that pass

Found by independent model testers.

| symptom | cause | fix | test |
|---|---|---|---|
| A pipeline stopped for good at a line of over 64 MiB. | The limit also applied to NDJSON, whose lines end reliably. | The line is rejected at the limit, and its rest is skipped. | `OversizedEventsAreRefused` |
| `ingest` exited after a CA rotation. | The CA file was read once. | It is read again after a TLS failure. | `test_running_ingest_reads_a_replaced_ca_file` |
| So did `bench`. | It builds its own clients. | They read the file again too. | `test_running_bench_reads_a_replaced_ca_file` |
| One damaged TLS record ended a command. | Every TLS error was permanent. | Record errors are retried. | `test_damaged_tls_record_is_retried` |
| One damaged byte in a handshake ended a command with one endpoint. | It can cause any TLS error, also a bad certificate. | A request's first two TLS failures are retried, so a real one is reported 0.2 s later. | `test_damaged_tls_handshake_is_retried` |
| `ingest` exited after a firewall had dropped its idle connections. | Each retry took another of them. | After a timeout, the retry connects anew, and that endpoint's idle connections are closed. | `RetriesOnANewConnectionAfterATimeout` |
| Behind a TCP load balancer, retries stayed on an isolated node. | Its 503 kept the connection open. | A node that cannot route closes it. | `test_isolated_node_is_not_ready_and_refuses_requests` |
| `export` never finished if a page took over 10 s. | Progress bytes came only between pages. | They also come every 5 s during one. A later failure then lacks its message. | `ExportSendsProgressBytesDuringASlowPage` |
| Behind the manual's HAProxy, a stop failed a query of over 12 s. | The stop is bounded, and HAProxy repeated nothing. | The configuration has `retry-on`. | `test_haproxy_recipe_repeats_a_query_that_a_stopping_node_drops` |
| Operations failed behind a load balancer. | TLS failures were counted across rounds. | They are remembered per endpoint. | `test_untrusted_endpoint_does_not_end_the_retries_of_another` |
| `query` never left a hung endpoint. | Its attempt outlasted the retry period. | Both include the query's timeout. | `test_query_fails_over_from_a_hung_endpoint` |
| A query with a long timeout got only two attempts. | Each lasted a sixteenth longer. | That excess is at most 1 s. | `LongAttemptsLeaveTimeForAThird` |
| A hung endpoint delayed most batches, and a hung rack used up `--timeout`. | It was skipped for 1 s, and the list was walked in order. | New requests avoid it for six timeouts, and a retry skips its neighbours. | `NewRequestsAvoidAHungEndpointForSeveralTimeouts`, `FailsOverPastAdjacentHungEndpoints` |

Cost: an endpoint that has timed out gets only retries for a minute. The proxies of the manual also
needed a reload in a CA rotation, and HAProxy `option abortonclose` to cancel a query; both are now in the manual.
