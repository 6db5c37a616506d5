# One failed open refused a time zone until a restart

Found by an independent model tester.

- **Symptom.** After one `EMFILE`, every request with that zone got a 400.
- **Cause.** Abseil caches a failed load.
- **Fix.** `LoadZoneFile` reads the file, reports an I/O error as retryable, and passes the bytes through Abseil's
  `zone_info_source_factory`. Loading under another spelling of the path would have changed the zone's name.
- **Cost.** It uses an extension point in one of Abseil's internal headers.
- **Test.** `FailedOpenOfAZoneFileIsRetryable`.
- **Regression.** `UTC` then needed a zone file. It is built in again (`test_utc_needs_no_zone_file`).
