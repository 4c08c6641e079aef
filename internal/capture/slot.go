package capture

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"
)

// replicationSlot is the state of a slot.
type replicationSlot struct {
	confirmedPosition pglogrepl.LSN
	sourcePosition    pglogrepl.LSN // the end of the server's WAL
	isInvalid         bool
}

// findSlot returns nil if there is no such slot.
func (s *source) findSlot(ctx context.Context, name string) (*replicationSlot, error) {
	slot := &replicationSlot{}
	// The column invalidation_reason exists from version 17.
	err := s.connection.QueryRow(ctx, `SELECT coalesce(confirmed_flush_lsn, '0/0')::text, pg_current_wal_insert_lsn()::text,
			wal_status IS NOT DISTINCT FROM 'lost' OR to_jsonb(slot) ->> 'invalidation_reason' IS NOT NULL
			OR plugin IS DISTINCT FROM 'pgoutput' OR database IS DISTINCT FROM current_database()
		FROM pg_replication_slots slot WHERE slot_name = $1`, name).Scan(&slot.confirmedPosition, &slot.sourcePosition, &slot.isInvalid)
	if errors.Is(err, pgx.ErrNoRows) {
		return nil, nil
	}
	return slot, err
}

func (s *source) dropSlot(ctx context.Context, name string) error {
	_, err := s.connection.Exec(ctx, "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = $1", name)
	return err
}

// isSlotOwner reports whether a slot of the stream's name on this server was created for the stream of saved.
func (s *source) isSlotOwner(saved checkpoint) bool {
	return saved.Database == s.database || saved.Database == databaseID{SystemID: s.database.SystemID}
}

// findGap returns why slot cannot continue the saved state, or "". If the slot is still before the last saved commit,
// the history is verified when that commit is received again.
func (s *source) findGap(slot *replicationSlot, saved checkpoint) string {
	history := saved.History
	switch {
	case saved.manifest.isUnknown:
		return "an earlier version saved the items, and did not record the definitions of their tables"
	case !saved.manifest.hasItems():
		return "this is the initial copy"
	case saved.Position == 0:
		return "an earlier copy was interrupted"
	case saved.Database != s.database:
		return "the source is another database than before"
	case slot == nil:
		return "the replication slot does not exist"
	case slot.isInvalid:
		return "the replication slot was invalidated"
	case slot.confirmedPosition > saved.Position:
		return fmt.Sprintf("the replication slot is at %s, ahead of the saved position %s", slot.confirmedPosition, saved.Position)
	case slot.confirmedPosition >= history.EndPosition:
		return "" // Capture confirmed this position on the server's own history.
	case slot.sourcePosition < history.EndPosition:
		return fmt.Sprintf("the source's WAL ends at %s, before the saved position %s", slot.sourcePosition, history.EndPosition)
	case history.CommitPosition == 0 && history.UnixMicroseconds != s.serverStart:
		return "the source has restarted with its replication slot before the last copy, so it may have been restored"
	}
	return ""
}

// snapshot is a transaction of the source that sees exactly the commits before position.
type snapshot struct {
	position pglogrepl.LSN
	// name lets other connections import the snapshot while the transaction is open.
	name string
}

// beginSnapshot creates a slot, and starts a transaction on s with the slot's snapshot. A temporary slot is gone when it returns.
func (s *source) beginSnapshot(ctx context.Context, slotName string, isTemporary bool) (snapshot, error) {
	connection, _, err := s.connectReplication(ctx)
	if err != nil {
		return snapshot{}, err
	}
	defer connection.Close(ctx)
	options := "LOGICAL pgoutput (SNAPSHOT 'export')"
	if isTemporary {
		options = "TEMPORARY " + options
	} else if s.serverVersion >= failoverSlotsVersion {
		options = "LOGICAL pgoutput (SNAPSHOT 'export', FAILOVER)"
	}
	slot, err := pglogrepl.ParseCreateReplicationSlot(connection.Exec(ctx, "CREATE_REPLICATION_SLOT "+quoteIdentifier(slotName)+" "+options))
	if err != nil {
		return snapshot{}, fmt.Errorf("create replication slot %q: %w", slotName, err)
	}
	created := snapshot{name: slot.SnapshotName}
	if created.position, err = pglogrepl.ParseLSN(slot.ConsistentPoint); err != nil {
		return snapshot{}, err
	}
	if err := s.importSnapshot(ctx, created); err != nil {
		return snapshot{}, err
	}
	err = s.connection.QueryRow(ctx, "SELECT pg_export_snapshot()").Scan(&created.name)
	return created, err
}

func (s *source) importSnapshot(ctx context.Context, imported snapshot) error {
	_, err := s.connection.Exec(ctx, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET TRANSACTION SNAPSHOT "+quoteLiteral(imported.name))
	return err
}
