# A repeated `recover` called a seeding replica emptied

The simulator found it, in seed 2477 of commit e3e7f62. `recover` asked for `--allow-absent` although every node answered
with its own directory.

**Cause.** The first run made an absent seeding replica active, because it might have been promoted, and was interrupted.
For the second run, that active replica answered without an intact range.

**Fix.** The first run marks the replica with its `state_version`, as it does a partly seeded one. A later run treats it as
seeding if its shard is still restoring and its directory is from an earlier epoch. It has then held no write of this epoch.

**Tests.** `ARepeatedRecoveryDoesNotCountAReturnedSeedingReplicaAsEmptied`. With only this change, that commit passes the seed.
