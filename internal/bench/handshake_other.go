//go:build !linux

package bench

import (
	"net"
	"time"
)

func getHandshakeTime(_ *net.TCPConn, dialTime time.Duration) time.Duration { return dialTime }
