# Equal seeds gave different traces

- **Found:** By the gate's replay tests, once seed 20 reached `recover --force`.
- **Symptom:** The logs were equal, and the trace hashes were not. The product was not affected.
- **Cause:** `InspectLogResponse.caught_up_indexes` was a protobuf map, whose encoding has a random order.
- **Fix:** It is a sorted repeated field with the same encoding. `TieGroup` still has a map, which only a fork before finalize fills.
- **Test:** `simulator_replay_test`.
