# After `recover`, the feed has a shipment's last events out of order

- **Found:** By an independent model tester. Timelines and exports are right.
- **Cause:** The feed sorts a shipment by commit version, and a reinserted row gets a new one, newest entry first.
- **Open.** Sorting by order version would restore the order, but it changes the meaning of a cursor within a shipment, which 4.0.0 must still continue. No fix has been tried.
- **Test:** `test_feed_keeps_the_order_of_a_shipment_after_recover`, an expected failure.
