//go:build !linux

package wal

import "github.com/cockroachdb/pebble/v2/vfs"

// NewDirectFS returns base. Only Linux has direct I/O.
func NewDirectFS(base vfs.FS) vfs.FS { return base }
