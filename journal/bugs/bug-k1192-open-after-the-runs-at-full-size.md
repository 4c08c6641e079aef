# K1192 and K1194: open after the runs at full size

Neither loses data or gives a wrong answer, and neither has a test.

| Id | Bug | Evidence | Next step |
|---|---|---|---|
| K1192 | Calibrations and index builds compete with searches, and reads get `OVERLOADED` | The errors of [the third run](../results-carrier.md#what-stands-in-the-way) cluster around them. Not isolated | Run both only on idle time, and build on one host at a time |
| K1194 | `test/faults` fails on two shared cores, and once beside a load average of 200 | [The runs](../promise-check.md#installation-upgrades-and-two-cores). A lack of CPU is likely, and not shown | Run it on two dedicated cores |
