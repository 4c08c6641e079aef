package mvcc

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
)

// damageMonitor keeps the first error that shows a damaged, truncated, missing or unreadable file of a database.
type damageMonitor struct {
	firstError atomic.Pointer[error]
}

// getError returns an error that wraps ErrDamaged, or nil if no damage was recorded.
func (m *damageMonitor) getError() error {
	if err := m.firstError.Load(); err != nil {
		return *err
	}
	return nil
}

// recordError reports whether err shows damage, and records it if so.
func (m *damageMonitor) recordError(err error) (isDamage bool) {
	isDamage = pebble.IsCorruptionError(err) || errors.Is(err, syscall.EIO) || errors.Is(err, fs.ErrNotExist) ||
		errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
	if isDamage {
		// The cause is not wrapped, because callers take io.EOF and EIO for properties of their own files.
		m.firstError.CompareAndSwap(nil, new(fmt.Errorf("%w: %s", ErrDamaged, err.Error())))
	}
	return isDamage
}

// newEventListener replaces Pebble's defaults, which end the process at a corrupt block and only log a failed compaction.
func (m *damageMonitor) newEventListener() *pebble.EventListener {
	return &pebble.EventListener{
		DataCorruption: func(info pebble.DataCorruptionInfo) { m.recordError(fmt.Errorf("%s: %w", info.Path, info.Details)) },
		BackgroundError: func(err error) {
			if !m.recordError(err) {
				pebble.DefaultLogger.Errorf("background error: %s", err)
			}
		},
	}
}
