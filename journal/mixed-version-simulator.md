# Release 1 in the simulator

An upgrade is safe only if the real old code tolerates what the new code writes. Tests on real
processes reach few restarts; the simulator reaches thousands, but ran only one version.

## Options

Only the last was built.

| option | verdict |
|---|---|
| A flag that makes the current code act as version 1 | Shares the current code's mistakes. It would have missed both findings below. |
| Share `src/runtime` between the releases | No adapter, but each change of a runtime header would recompile release 1, and could break it. |
| **Rename release 1 at build time, and adapt its runtime** | About 500 lines of adapters. It compiles once: 185 s on the loaded machine. |

Each release has its own queue of ready coroutines, so every adapter callback ends with release 1's
`RunReadyCoroutines`. The format checks call release 1's decoders rather than restate its rules.

## Findings

1. **Probe files.** A crash during the new start-up probe left `probe.tmp` in four directories. After
   a rollback, release 1 kept the one in `manifests/` for good (5 of the first 100 seeds); by its
   source, it would quarantine those in `parts/` and `segments/`. Until finalize, only `staging/` is
   now probed. `O_TMPFILE` was rejected because not every file system has it, and a probe directory
   because release 1 warns about it at each start.
2. **`recover` refuses without a loss** (13 of 700 seeds that were forced to lose the log). It assumes
   that a replica syncs its journal before it deletes merged parts. Release 1 does not, so after a
   power loss its journal lists parts that nobody has. That looks exactly like a deleted file, and
   guessing from unlisted files could hide a real loss, so the refusal stays. The manual gives the
   remedy, `--allow-data-loss`; in 15 such refusals in 600 seeds, it lost no acknowledged event.
3. **Release 1 under a read outage** quarantines intact parts and segments (3 seeds). That is an
   I/O error taken for corruption, so this fault now strikes only after the upgrade.

## Wrong guesses

- The exemption for quarantine entries with I/O errors first ended with the upgrade. A disk rollback
  makes the checker read release 1's entries again (4 seeds).
- Four seeds hit the limit of 300 s, which was elapsed time on a machine with a load of 150. The limit
  is now CPU time, and batches have at most 10 events, because the checkers' cost is quadratic.
- A segment was quarantined with an unsynced write, and a later power loss tore that write. The checker
  allowed the old and the new bytes, but no mixture of them (1 seed).

## Runs

| commit | flags | mixed-version time | CPU time | failed seeds |
|---|---|---|---|---|
| 226e0e3 or just before | `--seed 4 --min-seconds 21600` | 21,726 s | 237 s | 0 |
| a478509 | `--seeds 90 --min-seconds 240` | 79,898 s | 1,313 s | 0 |
| e6586ce | `--seeds 200 --require-counters` | 2,492 s | 622 s | 0 |

Seed 4 drew only crashes, disk wipes and log disconnections, besides its 6,208 release changes. Seeds 1
to 3 of the same command were stopped unfinished after 10 minutes of CPU time each, with no violation.
