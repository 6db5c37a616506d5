# `recover` fails on a very slow disk

**Status.** Fixed with [pending parts](../pending-parts.md): a slow verification resumes. No test covers that.

Seen once, when `test_interrupted_recovery_of_many_parts` ran on a [slow disk](../slow-test-disks.md) of an overloaded
machine. An independent model tester attributed it to the product.

- **Symptom.** `recover` fails with a timeout while it verifies a node's copies.
- **Cause.** One call verifies up to 512 parts or 64 MiB and has a fixed timeout of 30 s. A retry has the same size.
- **Fix.** None tried. A retry could halve the request.
- **Test.** None that shows it reliably.
