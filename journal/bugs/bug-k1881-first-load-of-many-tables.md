# K1881: the first load of 300 Kafka topics took minutes and 4 GB

A developer (a model) noticed it while testing K1812. The code is also in `d64f3d93`.

**Cause.** The first record of each table bound all tables again, in each converter, and each binding built two indexes of the whole schema. That is cubic in the number of tables.

**Fix.** A table binds only itself, to one shared index. The key reservations are computed once. The first records of one fetch share an extension of the schema, and heartbeats that differ only in the slot's position share their parsed catalog.

| 300 tables of 30 columns, all in Kafka before the start | Load | Capture's CPU | Its peak memory |
|---|---|---|---|
| Before | 201 s | 316 s | 3.8 GB |
| After | 1.5 s | 1.1 s | 0.24 GB |

One run each, at a load of about 110 on 32 cores. With 1,000 tables the load finished too.

**A wrong guess.** After the first change the load still took 41 s, with 5 s of CPU, and the 300 extensions of the schema were blamed. Sharing them changed nothing: the connector needed 130 ms to create each topic,
and capture was waiting for it. The gain of sharing was not measured by itself.

**Tests:** `TestFirstRecordOfATableCostsTheSameAmongManyTables` and `TestFirstRecordsOfOneFetchShareAnExtensionOfTheSchema`.
