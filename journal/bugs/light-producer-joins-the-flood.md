# After one failure, a light producer waits like the flood on its address (open)

- **Found:** By running the scenario of `OverloadTest` with 16 seeds. That test has one.
- **Symptom:** The light producer's longest wait was 2.5 to 11 s in 1 of 16 seeds, and in 4 of 16 after a change of a message's size. Otherwise it is 0.3 to 0.9 s.
- **Cause:** At a flood's start the gateways admit about 8 MB, which occupies the writer's event loop for 200 ms. It calls itself slow, misses a probe, and loses its role, so some batches fail.
  The light producer then reconnects, and only the use of its old connection had told it from the flood.
- **Tried:** Each in 16 seeds. A sparse flow first in the queue, and its bypass at any service time: the same 4 failures, because the new connection is not sparse. Discarding refused bodies a few
  for each poll: 3 failures, because the admitted bodies stall the loop. In 8 seeds, not blaming the disk while the loop is starved: 2 failures, and as many moves of the role.
- **Rejected by reasoning:** Not counting a loop's own work as slowness. A writer whose gateway alone is flooded should give up its role.
- **Test:** `test_light_producer_is_served_beside_a_flood_on_its_address`, and `test_busy_writer_does_not_call_itself_slow` for the first half of the cause.
