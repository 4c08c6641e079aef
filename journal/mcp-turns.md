# One generation through an agent's turn

An agent makes several calls for one message of its user, often in parallel, and its answer combines their results. MCP has
no notion of a turn: a server on standard input sees one connection for hours, and hosts send nothing between messages.

| Option | Why not |
|---|---|
| Return the lease token, and let the model pass it on | Parallel first calls have no token yet, and each pins its own generation. A model that omits the token gets mixed data and no error |
| Keep one lease, with a `new_turn` argument or a second tool | Two parallel calls with `new_turn` pin two generations. A model that omits it reads the previous message's data |
| Renew the lease after an idle time | A slow model crosses the threshold inside a turn, and nothing tells it |
| **A required name, with one `client.Snapshot` for each** | Chosen |

The calls of one message carry the same name without knowing each other's results, and the snapshot serializes only the first. The
input schema requires the name. A model that reuses one gets consistent older data, and then `LEASE_EXPIRED` with the advice to
choose another. A model that changes the name inside a turn does mix generations; only a host that sets `turn` itself prevents that.
The options were compared by reasoning. No language model has been tried with the tool.

Other decisions:

- An expired turn stays in the table, because removing it would silently pin the name again. Only the count bounds the table.
- The first draft made all turns one session. Default reads never go backwards anyway, and after a rollback the session's token would
  have failed every later turn with `HISTORY_MISMATCH` until a restart.
- A page token holds a lease, so as a turn's first call it would pin the turn to another turn's generation. That call is refused.
- The result is the text of `genpin read`, not JSON. It says "none" and "does not exist" where the JSON form omits a field, and stored
  text is quoted, so it cannot pose as a line of the result. An oversized result is never truncated. At first it was always an
  error, but a tester found that an agent could then never walk 100 large nodes, nor learn the properties to filter them by. The page is now halved until it fits.
- Every call with an entity reads its node, so that a wrong id is not taken for a customer without features. The cost is that such a
  call needs the graph store.
- The schema is fetched for each listing of tools, not at the start: hosts start their servers once, also while the cluster is down.
