# A final Ctrl-Z became part of the last CSV cell

- **Found:** By an independent model tester. The Windows command `copy a+b` appends that byte.
- **Symptom:** Without a last line end, the cell was stored with it, and the original file then stored a second event.
- **Cause:** A cell may contain any character.
- **Fix:** Such an end of the input is an error. Removing the byte would store a resend of an earlier release's row twice.
- **Test:** `test_final_ctrl_z_is_not_stored_in_the_last_cell`.
