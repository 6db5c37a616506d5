# A slow writer sent forwarded rows back over its saturated link

- **Found:** By `SlowNodeTest`, after new health probes had changed its schedule.
- **Symptom:** During the handover from a writer with a saturated link, a write waited 624 ms instead of at most 500.
- **Cause:** The successor forwarded retries before it knew of the handover. The slow node refused only first attempts,
  so it forwarded those rows back, and relayed the reply.
- **Fix:** It also refuses a forwarded request. The forwarder then writes the rows itself, or the gateway retries.
- **Test:** `DelaysNeitherWritesNorLookups/BandwidthAtWriter`, whose longest wait is now 492 ms.
