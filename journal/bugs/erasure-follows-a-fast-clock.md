# The cluster's time: two bugs of `erase`

- **Found:** By an independent model tester.

| symptom | cause | fix | test |
|---|---|---|---|
| With the coordinators and one node 50 s fast, and another node down, an erasure covered 50 s of the future. New events of that id were dropped for good. | The coordinator's own clock chose between bounds that are up to a minute apart. | The time is the lower bound, which most clocks have reached. | `test_fast_clocks_beside_an_absent_node_erase_no_future_event` |
| With a replaced node switched off and one more node down, writes succeeded and `erase` failed. | The median counted every node that ever had an address. | It uses retention's majority, which omits drained, empty nodes that are down. | `test_replaced_node_does_not_count_toward_the_majority_of_clocks` |

**Cost:** In the opposite case the time is up to a minute low. `latest` has five minutes of margin.
