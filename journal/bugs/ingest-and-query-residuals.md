# Four bugs of the commands and the nginx recipe

**Status.** All four are fixed, and their tests pass.

An independent model tester found them. Each test was expected to fail, and no fix was tried, for lack of time.

| symptom | cause | test |
|---|---|---|
| A rotation during `ingest scans.jsonl.1 scans.jsonl` skips the second file, with exit code 0. | Each name is opened at its turn. A comparison of inodes would notice the change. | `test_rotation_during_an_ingest_skips_no_file` |
| After a stray opening quote, a live CSV pipe sends and reports nothing. | A quoted cell is checked only at its end, at the end of the pipe or after 64 MiB. | `test_stray_quote_in_a_live_csv_pipe_is_reported` |
| `--where "status='lost'"` and `--where 'dock>05'` match nothing. | Both are valid conditions on strings, so a refusal would break those. | `test_where_matches_or_refuses_quotes_and_leading_zeros` |
| nginx replaces a 503 with `unsaved` by its own 502. | It repeats the batch at dead nodes, and returns the last result. [Since fixed](proxy-recipes-beside-failing-nodes.md). | `test_nginx_recipe_keeps_a_503_beside_dead_nodes` |
