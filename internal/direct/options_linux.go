package direct

import "golang.org/x/sys/unix"

// userTimeoutMilliseconds ends a connection whose data stays unacknowledged. Otherwise the exponential
// backoff of retransmissions would outlast a partition by as long again.
const userTimeoutMilliseconds = 10_000

func setUserTimeout(descriptor uintptr) {
	_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, userTimeoutMilliseconds)
}

// setWakeThreshold makes the socket report readiness only from byteCount bytes on, or at its end. A non-blocking read
// still returns fewer. Lowering the threshold reports the bytes that are waiting.
func setWakeThreshold(descriptor uintptr, byteCount int) {
	_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVLOWAT, byteCount)
}
