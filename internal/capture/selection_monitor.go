package capture

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/bilmora/genpin/internal/capture/mapping"
	"github.com/bilmora/genpin/internal/wait"
)

// comparisonInterval spaces the comparisons of the listed servers while the selection is provisional.
const comparisonInterval = time.Second

// activityQuery takes no lock on a mapped table. Its parameters are the schemas and the names of those tables.
const activityQuery = `WITH RECURSIVE tree (oid) AS (
		SELECT c.oid FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
			JOIN unnest($1::text[], $2::text[]) mapped (schema_name, table_name) ON nspname = schema_name::name AND relname = table_name::name
		UNION SELECT inhrelid FROM pg_inherits JOIN tree ON inhparent = tree.oid)
	SELECT coalesce(sum(pg_stat_get_tuples_inserted(oid) + pg_stat_get_tuples_updated(oid) + pg_stat_get_tuples_deleted(oid)), 0)::bigint,
		coalesce(sum(pg_stat_get_mod_since_analyze(oid) + ((pg_stat_get_analyze_count(oid) + pg_stat_get_autoanalyze_count(oid)) << 32)), 0)::bigint,
		coalesce(pg_last_wal_replay_lsn(), '0/0')::text FROM tree`

// readActivity returns no counts or position if the user may not read them.
func (s *source) readActivity(ctx context.Context, file *mapping.File) (serverActivity, error) {
	var schemaNames, tableNames []string
	for _, table := range file.Tables {
		schemaNames, tableNames = append(schemaNames, table.Schema), append(tableNames, table.Name.Value)
	}
	activity := serverActivity{source: s}
	err := s.connection.QueryRow(ctx, activityQuery, schemaNames, tableNames).Scan(&activity.writeCount, &activity.commitMarker, &activity.replayPosition)
	if err != nil && !hasCodePrefix(err, insufficientPrivilegeCodes) {
		return activity, fmt.Errorf("read the statistics of the server %s: %w", s.config.checkedAddress, err)
	}
	return activity, nil
}

// standbyQuery does not depend on search_path. The timeline in the control file can lag behind that of the replayed WAL.
const standbyQuery = `SELECT system_identifier, GREATEST(timeline_id, min_recovery_end_timeline), EXISTS (SELECT FROM pg_catalog.pg_stat_wal_receiver)
	FROM pg_catalog.pg_control_system(), pg_catalog.pg_control_checkpoint(), pg_catalog.pg_control_recovery()`

// checkStandby returns an error if the standby of connection does not follow the history of s. It may then be the
// application's primary, which a cluster manager restarts as a standby after a crash.
func (s *source) checkStandby(ctx context.Context, connection *pgconn.PgConn) error {
	results, err := connection.Exec(ctx, standbyQuery).ReadAll()
	if hasCodePrefix(err, insufficientPrivilegeCodes) {
		return nil
	} else if err != nil {
		return err
	}
	row := results[0].Rows[0]
	timeline, err := strconv.ParseUint(string(row[1]), 10, 32)
	if err != nil {
		return err
	}
	systemID, hasReceiver := string(row[0]), string(row[2]) == "t"
	if systemID != fmt.Sprint(s.database.SystemID) || uint32(timeline) > s.timeline || uint32(timeline) < s.timeline && !hasReceiver {
		return fmt.Errorf("the standby of system %s on timeline %d does not follow %s", systemID, timeline, s.describeServer())
	}
	return nil
}

// monitorSelection returns nil once the selection of a.source is final, or an error if capture must not use that server.
func (a *attempt) monitorSelection(ctx context.Context) error {
	for a.selection != nil {
		if err := a.compareServers(ctx); err != nil {
			return err
		}
		if err := wait.Sleep(ctx, comparisonInterval); err != nil {
			return err
		}
	}
	return nil
}

// compareServers updates a.selection, which must not be nil. It does not use the connection of a.source.
func (a *attempt) compareServers(ctx context.Context) error {
	config := resolveHosts(ctx, a.sourceConfig)
	config.checkStandby = a.source.checkStandby
	primaries, haveAllAnswered := connectPrimaries(ctx, config, listHosts(config.ConnConfig), a.source)
	// A host name that is down to one address may have lost that of the primary.
	haveAllAnswered = haveAllAnswered && !config.hasMissingServers
	var others []serverActivity
	for _, primary := range primaries {
		if activity, err := primary.readActivity(ctx, a.Mapping); err == nil {
			others = append(others, activity)
		} else {
			haveAllAnswered = false
		}
		primary.connection.Close(ctx)
	}
	current := serverActivity{source: a.source, isUnread: true}
	// Otherwise the result does not depend on the activity of the selected server.
	if len(others) > 0 || a.selection.refusal != nil {
		same, err := a.source.connectSameHost(ctx, a.source.config)
		if errors.Is(err, errTransient) {
			return err // The server has restarted or is fenced.
		}
		// After another error the server may only have no free connection.
		if err == nil {
			if activity, err := same.readActivity(ctx, a.Mapping); err == nil {
				current = activity
			}
			same.connection.Close(ctx)
		}
	}
	isFinal, err := a.selection.update(current, others, haveAllAnswered)
	if isFinal {
		a.selection = nil
	}
	if errors.Is(err, errSelectionRevoked) {
		a.lastSource = nil
		// Capture has seen both primaries, and the other one may be unreachable at the next attempt.
		if !current.isUnread {
			a.refusedPrimaries[err.Error()] = append(primaries, a.source)
		}
	}
	return err
}
