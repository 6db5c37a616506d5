# A removed part's name is never used again

## Problem

A part's name in a backup directory followed from its id and checksum. A deletion removes the parts that no backup lists, but
the cluster may still have them, and the next backup then wrote the same names. A removal that took effect late destroyed that
backup, which had ended as `done`. A directory fences the removal with a rename into the lock. S3 has nothing like it.

The known case was `prune --force` beside a paused deletion. Reading the code showed a second, without any operator: a
`DeleteObjects` request times out, its repetition succeeds, the command ends normally, and the first request arrives later. A
directory on a full disk, whose lock is a plain file, had the first case too. `test_delayed_removal_spares_the_next_backup`
lost both parts of the next backup in both cases.

## Options

| option | outcome |
|---|---|
| `If-Match` on the removal | The same bytes get the same ETag. Not built. |
| A lease, which `--force` waits for | No timeout bounds a pause between the check and the request. Not built. |
| The deletion first records the names that it will remove | The backup still needs other names for those parts, and the record could never be dropped. Not built. |
| The name of the backup in each part's name | The parts of a failed or cancelled backup, up to seven hours of copying, could not be reused. Not built. |
| A new generation only when a lock is forced | My first plan. It misses the repeated request. |
| **Each deletion starts a generation** | Chosen. |

A deletion writes a marker with a new generation before it lists the parts. A backup has one candidate name for each part:
the one in the latest readable manifest, or else that of the current generation. Neither can be in a removal:

- A deletion sends a removal only if it still had its lock after the listing. Its marker is older than that check, so every later
  backup uses a generation that the listing lacks.
- It removes the manifests before the parts, and waits for the result. A manifest that exists therefore lists no such part.

The leftovers of a failed backup are still reused unless a deletion has run, which would have removed them. A damaged part is
still copied again under its listed name, which repairs the earlier backups.

## Costs and compatibility

Each range of a backup lists the root and `manifests/`, and reads the latest descriptor and its own manifest. If every manifest
of a range is lost after a deletion, the next backup copies that range again.

Generation 0 has the names of releases 1 to 3, and a manifest without generations has their bytes. Before finalize a backup uses
only that generation, and release 3 ignores the marker. So the rename into the lock stays until cluster version 3 is dropped.
A bucket needs version 4.
