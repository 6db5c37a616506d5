# An invalid value in a config file restarted a server every second

- **Found:** By an independent model tester.
- **Symptom:** `listen = "127.0.0.1"` ended a node with status 1, which its unit restarts. An unknown key gave 2, which it does not.
  The etcd unit restarted after both.
- **Cause:** The servers checked addresses and combinations of keys after the parser, whose errors alone were usage errors.
- **Fix:** Those checks are a step of their own, which reads no file, and an invalid value there is status 2. A failed name lookup and a
  missing certificate stay 1, because they can pass. The etcd unit stops at 2 too; the launcher turns etcd's panic into 1.
- **Test:** `test_unit_does_not_restart_a_node_with_an_invalid_value`.
