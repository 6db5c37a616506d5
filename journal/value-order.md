# The order of strings in extra fields

## Problem

`eta<2027-01-09T18:00:00Z` selected `2027-01-09T15:00:00-08:00`, and missed `2027-01-10T01:00:00+08:00`. `dock<12` omitted
`08`. Both are strings, and strings compared by their bytes. `--where` had a related fault: it guessed whether `=` or a quote
was syntax, so `status=lost,dock=` and `status='lost'` were values that matched nothing.

## Options (reasoned, not measured)

| question | rejected | kept |
|---|---|---|
| Where to convert | At ingest, which changes row identity. | In the comparison. |
| `08` | A 400, as for `+8`, which leaves `max` of a column of postal codes without a remedy. Equality with 8, which merges ids. | It ranks as 8, and equals only `"08"`. |
| A time without an offset | Assuming UTC, which is silently wrong. Refusing every such bound, which breaks `eta>=2027-01-09` over UTC values. | A 400 only if the unknown offset decides. |
| `min` and `max` | A rank for times between numbers and strings, which moves `""` and `"n/a"`. | A time sorts as its spelling in UTC. That is a total order, so shards combine. |
| Before finalize | A 400, which fails working queries for the whole upgrade. | Release 3's order, [until every node is upgraded](before-finalize.md#the-two-orders). A cursor's prefix keeps it for a scan. |
| `--where` | More patterns for base64 and URLs; `a=1&b=2` is both a URL and two conditions. | Every unescaped operator, leading quote and unknown escape is refused. |

## Failures

The first version refused a mix of times with and without an offset while it merged the shards' groups. There an error means a
malformed reply, so the client got a 500 if the two values were on different shards. The check now runs on the final result.

## Tests

`ValueOrderTest`, `WhereFlagTest`, `test_query_fields.py`, `test_where_flag.py`, and the SQLite model in `test_query_model.py`.
