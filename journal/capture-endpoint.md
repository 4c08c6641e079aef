# Capture follows one endpoint, with a slot for each history

## The problem

Capture accepted a list of hosts, and inferred which of them the application writes to: from timelines, read-only
settings, write statistics and the history of DNS answers. About forty fixes each bred another case, and K370, K415, K443,
K444, K462 and K465 stayed open. [K370](bugs/bug-K370-capture-stays-with-only-reachable-primary.md) has the proof that no
rule can work: a failover, and a test promotion beside a primary that only capture cannot reach, look the same.

Likewise it inferred from positions whether a slot was its own, which fails once the source has lost WAL (K316), and after
`pg_upgrade` (K159).

## Decision

The source is the server that a new connection to the application's one write endpoint reaches. Capture creates a marker,
then connects to every address of the endpoint and compares `pg_postmaster_start_time()`, then probes the WAL position.
In this order, a marker is never reported from a server that the endpoint had left before the marker existed.

| Question | Options | Choice |
|---|---|---|
| Interval | 1 s, as designed; 100 ms, as before | 500 ms. At 1 s, readers with `max_staleness: 1s` would begin to fail. Each check is a new backend in the source, so 100 ms is too costly |
| An address that does not answer | Wait for it; ignore it | Ignore it, from 1 s after the first answer. `localhost` and most dual-stack names have one, and the application ignores it too |
| No address answers, as at `max_connections` | End the attempt; go on | Go on saving commits, without markers. A new attempt needs four connections where the check could not get one |
| `target_session_attrs` | Honor it; ignore it | Ignore it. It selects among hosts, and a read-only server behind the endpoint is still the application's |
| Retry delay | Doubling to 5 s, as before | At most 400 ms unless the attempt began a copy. With doubling, a failover of 3.2 s was noticed after 6.3 s, beyond the 5 s at which reads fail |

The slot's name ends with the history id, so ownership needs no check. A slot that is ahead, foreign or migrated is
dropped and replaced, where capture used to stop and ask.

- **Upgrade.** Keeping the old name until the next full copy would have kept the checks of ownership for ever. The old slot
  is copied with `pg_copy_logical_replication_slot`, which keeps its position but not `failover`, and then dropped. Checkpoint
  format 3 records that. The previous release refuses that format, so it cannot create a second slot unnoticed.
- **Other histories' slots.** Recording the predecessor in the checkpoint would miss the commonest case, a cluster that is
  created anew. So capture lists the inactive slots with its name's pattern, and reports them in its log and status. It drops
  none: a restore can run beside its original.
- A restored cluster could continue from a copy of its predecessor's slot if that is not ahead. It nearly always is, so this
  was not built.

## Cost

A failover needs a proxy, a virtual address or a DNS name. Staleness rose from about 0.1 s to at most 0.6 s, and the source
gets two connections a second for each address. An endpoint that routes capture and the application differently is undetectable.
