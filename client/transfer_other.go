//go:build !linux

package client

import "net"

// readTransferCounts knows no counts here, so a slow link relies on the timeouts that double.
func readTransferCounts(net.Conn) (counts transferCounts, isOpen bool) { return counts, false }
