# K1338, K1525, K1526 and K1350 (counts): a restart of Debezium lost changes, or hung capture

- **Found by** independent testers (models), with the real connector. The case of the counts came from a review.
- **K1338.** The connector reconnected within a transaction and numbered the rest from 1. Capture took 4 of 10 updates for repetitions.
  It now takes an interrupted transaction's changes in any order, and each item keeps the one with the highest position ([the design](../kafka-proofs.md)).
- **K1525.** After a restart, a message outside any transaction made the connector write its last END again, with a higher position. Capture waited for changes that it had applied.
  The checkpoint now has the last transaction's id. With an older checkpoint, an END without a BEGIN is a repetition.
- **K1526.** The connector stopped between the delete and the create of a key update, and never wrote the create. Capture now pairs the two by their headers and position, and stops if one is missing.
  The row cannot be known: the update may have changed other columns too. A mark was rejected, because the header has the new key without its schema.
- **Counts.** A change beyond the END's count was dropped. A dropped change must now have a position that was applied, or capture stops.
- **Cost:** an interrupted transaction takes a map entry for each of its items until it is complete. Others take none.
- **Tests:** the seeded model renumbers transactions. Of its first 200 seeds, 163 fail without the order by position, and 42 if earlier runs' numbers count. `assembler_test.go` has the other cases.
