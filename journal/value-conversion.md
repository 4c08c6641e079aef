# One conversion of values

**Problem.** Each place formatted numbers by itself. Capture used PostgreSQL's text for ids and labels and a float64 for properties, and a filter from a walk
used `encoding/json`. So `numeric(6,2)` 19.90 was the property 19.9 and the label `fee=19.90`, and the filter found nothing. Wherever a float64 was involved,
long numbers were rounded without an error, and over HTTP a rounded account number matched another account's document.

**Rule.** A float holds a number *exactly* if the shortest decimal of the nearest float equals that number. So 0.1 is exact, and 2^60 is not, although a float64 has
its bits: JSON would print 1152921504606847000. `internal/values` implements this on a decimal of any precision, and `valuestest/numbers.json` holds the expected id,
label and property for the tests of `values`, `jsoninput`, capture and both clients.

| Question | Options | Choice |
|---|---|---|
| A number that no float64 holds, as a property | Round; refuse; store a string; add a decimal kind to `Value` | A string if the source's type holds only numbers (`bigint`, `numeric`), because nothing else can be confused with it. Refused in JSON, `jsonb` and the clients, where `9007199254740993` and `"9007199254740993"` are different values. A new kind would break every reader of `Struct`. |
| `0.10000000000000001`, as C's `%.17g` prints 0.1 | Accept as a printed double; refuse | Refused in properties: nothing tells it from a decimal. Accepted in features, where the column's type asks for rounding. |
| `numeric` as a feature | Derive `string` above 15 digits; refuse by value | By value. Deriving by precision would turn `numeric(18,2)` prices into strings and conflict with existing schemas. A declared float type rounds fractions. |
| Exponents | Always plain; the JSON form | Labels keep the documented JSON form (`1e+21`). Ids are always plain, or one key in a run of 24-digit keys would look different. |
| A JSON object as a label | Canonical JSON in labels and filters; refuse | Refuse. The API documents that filters from a walk ignore objects. |
| `Decimal` for a Python feature | Fetch the schema in the client; send a decimal string | A string, which a float column now takes if it is exact. Events are built without a connection, and the server's error already names the column. |

**Cases beyond numbers,** found by going through PostgreSQL's equality operators: `char(n)` padding, `citext`, `'1 day' = '24 hours'`, `-0`, nondeterministic collations,
ranges and composites of `numeric`. The first four are normalized and the rest refused in ids and labels. In the other direction, different values gave the same result for
arrays of several dimensions (flattened), arrays with other lower bounds, `box[]` (split at the wrong delimiter), and ids such as `{a}-{b}` with `a-b`, `c` and `a`, `b-c`.
Escaping the separator would have changed stored ids, and refusing every value that contains it would have refused UUIDs, dates and negative numbers. So a value
is refused only if its end can be found neither from the left nor from the right. The test enumerates pairs and checks that no two accepted ones collide.

Wrong guess: that PostgreSQL prints the shortest float. It prints 1e23 as `9.999999999999999e+22`, so floats are parsed and printed again.

**Across types,** no text can follow SQL, because its equality is not transitive: the `citext` `Ann` equals the `citext` `ann` and the `text` `Ann`, which differ from each other.
Lower-casing `citext` had even broken a join that worked before, from a `text` column to a `citext` key. `real` 0.1 and `numeric` 0.1 have one text but differ in SQL, and `date` against
`timestamp` is the reverse. Printing a `real` as the float64 that SQL compares would give ids such as `0.10000000149011612`. So capture refuses such pairs where the mapping shows that they meet:
in one placeholder of a template, or under a label's name. A filter may pair any property with any label, and refusing every mapping that has both a `real` and a `numeric` would refuse most schemas,
so pairs of different names are not checked. No choice of texts would help them: besides `citext`, the `bigint`s 2^53 and 2^53 + 1 both equal the `float8` 2^53,
and whether a `timestamp` equals a `timestamptz` depends on the session's time zone. `float8` counts as a decimal, because tables loaded through data frames often have it as the foreign key of an integer. It then differs from SQL only where
SQL rounds the other side, or beyond 2^53.

**Filters between different names** were then still open, as was `float8` against `bigint`. Going through all pairs of 26 types against SQL's joins, which is now a test, also covers `char(n)` against `varchar`
(compared without trailing spaces, unlike against `text`), `time` against `interval`, `oid` against negative integers, and `macaddr` against `macaddr8`.

| Option | Outcome |
|---|---|
| Refuse every mapping with such a property and label | An integer label beside any `real` property would be refused. |
| Refuse only the values for which the two differ | Whether a value matters depends on another table's mapping, so mapping that table would have to copy this one. And reads would begin to fail in production, not in development. |
| Types in the schema, checked by the gateway | The gateway fetches the schema only when its copy proves outdated, which a restriction never does. |
| **Restrictions in the schema, checked by the document host** | Chosen. A host has the schema of every generation that it serves. A search carries two more names. |

A restriction has a range of generations, so that a lease keeps its answer, and a migration of both columns lifts it. It goes by the property's name, because a walk collects values without their nodes' types.
Two captures have no common commit, and so no join, and other producers have no SQL types; their filters compare texts.

**Overlapping templates,** such as `user-{name}` and `user-group-{id}`: the id belongs to the longer prefix, and is invalid for the other mapping. At first that covered only the item's own key. Under
`on_invalid: omit`, or without a foreign key, the edges of the user `group-1` then started at group 1. An edge's end now has the reservations of the node mapping with its template.

**Stored ids.** Ids such as `19.90` exist in clusters that an earlier capture loaded. Keeping the old form for those clusters would have kept the bug, so capture copies
the tables again when it finds a checkpoint of the old format, which also removes the items under old ids.

A trial with the released binaries converged, but deleted a document of another producer without a word: the template `{id}` of a UUID key had the pattern `.*`, and the old checkpoint does not say
what the stream wrote. Patterns now follow the syntax of numbers, UUIDs and dates. At the upgrade, every mapping is treated like a new one: an item without a row stops capture
until `--replace-existing-items` is passed. Many upgrades need the flag, since an old id or a row deleted between the two versions leaves such an item. Asking only for templates that fit
every id was tried first, but two producers of documents with UUIDs would still have lost data.

## JSON input

`protojson` has no hook for a number's text and builds the whole message before any limit is checked. `internal/jsoninput` converts tokens of `jsontext` straight to
the protobuf encoding, driven by the descriptors, and counts as it goes. A second pass beside `protojson`, as the command line had, would have added to the cost of every HTTP read.
A fuzz test compares the two wherever both accept an input.

Refusals by a running outbox node, one run each on a heavily loaded machine. The released version took up to 60 s and 3.6 GiB.

| Request | Seconds | The node's peak memory so far, MiB |
|---|---|---|
| 2 MiB of nested lists | 0.02 | 61 |
| 61 MiB of empty events | 0.43 | 189 |
| 61 MiB in one property | 0.34 | 238 |
| 61 MiB in 310 legal nodes | 1.87 | 299 |
| 61 MiB in one text | 0.31 | 297 |

## Off-heap memory under the race detector

With `-race`, `offheap` allocates on the Go heap and overwrites what is freed. Two races showed. A block's header shares a word with a flag that the allocator changes when the
preceding block is freed; it is now accessed atomically. Word loads of a generation or subkey reach past their block and mask the excess; `arena.LoadPrefix` does that in one
place, and copies only its own bytes under `-race`. Padding every block instead would cost 8 bytes each. Assembly kernels are not instrumented, so for them a use after free
shows as a wrong result in the tests.
