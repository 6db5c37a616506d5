# How queries match names and values

## Problem

Trials of release 1 got wrong answers without an error: CSV numbers were text in sums and ranges;
paths, array elements, other letter cases and `week` gave no rows or one null group; and 19.99 +
4.99 was 24.979999999999997. The model test passed, because it encoded the same rules. Rows are
frozen, so the fix is in reading.

## Decisions (reasoned, unless they have numbers)

- **The gateway chooses the matching** and sends it in `Filter` and `Grouping`. Replicas hear of a
  finalize at different times, so their own versions would mix both in one answer. In `Filter` it is
  also part of the key of the cached match indexes. A scan's cursor carries it across a finalize.
- **Refusals depend on the events.** Always refusing `day` in `where`, or a dot before finalize, would
  break release 1's queries on extra fields with such names. So a second query runs only after a result
  without values, and the 400 follows only if no selected event has the field.
- **Group keys are not converted.** Merging `"10115"` with 10115 would return postal codes as numbers.
  Nor does an array give a group for each element, since the counts would no longer add up.
- **Known number fields keep binary sums.** They are stored as doubles, and recovering each one's
  shortest decimal would be in the hottest loop.

## A wrong first choice

I first let `status` mean only the column, to keep fixed columns free of cost. But JSON with `"Status"`
is stored as an extra field, so that query still missed events silently. Rows that lack a known field
now search their extra fields. `query_benchmark` on a million rows of part format 1 that have every
field, CPU ms, the minimum of 80 runs, three times, on a saturated machine:

| | average by status and hour | count of one customer |
|---|---|---|
| before the change | 26.7, 27.4, 28.4 | 14.4, 14.5, 15.7 |
| without the fallback (with row versions, added meanwhile) | 28.5, 29.6, 31.0 | 14.2, 15.7, 17.0 |
| the fallback tests each row for absence | 29.7, 30.0, 32.2 | 15.5, 15.9, 16.5 |

So it now tests a batch's dictionary first, and counts absent numbers with vector instructions. Data
that lacks the field pays for decoding the extra fields, which was not measured. A flag in a part's
footer, set if any extra field has a known name, would remove that cost.
