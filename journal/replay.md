# Replaying a read

**Problem.** Nobody could tell what the assistant had seen when a customer complained. A restore reached back only to the second-newest backups, and nothing recorded a read.

An answer is a function of its request and generation, so the log needs only those. Logging the answers would take 26 KB each, and copy every customer's data to another place.

## Retention

| Option | Verdict |
|---|---|
| Count the archive's segments, as the backup schedule does | An idle cluster writes none, so it would keep old backups past the erasure deadline |
| The erasure schedule's replicated clock | It has no time for a past generation, and `--at` needs the wall clock anyway |
| **The objects' times** | Chosen. They only add to the two newest backups, so a wrong clock cannot make a cluster unrestorable. `--at` [uses the cuts' times](bugs/bug-k1540-restore-at-a-time.md) |

The outbox's logs are trimmed as before: only the removal of backups and segments waits. Every backup of the retention is kept. Thinning them would save space, and make a restore replay more.

A round of erasure must wait until its first backup is older than the retention. So it starts its backups that much earlier, and the retention is at most an eighth of the deadline.

## The digest

The first plan hashed the encoded answer. That differs between equal answers: features are packed, named or JSON, and a document's body is left out if the client has it. So it hashes each item's
id and the generation that wrote it, which determine the value, and the scores.

The log is off by default, and is written by one goroutine from a bounded queue. It drops records instead of delaying reads, and counts them.
