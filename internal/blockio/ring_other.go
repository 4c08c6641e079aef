//go:build !linux

package blockio

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// BypassPageCache does nothing on this operating system.
func BypassPageCache(vfs.File) {}

type ring struct{}

func newRing() (*ring, error) { return nil, errors.ErrUnsupported }

func (*ring) readAll([]Request, int) {}

func (*ring) close() {}
