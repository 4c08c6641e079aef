package client

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// readTransferCounts returns false for a socket that is closed or is not TCP.
func readTransferCounts(socket net.Conn) (counts transferCounts, isOpen bool) {
	systemSocket, isSystemSocket := socket.(syscall.Conn)
	if !isSystemSocket {
		return counts, false
	}
	raw, err := systemSocket.SyscallConn()
	if err != nil {
		return counts, false
	}
	_ = raw.Control(func(descriptor uintptr) { // it fails only for a closed socket
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			counts, isOpen = transferCounts{info.Bytes_acked, info.Bytes_received, info.Notsent_bytes > 0}, true
		}
	})
	return counts, isOpen
}
