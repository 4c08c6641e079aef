package cluster

import (
	"cmp"
	"fmt"
	"time"
)

const (
	defaultErasureDeadline = 24 * time.Hour
	// A round of erasure takes a retention window before any file can be rewritten, and has less than half the deadline.
	minRetentionWindowsPerDeadline = 8
	// A round also waits until its first backups are older than the archive_retention.
	minArchiveRetentionsPerDeadline = 8
)

func (c *Config) getMinErasureDeadline() time.Duration {
	return minRetentionWindowsPerDeadline * c.GetRetentionWindow()
}

// GetErasureDeadline returns the time within which a deleted or replaced value leaves all files.
func (c *Config) GetErasureDeadline() time.Duration {
	return cmp.Or(c.ErasureDeadline, max(defaultErasureDeadline, c.getMinErasureDeadline()))
}

func (c *Config) validateErasureDeadline() error {
	if c.GetErasureDeadline() < c.getMinErasureDeadline() {
		return fmt.Errorf("erasure_deadline %v must be at least %v, which is %d times lease_ttl + grant_window + margin",
			c.ErasureDeadline, c.getMinErasureDeadline(), minRetentionWindowsPerDeadline)
	}
	if maxRetention := c.GetErasureDeadline() / minArchiveRetentionsPerDeadline; c.ArchiveRetention < 0 || c.ArchiveRetention > maxRetention {
		return fmt.Errorf("archive_retention %v must be from 0 to %v, which is 1/%d of erasure_deadline",
			c.ArchiveRetention, maxRetention, minArchiveRetentionsPerDeadline)
	}
	return nil
}
