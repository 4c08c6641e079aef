package postgres

import (
	"context"
	"strconv"

	"github.com/jackc/pglogrepl"
)

// A partitioned table is published under its root's name, because PostgreSQL then ignores the row filters and column
// lists of its partitions, which could come and go without a trace in the catalog. The slot then has neither the rows
// that a partition had before it joined the table, nor a TRUNCATE of a partition. So a new partition needs no copy
// only if it is proved to have been empty at a point before which the slot has none of its rows.

// partitionID identifies one attachment of one file of a partition, on one run of a server.
type partitionID struct {
	serverStart int64
	memberEntry string
}

// emptinessProof is the point at which a new partition was empty. Exactly one field is set.
type emptinessProof struct {
	// position precedes the moment at which the partition's file was seen to have no block.
	position pglogrepl.LSN
	// creatorID is the transaction that created the relation as a partition. It alone can have truncated the relation
	// without replacing its file.
	creatorID uint32
}

// coversTransaction reports whether the transaction of begin wrote to the partition only after the proof's point.
// creatorID may be a subtransaction, whose parent has a lower id.
func (p emptinessProof) coversTransaction(begin *pglogrepl.BeginMessage) bool {
	if p.creatorID != 0 {
		return int32(begin.Xid-p.creatorID) > 0
	}
	return begin.FinalLSN >= p.position
}

// isCreatedAsPartitionQuery is true if the relations $1 were all created with PARTITION OF, and never detached. ATTACH
// and DETACH update the row of every column, so it looks for an inherited column whose row was written by the command
// that wrote the row of the system column ctid. An aborted update overwrites cmin, and shows in xmax.
const isCreatedAsPartitionQuery = `SELECT bool_and(EXISTS (SELECT FROM pg_attribute system, pg_attribute inherited
		WHERE system.attrelid = oid AND system.attnum = -1
			AND inherited.attrelid = oid AND inherited.attnum > 0 AND NOT inherited.attislocal
			AND inherited.xmin = system.xmin AND inherited.cmin = system.cmin
			AND inherited.xmax = '0' AND system.xmax = '0'))
	FROM unnest($1::oid[]) oid`

func (a *attempt) getPartitionID(table *sourceTable, leaf *member) partitionID {
	return partitionID{serverStart: a.source.serverStart, memberEntry: table.formatMemberEntry(leaf)}
}

// proveNewPartitionsEmpty sets a.emptinessProofs for the partitions of current that the saved manifest lacks. It keeps
// an earlier attempt's proof, because the partition may have rows by now.
func (a *attempt) proveNewPartitionsEmpty(ctx context.Context, current *catalog) error {
	proofs := map[partitionID]emptinessProof{}
	for _, table := range current.tables {
		record, isSaved := a.writer.submitted.manifest.tables[table.root.quotedName]
		if !isSaved {
			continue
		}
		newMembers, _ := table.listNewMembers(record.Version.Members) // It is empty if the table needs a copy.
		for _, leaf := range listLeaves(newMembers) {
			id := a.getPartitionID(table, leaf)
			proof, isProved := a.emptinessProofs[id]
			if !isProved {
				var err error
				if proof, isProved, err = a.source.proveEmpty(ctx, leaf, listPartitioned(newMembers)); err != nil {
					return table.Errorf("%w", err)
				}
			}
			if isProved {
				proofs[id] = proof
			}
		}
	}
	a.emptinessProofs = proofs
	return nil
}

// proveEmpty looks for a proof for leaf. newParents include those of its ancestors that are new too.
func (s *source) proveEmpty(
	ctx context.Context, leaf *member, newParents []*member,
) (_ emptinessProof, isProved bool, err error) {
	var position pglogrepl.LSN
	if err := s.connection.QueryRow(ctx, insertPositionQuery).Scan(&position); err != nil {
		return emptinessProof{}, false, err
	}
	const hasNoBlockQuery = "SELECT pg_relation_size($1::oid) IS NOT DISTINCT FROM 0"
	err = s.connection.QueryRow(ctx, hasNoBlockQuery, leaf.oid).Scan(&isProved)
	// A relation's first file is named by its OID. TRUNCATE, SET UNLOGGED and a rewrite replace it.
	if err != nil || isProved || leaf.fileNode != leaf.oid {
		return emptinessProof{position: position}, isProved, err
	}
	creatorID, err := strconv.ParseUint(leaf.parentRowVersion, 10, 32)
	if err == nil {
		oids := append(listOIDs(newParents), leaf.oid)
		err = s.connection.QueryRow(ctx, isCreatedAsPartitionQuery, oids).Scan(&isProved)
	}
	return emptinessProof{creatorID: uint32(creatorID)}, isProved, err
}
