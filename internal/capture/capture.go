// Package capture follows a PostgreSQL database through logical replication and appends its changes to a stream.
//
// Invariants:
//   - Each source transaction is one genpin transaction, in commit order, saved together with its commit position.
//     All state is in that checkpoint and in the replication slot; capture has no files.
//   - The slot is confirmed only up to an acknowledged checkpoint, so a slot beyond the checkpoint means lost changes.
//   - The initial copy is one transaction, or else is saved while the cluster is closed. An interrupted copy is
//     repeated from a newer snapshot, and the slot, which still starts at the first snapshot, is replayed over it.
//     That deletes the rows which only an earlier snapshot had. The copy is complete when the replay has passed
//     the last snapshot.
package capture

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"google.golang.org/grpc/codes"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/capture/mapping"
	"github.com/bilmora/genpin/internal/wait"
)

const (
	minRetryDelay = 100 * time.Millisecond
	maxRetryDelay = 5 * time.Second
	// flushTimeout bounds the wait for submitted transactions after an error.
	flushTimeout = 30 * time.Second
	// omissionLogInterval spaces the warnings about omitted values.
	omissionLogInterval = 10 * time.Second
)

// errTransient marks a failure that a new session can overcome.
var errTransient = errors.New("temporary failure")

// Options configures Run.
type Options struct {
	// SourceURL is a PostgreSQL connection string. It is never logged.
	SourceURL string
	Mapping   *mapping.File
	Client    *client.Client
	Logger    *slog.Logger
	// CallTimeout bounds a call to the cluster other than an append. Capture reconnects after it.
	CallTimeout time.Duration

	// The following switches are off by default; journal/change-capture.md has the reasons.

	// OpenCluster saves running "genpin open" after the initial copy. It would publish the partial load of any
	// other producer, so turn it on only if this capture is the last to finish.
	OpenCluster bool
	// SplitLargeTransactions gets past a source transaction that exceeds the append limits. Readers can then see
	// a part of it, so turn it on only until that transaction is saved.
	SplitLargeTransactions bool
	// AcceptMappingChange continues although the tables or the keys of the mappings have changed. Existing rows
	// are not copied again, so turn it on for one start, and then refresh them.
	AcceptMappingChange bool
}

// capture is the state that outlives a connection to the source.
type capture struct {
	Options
	sourceConfig *pgx.ConnConfig
	// writer is opened once, so that a capture that was fenced does not fence its successor.
	writer *writer
	schema *genpinv1.Schema
	// isLoadComplete is true once the end of the initial copy has been reported.
	isLoadComplete bool

	omissionCount   int
	omissionLogTime time.Time
}

// Run captures changes until ctx ends, when it returns nil, or until an error that needs an operator.
func Run(ctx context.Context, options Options) error {
	c := &capture{Options: options}
	var err error
	if c.sourceConfig, err = parseSourceURL(options.SourceURL); err != nil {
		return err
	}
	defer func() {
		if c.writer != nil {
			c.writer.producer.Close()
		}
	}()
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		startTime := time.Now()
		err := c.runSession(ctx)
		if ctx.Err() != nil {
			return nil
		}
		if !isTransient(err) {
			return c.flushBeforeExit(ctx, err)
		}
		if time.Since(startTime) > maxRetryDelay {
			delay = minRetryDelay
		}
		c.Logger.Warn("reconnecting", "delay", delay, "error", err)
		if wait.Sleep(ctx, delay) != nil {
			return nil
		}
	}
}

// flushBeforeExit saves the transactions before the one that failed, so that the next start begins with that one.
func (c *capture) flushBeforeExit(ctx context.Context, cause error) error {
	if apierror.GetReason(cause) == apierror.StreamFenced {
		return fmt.Errorf("another capture named %q has started: %w", c.Mapping.Name, cause)
	}
	if c.writer != nil {
		ctx, cancel := context.WithTimeout(ctx, flushTimeout)
		defer cancel()
		_ = c.writer.producer.Flush(ctx) // The source sends again whatever is not saved.
	}
	return cause
}

func isTransient(err error) bool {
	if serverError, ok := errors.AsType[*pgconn.PgError](err); ok {
		// Connection, rollback, resources, operator intervention; a slot that another process still holds.
		return slices.ContainsFunc([]string{"08", "40", "53", "57", "55006"}, func(prefix string) bool { return strings.HasPrefix(serverError.Code, prefix) })
	}
	if clusterError, ok := errors.AsType[*client.Error](err); ok {
		return slices.Contains([]codes.Code{codes.Unavailable, codes.DeadlineExceeded, codes.ResourceExhausted}, clusterError.Code)
	}
	_, isNetworkError := errors.AsType[net.Error](err)
	return isNetworkError || slices.ContainsFunc([]error{errTransient, io.EOF, io.ErrUnexpectedEOF, pgconn.ErrConnClosed},
		func(target error) bool { return errors.Is(err, target) })
}

// session is one connection to the source.
type session struct {
	*capture
	source *source
	tables []*sourceTable
}

// runSession copies or resumes, and then follows the source. It always returns an error.
func (c *capture) runSession(ctx context.Context) error {
	source, err := connectSource(ctx, c.sourceConfig)
	if err != nil {
		return err
	}
	defer source.connection.Close(ctx)
	s := &session{capture: c, source: source}
	if s.tables, err = source.describeTables(ctx, c.Mapping); err != nil {
		return err
	}
	if err := c.connectCluster(ctx); err != nil {
		return err
	}
	if err := c.writer.resume(ctx); err != nil {
		return err
	}
	if err := s.prepareSource(ctx); err != nil {
		return err
	}
	if c.writer.checkpoint.phase != phaseCopied {
		if err := s.copyTables(ctx); err != nil {
			return err
		}
	}
	return s.followSlot(ctx)
}

func (c *capture) connectCluster(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, c.CallTimeout)
	defer cancel()
	if c.schema, err = c.Client.GetOutboxSchema(ctx); err == nil && c.writer == nil {
		c.writer, err = openWriter(ctx, c.Client, c.Mapping.Name)
	}
	if err != nil {
		return fmt.Errorf("connect to the genpin cluster: %w", err)
	}
	return nil
}

// prepareSource checks the source against the mapping and the checkpoint, and only then changes the publication.
func (s *session) prepareSource(ctx context.Context) error {
	saved, name := &s.writer.checkpoint, s.Mapping.Name
	fingerprint := getFingerprint(s.tables)
	hasRows := saved.phase >= phaseCopying
	isChanged := hasRows && saved.fingerprint != fingerprint
	switch {
	case hasRows && saved.systemID != s.source.systemID:
		return fmt.Errorf("stream %q was captured from the PostgreSQL system %d, but this is %d; correct the connection string, or load a new cluster",
			name, saved.systemID, s.source.systemID)
	case isChanged && !s.AcceptMappingChange:
		return fmt.Errorf("the tables, ids, groups or types of the mapping differ from those that stream %q was loaded with; restore them, load a new "+
			"cluster, or pass --accept-mapping-change, which keeps the existing items and writes rows only as they change", name)
	}
	if err := s.checkSlot(ctx); err != nil {
		return err
	}
	extended := s.schema
	for _, table := range s.tables {
		binding, err := s.bindCheckedTable(table)
		if err == nil {
			extended, err = binding.ExtendSchema(extended)
		}
		if err != nil && (saved.phase != phaseCopied || isChanged) {
			return err
		} else if err != nil { // The changes that wait in the slot may be older than the table's definition.
			s.Logger.Warn("the mapping does not fit the current definition of a table", "error", err)
			extended = s.schema
		}
	}
	if !hasRows || isChanged {
		if err := s.source.publishTables(ctx, name, s.tables); err != nil {
			return err
		}
	}
	saved.systemID, saved.fingerprint = s.source.systemID, fingerprint
	return s.source.checkPublication(ctx, name, s.tables)
}

func (s *session) bindCheckedTable(table *sourceTable) (*mapping.Binding, error) {
	binding, err := mapping.Bind(table.Table, table.columns, s.logOmission)
	if err != nil {
		return nil, err
	}
	// A misspelled column is an error even with on_invalid: omit.
	return binding, cmp.Or(binding.MissingColumnError, table.checkBinding(binding))
}

// checkSlot verifies that the slot belongs to this stream and has every change after the checkpoint.
func (s *session) checkSlot(ctx context.Context) error {
	saved, name := &s.writer.checkpoint, s.Mapping.Name
	slot, err := s.source.findSlot(ctx, name)
	var problem string
	switch {
	case err != nil:
		return err
	case slot != nil && saved.phase == phaseNone:
		return fmt.Errorf("replication slot %q exists, but this cluster has no position for it; set another name in the mapping file or, "+
			"if nothing else uses the slot, run SELECT pg_drop_replication_slot('%[1]s') and capture into a cluster without these tables' items", name)
	case saved.phase < phaseCopying:
		return nil
	case slot == nil:
		problem = "does not exist"
	case slot.isLost:
		problem = "was invalidated"
	case slot.confirmedPosition > saved.position:
		problem = fmt.Sprintf("is at %s, ahead of the saved position %s", slot.confirmedPosition, saved.position)
	case slot.sourcePosition < saved.position:
		problem = fmt.Sprintf("is on a server whose WAL ends at %s, before the saved position %s", slot.sourcePosition, saved.position)
	default:
		return nil
	}
	return fmt.Errorf("replication slot %q %s, so changes may be missing; drop the slot and load a new cluster", name, problem)
}

// extendSchema adds what the bindings need to the cluster's schema, and gives them the result.
func (c *capture) extendSchema(ctx context.Context, bindings ...*mapping.Binding) error {
	extended := c.schema
	var err error
	for _, binding := range bindings {
		if extended, err = binding.ExtendSchema(extended); err != nil {
			return err
		}
	}
	if extended.Version != c.schema.Version {
		ctx, cancel := context.WithTimeout(ctx, c.CallTimeout)
		defer cancel()
		if extended, err = c.Client.ExtendSchema(ctx, extended); err != nil {
			return err
		}
		c.schema = extended
	}
	for _, binding := range bindings {
		binding.SetSchema(c.schema)
	}
	return nil
}

func (c *capture) logOmission(cause error) {
	c.omissionCount++
	if time.Since(c.omissionLogTime) >= omissionLogInterval {
		c.omissionLogTime = time.Now()
		c.Logger.Warn("omitted an invalid value", "total_count", c.omissionCount, "cause", cause)
	}
}

// isClusterClosed reports whether the cluster is in its initial load. A read cannot tell, because an open cluster
// may not have published yet.
func (c *capture) isClusterClosed(ctx context.Context) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, c.CallTimeout)
	defer cancel()
	// An empty extension makes the sequencer's leader apply every earlier record.
	_, extendErr := c.Client.ExtendSchema(ctx, &genpinv1.Schema{})
	status, statusErr := c.Client.GetStatus(ctx)
	if err := cmp.Or(extendErr, statusErr); err != nil {
		return false, err
	}
	hasLeader := false
	for _, node := range status.OutboxNodes {
		if node.OpenGeneration != 0 {
			return false, nil
		}
		hasLeader = hasLeader || node.HeadGeneration > 0 &&
			slices.ContainsFunc(node.Groups, func(group *genpinv1.GroupStatus) bool { return group.Name == "sequencer" && group.IsLeader })
	}
	if !hasLeader {
		return false, fmt.Errorf("%w: the sequencer's leader is unreachable", errTransient)
	}
	return true, nil
}
