# The power-loss tests could not unmount

- **Found by:** an independent model tester.
- **Symptom:** They failed after 120 s if any other process had created a mount namespace meanwhile.
- **Cause:** A new namespace copies the mounts that its creator sees. The copy kept the loop device, and
  so the file that backs it, in use.
- **Fix:** Each pytest process has a private mount namespace.
- **Tests:** `test_mount_namespace.py`.
