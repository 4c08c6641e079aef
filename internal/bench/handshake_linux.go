package bench

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// getHandshakeTime returns the kernel's measurement of the handshake of a new connection. Unlike dialTime,
// it excludes the time that this process waited for a CPU.
func getHandshakeTime(connection *net.TCPConn, dialTime time.Duration) (handshakeTime time.Duration) {
	handshakeTime = dialTime
	if raw, err := connection.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { // it fails only on a closed connection
			if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil && info.Rtt > 0 {
				handshakeTime = time.Duration(info.Rtt) * time.Microsecond
			}
		})
	}
	return handshakeTime
}
