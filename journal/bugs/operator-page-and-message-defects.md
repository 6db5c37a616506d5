# Small defects of the operator page and of messages

Found by independent model testers.

| symptom | fix | test |
|---|---|---|
| `dc1-rack-01` and `dc2-rack-01` had one label. | The labels widen until they differ. | `test_racks_that_differ_at_both_ends_have_distinct_labels` |
| Escape did nothing on Close, which lost the focus. | Both return to the cell. | `test_closing_the_details_returns_the_focus_to_the_map` |
| A rack or a spare node matched no search. | A rack matches, and the map names a node without replicas. | `test_search_finds_a_rack_and_a_spare_node` |
| `/ui?x=1` was a 400. | The page ignores its query. | `test_files_and_headers` |
| A stopped etcd member first got advice on firewalls, since its links fail before it counts as down. | That remedy starts with the member. | |
| A tab from release 3 never reloads. | None is possible: its script has no such code. The manual says so. | |
| `upgrade roll` without `--tls-dir` was silent for 120 s. | It prints why it waits after 2 s. | `test_run_says_why_it_waits_for_the_first_status` |
| After a 410, `changes --start` had no effect beside a cursor file. | The error names the file to delete. | `test_cursor_of_another_history_is_gone` |
| `erase` claimed to have erased the events of a mistyped id. | It says that it does not report such ids. | |
| `certs rotate-ca finish` asked for a needless restart of etcd. | It has its own hint. | |
| The package lacked the alerts' tests, the changelog and the Python client. | It has them. | `test_package` |
| A full disk without replicas raised the critical alert. | It raises only the warning. | `alerts_test.yml` |
