"""Support code for tests that run real Waybill processes."""
