# Prometheus missed new nodes, and no alert said so

Found by an independent model tester.

- **Symptom.** Once the nodes of `http_sd_configs` had been replaced, later nodes had no series, so none of their alerts could fire.
- **Cause.** Prometheus keeps its last targets, and `WaybillNodeNotScraped` needs an `up` series of the node.
- **Fix.** `WaybillNodeNotDiscovered` compares the cluster's nodes with the targets. The steps of a replacement name Prometheus and the proxies.
- **Cost.** None.
- **Test.** `alerts_test.yml`, `test_unscraped_node_raises_an_alert`.
