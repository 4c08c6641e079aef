package postgres

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/bilmora/genpin/internal/capture"
)

// Prefixes of SQLSTATE codes.
var (
	// Connection, rollback, resources, operator intervention; a slot that another process still holds.
	transientCodes = []string{"08", "40", "53", "57", "55006"}
	// A value that cannot be printed, a program limit, a missing WAL file; before version 18, a write while the
	// publication did not exist; an internal error, such as a value whose text form exceeds the allocation limit of 1
	// GB.
	undecodableLogCodes        = []string{"22", "54", "58P01", "42704", "XX"}
	insufficientPrivilegeCodes = []string{"42501"}
	lockNotAvailableCodes      = []string{"55P03"}
	deadlockCodes              = []string{"40P01"}
	duplicateObjectCodes       = []string{"42710"}
	uniqueViolationCodes       = []string{"23505"}
	// An exported snapshot whose file is gone (in two versions' codes), or whose transaction has ended.
	lostSnapshotCodes = []string{"22023", "42704", "55000"}
	// A missing table or schema.
	undefinedTableCodes  = []string{"42P01", "3F000"}
	undefinedColumnCodes = []string{"42703"}
)

// errCatalogChanged ends an attempt, so that the next one plans with the new catalog.
var errCatalogChanged = errors.New("the catalog has changed")

// copyNeededError says that the slot has a change that only a copy can reflect.
type copyNeededError struct {
	// table is nil if the slot cannot be used at all.
	table *sourceTable
	cause error
}

func (e *copyNeededError) Error() string { return e.cause.Error() }

// hasCodePrefix reports whether err is the source's, with a code that starts with one of prefixes.
func hasCodePrefix(err error, prefixes []string) bool {
	serverError, isServerError := errors.AsType[*pgconn.PgError](err)
	return isServerError && slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(serverError.Code, prefix) })
}

// isFunctionError reports whether err is the source's, and arose in the body of a function.
func isFunctionError(err error) bool {
	serverError, isServerError := errors.AsType[*pgconn.PgError](err)
	return isServerError && serverError.Where != ""
}

// classifyCopyError makes err transient if a name of the snapshot's catalog no longer exists. The next attempt reads
// the new catalog.
func classifyCopyError(err error) error {
	if hasCodePrefix(err, slices.Concat(undefinedTableCodes, undefinedColumnCodes)) && !isFunctionError(err) {
		return fmt.Errorf("%w: a table or column was dropped or renamed after the snapshot: %s", capture.ErrTransient, err.Error())
	}
	return err
}

func isTransient(err error) bool {
	if _, isServerError := errors.AsType[*pgconn.PgError](err); isServerError {
		return hasCodePrefix(err, transientCodes)
	}
	lacksPrimary := errors.Is(err, pgconn.ErrConnClosed) || errors.Is(err, pgconn.ErrStandbyConnection)
	return lacksPrimary || capture.IsTransient(err)
}
