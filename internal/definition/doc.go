// Package definition is the protocol that publishes index definitions. It does no I/O and reads no clock.
//
// A definition is the trained part of a ranking, such as the centroids of an approximate vector index. A search is a
// function of its query, the visible documents and a definition, so every replica must use the same definition at the
// same generation.
//
// # Definitions are data
//
// Every document shard has a copy of the same rows (rows.go): the chunks of each definition, and one IndexManifest
// that says which definition is active. One transaction writes a row in all shards, so they agree at every generation.
// The rows are versioned like any other. Leases therefore keep the previous manifest and its definition, and
// checkpoints, backups, restores and shard moves carry them with no mechanism of their own.
//
// Invariants:
//   - A search at generation G ranks by the active definition and the efforts of the manifest at G, or is refused.
//   - Every chunk of a definition in an entry was written before the first manifest with that entry, and is deleted
//     only after the last.
//   - Every chunk that exists belongs to a definition that the manifest has in an entry or lists as unused.
//
// # The controller
//
// One document host, the controller, writes the rows through a stream of the outbox. Opening the stream fences the
// previous controller, and the new one then reads the manifest from its own shard. So each manifest is derived from its
// predecessor, and a crash at any point leaves a state from which Decide continues. No answer depends on who the
// controller is, or on whether there is one.
//
// The life of a definition:
//
//  1. Train: the controller trains it on a sample of all shards, lists it as unused, writes its chunks, and makes it
//     the staged definition of its entry.
//  2. Every host builds it in the background, while it serves with the active one.
//  3. Calibrate: the controller compares searches under it with exact ones, and chooses the efforts (calibration.go).
//  4. Activate: once every in-sync host has built it, one manifest makes it active and the previous one unused.
//  5. Calibrate is repeated while documents change or searches arrive. A calibration also says when to train again.
//  6. Delete: the chunks of the unused definitions are deleted, and then their references.
//
// A host that was not in sync at step 4 applies the generations as usual, and refuses searches until it has built the
// definition. One that loads a shard builds before it serves.
package definition
