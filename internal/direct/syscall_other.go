//go:build !linux || race

package direct

import "syscall"

// The race detector needs package syscall's calls, to see that a write precedes its read.

func setUserTimeout(uintptr) {}

func readNonBlocking(descriptor uintptr, buffer []byte) (int, error) {
	return syscall.Read(int(descriptor), buffer)
}

func writeNonBlocking(descriptor uintptr, data []byte, _ bool) (int, error) {
	return syscall.Write(int(descriptor), data)
}
