# Two cluster tests failed now and then

- **Found by:** CI, and repeated runs on a busy machine.
- **Symptom:** One test got "connection refused" from a node that it had just started.
  `test_replace_every_host` found an old process alive after it had killed it.
- **Cause:** `local start` returns before a node listens. And with 32,768 pids, a busy machine gives a
  pid to another thread within seconds.
- **Fix:** The retrying test client also retries a refused connection. The whole suite but the sanitizer
  tests then passed with every server start delayed by 0.3 to 0.8 s. The replacement test watches the
  old processes through pid descriptors.
- **Tests:** `test_recover_succeeds_after_a_power_loss_of_release_1_nodes`, `test_replace_every_host`.
