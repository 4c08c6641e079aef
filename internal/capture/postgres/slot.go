package postgres

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/bilmora/genpin/internal/wait"

	"github.com/bilmora/genpin/internal/capture"
)

const (
	// standbyTimeout limits the wait for the standbys of synchronized_standby_slots before a slot is advanced.
	standbyTimeout      = 5 * time.Second
	standbyPollInterval = 50 * time.Millisecond
	// standbySlotsQuery lists the names in synchronized_standby_slots, which exists from version 17.
	standbySlotsQuery = "SELECT parts[1] FROM regexp_matches(lower(current_setting('synchronized_standby_slots', true)), '[a-z0-9_]+', 'g') parts"
)

// replicationSlot is the state of a slot.
type replicationSlot struct {
	confirmedPosition pglogrepl.LSN
	sourcePosition    pglogrepl.LSN // the end of the server's WAL
	isInvalid         bool
	// isForeign is true if capture cannot have created the slot for this database.
	isForeign bool
}

// findSlot returns nil if there is no such slot.
func (s *source) findSlot(ctx context.Context, name string) (*replicationSlot, error) {
	slot := &replicationSlot{}
	// The column invalidation_reason exists from version 17.
	err := s.connection.QueryRow(ctx, `SELECT coalesce(confirmed_flush_lsn, '0/0')::text, pg_current_wal_insert_lsn()::text,
			wal_status IS NOT DISTINCT FROM 'lost' OR to_jsonb(slot) ->> 'invalidation_reason' IS NOT NULL,
			plugin IS DISTINCT FROM 'pgoutput' OR database IS DISTINCT FROM current_database() OR confirmed_flush_lsn IS NULL
		FROM pg_replication_slots slot WHERE slot_name = $1`, name).Scan(&slot.confirmedPosition, &slot.sourcePosition, &slot.isInvalid, &slot.isForeign)
	if errors.Is(err, pgx.ErrNoRows) {
		return nil, nil
	}
	return slot, err
}

// dropSlot drops the slot name unless its position is no longer that of found, which may be nil. So a capture that was
// paused and fenced after it found the slot leaves its successor's alone.
func (s *source) dropSlot(ctx context.Context, name string, found *replicationSlot) error {
	if found == nil {
		return nil
	}
	_, err := s.connection.Exec(ctx, `SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots
		WHERE slot_name = $1 AND coalesce(confirmed_flush_lsn, '0/0') = $2::text::pg_lsn`,
		name, found.confirmedPosition.String())
	return err
}

// copySlot creates the permanent slot name at the position of the slot originalName, on a replication connection.
func copySlot(ctx context.Context, connection *pgconn.PgConn, originalName, name string) error {
	statement := fmt.Sprintf("SELECT pg_copy_logical_replication_slot(%s, %s, false)",
		quoteLiteral(originalName), quoteLiteral(name))
	err := connection.Exec(ctx, statement).Close()
	if hasCodePrefix(err, duplicateObjectCodes) {
		return fmt.Errorf("%w: another instance has created replication slot %q", capture.ErrTransient, name)
	}
	if err != nil {
		return fmt.Errorf("create replication slot %q: %w", name, err)
	}
	return nil
}

// enableSlotFailover lets standbys synchronize the slot name, if serverVersion can. It needs a replication connection.
func enableSlotFailover(ctx context.Context, connection *pgconn.PgConn, name string, serverVersion int) error {
	if serverVersion < failoverSlotsVersion {
		return nil
	}
	if err := connection.Exec(ctx, "ALTER_REPLICATION_SLOT "+quoteIdentifier(name)+" (FAILOVER)").Close(); err != nil {
		return fmt.Errorf("enable the failover of replication slot %q: %w", name, err)
	}
	return nil
}

// advanceSlot confirms position, which must be saved and from this run of the server, unless the slot is in use.
func (s *source) advanceSlot(ctx context.Context, name string, position pglogrepl.LSN) error {
	if err := s.waitForStandbySlots(ctx, position); err != nil {
		return err
	}
	_, err := s.connection.Exec(ctx, `SELECT pg_replication_slot_advance(slot_name, $2::text::pg_lsn) FROM pg_replication_slots
		WHERE slot_name = $1 AND NOT active AND confirmed_flush_lsn < $2::text::pg_lsn`, name, position.String())
	return err
}

// waitForStandbySlots returns once every slot of synchronized_standby_slots has reached position, or fails after
// standbyTimeout. pg_replication_slot_advance would wait for them without a limit, and a statement_timeout would also
// end its read of a long WAL.
func (s *source) waitForStandbySlots(ctx context.Context, position pglogrepl.LSN) error {
	for startTime := time.Now(); ; {
		var laggingNames []string
		err := s.connection.QueryRow(ctx, "SELECT ARRAY("+standbySlotsQuery+`
			WHERE NOT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = parts[1] AND slot_type = 'physical' AND restart_lsn >= $1::text::pg_lsn))`,
			position.String()).Scan(&laggingNames)
		if err != nil || len(laggingNames) == 0 {
			return err
		}
		if time.Since(startTime) > standbyTimeout {
			return fmt.Errorf("the slots %q of synchronized_standby_slots have not reached %s within %s", laggingNames, position, standbyTimeout)
		}
		if err := wait.Sleep(ctx, standbyPollInterval); err != nil {
			return err
		}
	}
}

// checkStandbySlots fails if the source holds back the changes of the slot name until a standby reconnects.
func (s *source) checkStandbySlots(ctx context.Context, name string) error {
	var inactiveNames []string
	err := s.runAndReleaseLocks(ctx, func() error {
		return s.connection.QueryRow(ctx, "SELECT ARRAY("+standbySlotsQuery+`
			WHERE EXISTS (SELECT FROM pg_replication_slots slot WHERE slot_name = $1 AND to_jsonb(slot) ->> 'failover' = 'true')
				AND NOT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = parts[1] AND slot_type = 'physical' AND active))`, name).Scan(&inactiveNames)
	})
	if len(inactiveNames) > 0 {
		return fmt.Errorf("%w: a copy needs the changes of replication slot %q, which the source holds back while the slots %q of synchronized_standby_slots are inactive",
			capture.ErrTransient, name, inactiveNames)
	}
	return err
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
	case slot.isForeign:
		return "the replication slot is not one of pgoutput for this database"
	case slot.isInvalid:
		return "the replication slot was invalidated"
	case slot.confirmedPosition > saved.Position:
		return fmt.Sprintf("the replication slot is at %s, ahead of the saved position %s", slot.confirmedPosition, saved.Position)
	case history.isConfirmedAt(slot.confirmedPosition) && slot.confirmedPosition <= saved.DivergedPosition && saved.ServerStart != s.serverStart:
		return "the source has restarted or failed over, and may have the history from before an earlier failover or restore"
	case saved.ServerStart != s.serverStart && history.isConfirmedAt(slot.confirmedPosition) && slot.confirmedPosition%2 == 0:
		// See getConfirmablePosition. After a loss of WAL, a new slot can be before the saved position.
		return fmt.Sprintf("the source has restarted or failed over, and its replication slot is at %s, which capture has not confirmed", slot.confirmedPosition)
	case history.isConfirmedAt(slot.confirmedPosition):
		return "" // Capture confirmed this position on the server's own history.
	case slot.sourcePosition < history.EndPosition:
		return fmt.Sprintf("the source's WAL ends at %s, before the saved position %s", slot.sourcePosition, history.EndPosition)
	case history.CommitPosition == 0 && history.UnixMicroseconds != s.serverStart:
		return "the source has restarted with its replication slot before the last copy, so it may have been restored"
	}
	return ""
}
